#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/blame/health.h"
#include "protocol/plans/live_plan.h"

namespace relaymesh::protocol {

/// Counts the bytes that a gateway's sessions put on each link, from its own plans and messages. The sender counts
/// for both ends of a session. Only top-ups rest on a relay's word.
class Meter {
 public:
  struct Account {
    BillParts bytes;
    BillParts dollars;
  };
  enum class Use : uint8_t { kData, kResend, kControl };

  Meter(const Keyring& keyring, const Health& health);

  void count_plan(NodeId peer, const LivePlan& plan);
  void count_generation(NodeId peer, const LivePlan& plan, const wire::GenerationHeader& header, size_t stream_bytes,
                        Use use);
  /// The peer has been promised so many more top-ups.
  void on_promises(NodeId peer, uint64_t count);
  /// A relay's word counts only on its own links, and only for what it could have sent: two frames of the planned size
  /// for each promise, and for each generation. Promises take a session off its mixers, so a lie gains no more than
  /// real top-ups would.
  void count_top_ups(NodeId relay, const wire::TopUps& sent);
  /// What those have cost the session since the last call.
  double take_top_up_dollars(NodeId peer);
  /// The envelope is as it left here, or as it arrived. One that arrived counts only if this gateway has lately named
  /// its route, and only as far as it is expected. So no peer can run up this bank's bill.
  void count_envelope(NodeId peer, const wire::Envelope& envelope);
  /// The route runs from here, and is for answers. Sending on a route names it too.
  void name_route(const wire::Route& route);
  /// This gateway has asked the peer for so many bytes more.
  void expect(NodeId peer, size_t bytes);
  void count_trace_reply(NodeId peer, const wire::Route& route, const TraceResult& result);

  [[nodiscard]] Account account(NodeId peer) const;
  std::vector<LinkUsage> take_usage();
  /// These two move what one worker has spent on tests to the worker that reports the session.
  std::map<NodeId, Account> take_accounts(const std::function<bool(NodeId peer)>& goes);
  void add_control(NodeId peer, const Account& spent);

 private:
  /// What top-ups on one link of a session may still count for.
  struct TopUpRoom {
    uint64_t frames = 0;
    uint64_t bytes = 0;
    uint64_t largest_frame_bytes = 0;
  };

  /// Returns the price of a byte there.
  double count_link(NodeId peer, NodeId from, NodeId to, size_t bytes, bool rejected = false, size_t frames = 1);
  void count_control(NodeId peer, NodeId from, NodeId to, size_t bytes);
  [[nodiscard]] bool is_named(const wire::Route& route) const;

  const Keyring& keyring_;
  const Health& health_;
  std::unordered_map<NodeId, Account> accounts_;
  boost::unordered_flat_map<uint64_t, LinkUsage> usage_;
  std::array<boost::unordered_flat_set<wire::Route>, 2> named_;  ///< The newer half, and the older.
  std::unordered_map<NodeId, size_t> answer_credit_;
  std::unordered_map<NodeId, std::map<LinkEnds, TopUpRoom>> top_up_room_;  ///< By peer.
  std::map<NodeId, double> top_up_dollars_;
};

}  // namespace relaymesh::protocol
