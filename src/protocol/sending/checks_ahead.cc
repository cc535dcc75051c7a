#include "protocol/sending/checks_ahead.h"

namespace relaymesh::protocol {
namespace {

/// A check costs a thousandth of what this many bytes of batches do.
constexpr size_t kBytesPerCheck = 256 << 10;
constexpr size_t kMostSavedChecks = 64;
constexpr Duration kTick = 200ms;

}  // namespace

void ChecksAhead::set_instant_peers(std::vector<NodeId> peers) {
  instant_peers_ = std::move(peers);
  if (!instant_peers_.empty()) instant_timer_.set_within(kTick);
}

void ChecksAhead::keep_leases() {
  for (const NodeId peer : instant_peers_) {
    if (const auto sender = senders_.find(peer); sender != senders_.end()) sender->second->keep_lease();
  }
  if (!instant_peers_.empty()) instant_timer_.set_after(kTick);
}

void ChecksAhead::on_sent(size_t bytes) {
  earned_bytes_ = std::min(earned_bytes_ + bytes, kMostSavedChecks * kBytesPerCheck);
  if (earned_bytes_ >= kBytesPerCheck) timer_.set_within(kTick);
}

void ChecksAhead::on_timer() {
  // Others need room among the traces that may be out at once.
  size_t checks_left = kMostSavedChecks / 8;
  for (const auto& [peer, sender] : senders_) {
    if (earned_bytes_ < kBytesPerCheck || checks_left == 0) break;
    if (!sender->check_ahead(2 * kTick)) continue;
    earned_bytes_ -= kBytesPerCheck;
    --checks_left;
  }
  // Savings fade, so that a gateway with no traffic stops waking.
  earned_bytes_ -= earned_bytes_ / kMostSavedChecks;
  on_sent(0);
}

}  // namespace relaymesh::protocol
