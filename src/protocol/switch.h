#pragma once

#include <set>

#include "protocol/hop/link_queues.h"
#include "protocol/port.h"

namespace relaymesh::protocol {

/// Joins the endpoints of a gateway's workers to its one set of links, so that relays see one process. It keeps the
/// queues of those links, so sessions share them as they do with one worker. A gateway with one worker has no switch.
///
/// It runs on the links' loop. Destroy it after every port is detached, and before the workers' loops.
class Switch final : public wire::LinkListener {
 public:
  struct Worker {
    Runtime* runtime = nullptr;  ///< Its clock is the switch's.
    Post post;
  };

  /// `post` leads to the switch's own loop.
  Switch(Runtime& runtime, const Post& post, wire::Links& links, const std::vector<Worker>& workers,
         network::MapPtr map, NodeId self, WorkerOf worker_of);

  [[nodiscard]] Port& port(size_t worker) const { return *ports_[worker]; }
  /// Runs the task on the worker's loop, in order with frames and news of links.
  void post(size_t worker, Task task);
  /// Post the map to every worker first, and give it to the links afterwards.
  void set_map(network::MapPtr map);
  /// For a member, before its workers hear of them. Claims from several workers could overtake each other.
  void claim(wire::Claims claims);
  /// Queues all that the workers have handed over.
  void flush();
  /// What waits in its queues and what they have dropped, which no worker counts.
  [[nodiscard]] NodeCounters counters() const;

  void on_link_up(NodeId neighbour) override;
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override;
  void on_link_silent(NodeId neighbour, bool silent) override;
  void on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) override;
  void on_frame(NodeId neighbour, Buffer frame) override;
  void on_writable(NodeId neighbour) override { queues_.on_writable(neighbour); }

 private:
  struct Link {
    Instant heard;
    /// Plans whose symbols have gone to every worker. Each must learn whose they were.
    std::set<wire::PlanId> unknown_plans;
    /// The sender of each plan that has come by it: the newer half, and the older.
    std::array<boost::unordered_flat_map<wire::PlanId, NodeId>, 2> plans;

    void note(wire::PlanId plan, NodeId sender);
    std::optional<NodeId> sender_of(wire::PlanId plan);
  };

  /// Nothing if it is for all.
  std::optional<size_t> worker_for(NodeId neighbour, Link& link, const Buffer& frame);
  [[nodiscard]] size_t worker_of(NodeId origin) const;
  void tell_all(const std::function<void(wire::LinkListener&)>& event);
  void add(size_t worker, Port::Incoming item);
  void send_claims(NodeId relay);
  void hand_over();
  void publish();
  void read_on();

  Runtime& runtime_;
  wire::Links& links_;
  NodeId self_;
  network::MapPtr map_;
  std::vector<size_t> workers_;  ///< By node.
  wire::Claims claims_;
  Tally tally_;
  LinkQueues queues_{runtime_, links_, tally_};
  NodeTable<Link> up_;
  /// Links whose frames wait in the link, since workers have too many, and since when.
  std::map<NodeId, Instant> unread_;
  std::shared_ptr<Port::Common> common_ = std::make_shared<Port::Common>();
  std::vector<std::shared_ptr<Port>> ports_;
  /// For each worker. All that one turn reads crosses together.
  std::vector<std::vector<Port::Incoming>> incoming_;
  Timer hand_over_timer_{runtime_, [this] { hand_over(); }};
  Timer tick_timer_{runtime_, [this] { publish(); }};
  Timer read_timer_{runtime_, [this] { read_on(); }};
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
