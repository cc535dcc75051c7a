#include "gateway/api/turnstile.h"

#include <utility>

#include "base/check.h"

namespace relaymesh::gateway {

Turnstile::Ticket::Ticket(Turnstile& turnstile, NodeId peer, Rank rank, uint64_t bytes, Task on_turn)
    : turnstile_(turnstile),
      peer_(peer),
      bytes_(bytes),
      on_turn_(std::move(on_turn)),
      place_(turnstile.lines_[peer].emplace(rank, this)) {
  RM_CHECK(bytes <= kTurnBytes);
  turnstile.admit_timer_.set_within(0us);
}

Turnstile::Ticket::~Ticket() {
  if (on_turn_) {
    turnstile_.leave_line(*this);
  } else {
    turnstile_.inside_bytes_ -= bytes_;
  }
  if (!turnstile_.lines_.empty()) turnstile_.admit_timer_.set_within(0us);
}

bool Turnstile::Parking::resize(uint64_t bytes) {
  const uint64_t total = turnstile_.parked_bytes_ - bytes_ + bytes;
  if (total > kParkedBytes) return false;
  turnstile_.parked_bytes_ = total;
  bytes_ = bytes;
  return true;
}

void Turnstile::leave_line(Ticket& ticket) {
  const auto line = lines_.find(ticket.peer_);
  line->second.erase(ticket.place_);
  if (line->second.empty()) lines_.erase(line);
}

void Turnstile::admit() {
  while (!lines_.empty()) {
    const auto next = lines_.upper_bound(last_served_);
    Ticket& ticket = *(next != lines_.end() ? next : lines_.begin())->second.begin()->second;
    if (inside_bytes_ + ticket.bytes_ > kTurnBytes) return;
    leave_line(ticket);
    last_served_ = ticket.peer_;
    inside_bytes_ += ticket.bytes_;
    std::exchange(ticket.on_turn_, nullptr)();
  }
}

}  // namespace relaymesh::gateway
