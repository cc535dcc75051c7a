#pragma once

#include <deque>

#include "adversary/bad_relay.h"
#include "lab/record.h"
#include "planner/allocation.h"
#include "protocol/endpoint.h"
#include "support/virtual_mesh.h"

namespace relaymesh::testing {

/// Plays a lab's workload on virtual time, with the real transport of every session and streams of zeros in place of
/// batches. Processors and disks are never busy, so what is slow here is slow by the protocol's design. Only faults
/// on relays are played.
class VirtualLab {
 public:
  VirtualLab(const lab::Workload& workload, const planner::Allocation& allocation, uint64_t seed);
  ~VirtualLab();

  /// Fills in what `lab::measure_timings` reads.
  lab::Record run();
  [[nodiscard]] std::vector<protocol::SessionReport> reports() const;

  /// From the start of the trace, without what attackers added.
  double dollars = 0;
  uint64_t frames = 0;

 private:
  class Stream;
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

  [[nodiscard]] double now_ms() const { return to_ms(mesh_.time.now() - start_); }
  void start(NodeId relay);
  void meter(const VirtualNode& from, NodeId to, const wire::Frame& frame);
  void play(const lab::Fault& fault);
  void act(const lab::Fault& fault, NodeId relay);
  void pursue(lab::SessionIndex session, Pursuit& pursuit);
  void look(NodeId bank);
  void look_at_all();

  const lab::Workload& workload_;
  VirtualMesh mesh_;
  Instant start_;
  lab::Record record_;
  std::deque<Stream> streams_;  ///< For each session.
  std::map<NodeId, Relay> relays_;
  std::map<NodeId, std::unique_ptr<Bank>> banks_;
  std::map<lab::SessionIndex, Pursuit> pursuits_;
};

}  // namespace relaymesh::testing
