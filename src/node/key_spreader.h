#pragma once

#include <map>

#include "base/token_bucket.h"
#include "node/membership.h"
#include "wire/map_notice.h"

namespace relaymesh::node {

/// Stands between a node's links and its core, and passes the newest map's keys from neighbour to neighbour. So once
/// any honest node has a revocation, no coordinator and no old disk can keep it from the rest.
///
/// A gateway's peers are kept waiting at its start, until it has heard enough neighbours to know that its keys are not
/// old.
class KeySpreader final : public wire::LinkListener {
 public:
  /// How long a coordinator has to bring a new map, before a neighbour is asked for its keys.
  static constexpr Duration kCoordinatorsTime = 3s;
  /// How long a gateway waits for uplinks that are down, beyond their round trips.
  static constexpr Duration kUplinksTime = 1s;

  /// How long a node that has heard nobody since its start tries each of its keys. It may have missed a rotation's end.
  static constexpr Duration kKeysTurn = 4s;

  /// The arguments outlive it. `member` is this machine's number in its bank, if any.
  KeySpreader(Runtime& runtime, Membership& membership, wire::Links& links, wire::LinkListener& core,
              wire::Member member = 0);

  /// Whether a gateway has yet to hear from its neighbours which map is the newest.
  [[nodiscard]] bool is_waiting() const { return holding_; }
  /// Runs when that ends.
  Task on_heard_enough = [] {};

  void on_link_up(NodeId neighbour) override;
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override;
  void on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) override;
  void on_frame(NodeId neighbour, Buffer frame) override;
  void on_writable(NodeId neighbour) override { core_.on_writable(neighbour); }
  void on_link_silent(NodeId neighbour, bool silent) override { core_.on_link_silent(neighbour, silent); }

 private:
  using Connection = std::pair<NodeId, wire::Member>;
  struct Peer {
    std::optional<uint64_t> version;
    uint64_t asked_for = 0;
    Instant ask_again_at;
    bool owes_root = false;
    Bytes start_of_root;
    Buffer root;  ///< Until it is checked.
    std::vector<Buffer> held;
  };

  void tell(Connection connection, wire::MapNotice notice = {});
  void take_piece(Peer& peer, const wire::MapNotice& notice);
  void on_notice(Connection connection, Peer& peer, const wire::MapNotice& notice);
  void answer(Connection connection);
  [[nodiscard]] bool is_worth_asking(const Peer& peer) const;
  void ask(Connection connection, Peer& peer);
  void ask_in_turn();
  void ask_again();
  void review();
  [[nodiscard]] bool has_heard_enough() const;
  [[nodiscard]] Duration time_for_uplinks() const;
  void stop_waiting();
  void release();
  void try_next_key();

  Runtime& runtime_;
  Membership& membership_;
  wire::Links& links_;
  wire::LinkListener& core_;
  wire::Member member_;
  std::map<Connection, Peer> peers_;
  /// For roots that are sent. They outlast links, or a neighbour could dial again for more.
  std::map<NodeId, TokenBucket> allowances_;
  uint64_t told_version_;
  Connection last_asked_;
  Instant asked_at_ = runtime_.now() - kCoordinatorsTime;
  bool holding_;
  bool has_waited_for_a_root_ = false;
  Timer ask_timer_{runtime_, [this] { ask_in_turn(); }};
  Timer again_timer_{runtime_, [this] { ask_again(); }};
  /// A new map may close the link that is being read, so none is taken inside a call from the links.
  Timer review_timer_{runtime_, [this] { review(); }};
  Timer release_timer_{runtime_, [this] { stop_waiting(); }};
  Timer key_timer_{runtime_, [this] { try_next_key(); }};
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
