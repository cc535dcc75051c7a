#pragma once

#include <boost/container/flat_map.hpp>

#include "protocol/hop/unclaimed.h"

namespace relaymesh::protocol {

/// The bounded queues in front of a node's links. A neighbour that stops reading holds up only its own.
///
/// A bank of several members is still one neighbour, with a connection and a queue for each. What comes from a peer
/// goes to the connected member that claims that peer under the highest term. If none does, it is dropped, but for
/// symbols that come between one owner and the next.
class LinkQueues {
 public:
  LinkQueues(Runtime& runtime, wire::Links& links, Tally& tally, bool is_switched = false);

  /// A frame that names a member goes to that one.
  void send_control(NodeId neighbour, wire::Frame frame, Ends owner = {});
  void send_to_each_member(NodeId neighbour, const wire::Frame& frame);
  std::shared_ptr<const Delivery> send_symbols(NodeId neighbour, const Flow& flow, wire::Frame frame,
                                               wire::PlanId plan_id = {}, const wire::Frame& plan = {});
  /// For the switch, with a frame from a worker's own queues.
  void send_labelled(NodeId neighbour, wire::Frame frame);

  /// Whether no symbols are queued, and none has left for this long.
  [[nodiscard]] bool have_been_idle_for(Duration time) const;
  /// Differs each time that the link comes up, and is zero while it is down.
  [[nodiscard]] uint64_t connection(NodeId neighbour) const;
  /// The same for the connection that takes this bank's frames.
  [[nodiscard]] uint64_t connection(NodeId neighbour, NodeId from) const;
  /// Whether any member of the neighbour is connected and not silent.
  [[nodiscard]] bool a_member_answers(NodeId neighbour) const;

  void on_link_up(NodeId neighbour, double link_mbps = 0);
  void on_link_down(NodeId neighbour);
  void on_member(NodeId neighbour, wire::Member member, wire::MemberLink state);
  void on_claims(NodeId neighbour, wire::Claims claims);
  void on_writable(NodeId neighbour);

 private:
  struct Member {
    std::unique_ptr<LinkQueue> queue;
    std::map<NodeId, uint64_t> terms;
    bool is_silent = false;
  };
  struct Link {
    uint64_t connection = 0;
    double mbps = 0;
    boost::container::flat_map<wire::Member, Member> members;  ///< Zero alone, or else any others.
  };

  void connect(NodeId neighbour, Link& link, wire::Member member);
  void forget_unclaimed();
  [[nodiscard]] LinkQueue* queue_for(NodeId neighbour, NodeId from, wire::Member member = 0) const;

  Runtime& runtime_;
  wire::Links& links_;
  Tally& tally_;
  bool is_switched_;
  NodeTable<Link> up_;
  uint64_t connections_ = 0;
  std::map<Ends, Unclaimed> unclaimed_;  ///< By the peer and the neighbour.
  Timer unclaimed_timer_{runtime_, [this] { forget_unclaimed(); }};
};

}  // namespace relaymesh::protocol
