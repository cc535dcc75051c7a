#pragma once

#include <deque>

#include "adversary/bad_relay.h"
#include "coordinator/settings.h"
#include "lab/record.h"
#include "planner/allocation.h"
#include "protocol/endpoint.h"
#include "support/virtual_mesh.h"

namespace relaymesh::testing {

/// From the cache, which it shares with lab runs.
planner::Allocation allocation_for(const network::Network& network, const coordinator::PlanningSettings& settings);

/// Plays a lab's workload on virtual time, with the real transport of every session and streams of zeros in place of
/// batches. Disks are never busy, nor processors but for the crowded nodes', so what is slow here is slow by the
/// protocol's design. Only faults on relays are played.
class VirtualLab {
 public:
  VirtualLab(const lab::Workload& workload, const planner::Allocation& allocation, uint64_t seed,
             protocol::EndpointOptions options = {}, std::optional<PacketFaults> packets = {});
  ~VirtualLab();

  /// Moves these regions or nodes onto one machine.
  void crowd(const std::vector<std::string>& places, double cores, bool only_relays = false);
  /// From now on each of the node's links sends only this share of what it has in the trace so far. 1 ends that.
  void narrow(NodeId node, double share);
  /// The same of its processor, which reads no faster than it sends.
  void starve(NodeId node, double share);
  /// Fills in what `lab::measure_timings` reads.
  lab::Record run(Duration patience = 20s);
  /// By the nodes that are running.
  [[nodiscard]] uint64_t shed_frames() const;
  [[nodiscard]] std::vector<protocol::SessionReport> reports() const;
  [[nodiscard]] double now_ms() const { return to_ms(mesh_.time.now() - start_); }
  /// The faults so far. One that lasts has no end yet.
  [[nodiscard]] const std::vector<lab::Spell>& spells() const { return record_.spells; }

  /// From the start of the trace, without what attackers added.
  double dollars = 0;
  uint64_t frames = 0;
  uint64_t delivered_bytes = 0;
  /// Those that the crowded nodes were sent, other than symbols.
  uint64_t crowded_control_frames = 0;
  std::set<NodeId> honest_relays_named;
  Task on_second = [] {};
  /// Sees each frame that `dollars` counts.
  std::function<void(const network::Link&, const wire::Frame&)> on_billed;

 private:
  class Stream;
  class Session;
  class Bank;
  struct Relay {
    VirtualNode* node = nullptr;
    std::unique_ptr<adversary::BadRelay> core;
    uint64_t unplanned_bytes = 0;
  };
  /// An attack that follows one session's plan.
  struct Pursuit {
    lab::Fault fault;
    std::vector<NodeId> victims;
    Instant picked;
    bool stale = false;
  };

  void start(NodeId relay);
  void meter(const VirtualNode& from, NodeId to, const wire::Frame& frame);
  void play(const lab::Fault& fault);
  void act(const lab::Fault& fault, NodeId relay);
  void pursue(lab::SessionIndex session, Pursuit& pursuit);
  void look(NodeId bank);
  void look_at_all();

  const lab::Workload& workload_;
  protocol::EndpointOptions options_;
  VirtualMachine machine_;
  std::set<NodeId> crowded_;
  std::map<NodeId, VirtualMachine> starved_;
  std::map<std::pair<NodeId, NodeId>, double> sent_bytes_;
  VirtualMesh mesh_;
  Instant start_;
  lab::Record record_;
  std::deque<Session> sessions_;
  std::map<NodeId, Relay> relays_;
  std::map<NodeId, std::unique_ptr<Bank>> banks_;
  std::map<lab::SessionIndex, Pursuit> pursuits_;
};

}  // namespace relaymesh::testing
