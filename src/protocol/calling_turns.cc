#include "protocol/calling_turns.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kTurn = 35ms;
/// A member starts sessions when another has failed, and their batches wait meanwhile.
constexpr Duration kMembersTurn = 2ms;
/// A hub's turns are shorter, and all fit in this.
constexpr Duration kAllTurns = 2s;
constexpr Duration kCallingTick = 20ms;
/// For each turn: one in each direction, and one to catch up.
constexpr int kCallsInATurn = 3;
/// About as many as a loop can shake hands with in that time.
constexpr int64_t kCallsForBatchesInATick = 32;
constexpr Duration kLongUnread = 50ms;

}  // namespace

Duration CallingTurns::turn_of(NodeId peer, NodeId network::Session::*own_end) {
  const network::Network& network = context_.network();
  const NodeId self = context_.self();
  const network::Session& own =
      *(own_end == &network::Session::from ? network.find_session(self, peer) : network.find_session(peer, self));
  int all = 0;
  int ahead = 0;
  for (const network::Session& other : network.sessions()) {
    if (other.*own_end != self) continue;
    ++all;
    ahead += std::pair(other.mbps, &own) > std::pair(own.mbps, &other) ? 1 : 0;
  }
  const Duration turn = std::min(context_.member == 0 ? kTurn : kMembersTurn, kAllTurns / std::max(all, 1));
  calls_in_a_tick_ = std::max(calls_in_a_tick_, 1 + kCallsInATurn * kCallingTick / turn);
  return ahead * turn;
}

bool CallingTurns::admits(Timer& again, std::optional<Duration> turn) {
  if (!timer_.armed()) timer_.set(ticks_at_ = context_.now() + kCallingTick);
  // Some calls always go, since bad relays can keep their links full.
  const int64_t most = was_behind_ ? 1 : std::max(calls_in_a_tick_, turn ? kCallsForBatchesInATick : 0);
  if (calls_ >= most) {
    again.set_by(ticks_at_ + 1us + short_turn(turn.value_or(kAllTurns)));
    return false;
  }
  ++calls_;
  return true;
}

void CallingTurns::on_tick() {
  calls_ = 0;
  was_behind_ = is_behind();
}

/// Answers come by several links, so one alone shows nothing.
bool CallingTurns::is_behind() const {
  return std::ranges::count_if(context_.network().neighbours(context_.self()), [this](NodeId neighbour) {
           return links_.measures(neighbour).unread_for > kLongUnread;
         }) > 1;
}

}  // namespace relaymesh::protocol
