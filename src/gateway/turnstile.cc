#include "gateway/turnstile.h"

#include <utility>

#include "base/check.h"

namespace relaymesh::gateway {

Turnstile::Ticket::Ticket(Turnstile& turnstile, uint64_t bytes, Task on_turn)
    : turnstile_(turnstile),
      bytes_(bytes),
      on_turn_(std::move(on_turn)),
      place_(turnstile.waiting_.insert(turnstile.waiting_.end(), this)),
      patience_timer_(turnstile.runtime_, [this] { leave(); }) {
  RM_CHECK(bytes <= kBudgetBytes);
  turnstile.admit_timer_.set_within(0us);
}

void Turnstile::Ticket::begin_client_wait() {
  wait_began_ = turnstile_.runtime_.now();
  if (state_ == State::kInside) patience_timer_.set(wait_began_ + patience_);
}

void Turnstile::Ticket::end_client_wait() {
  patience_timer_.cancel();
  patience_ -= turnstile_.runtime_.now() - wait_began_;
}

void Turnstile::Ticket::leave() {
  if (state_ == State::kWaiting) turnstile_.waiting_.erase(place_);
  if (state_ == State::kInside) turnstile_.inside_bytes_ -= bytes_;
  state_ = State::kLeft;
  if (!turnstile_.waiting_.empty()) turnstile_.admit_timer_.set_within(0us);
}

void Turnstile::admit() {
  while (!waiting_.empty() && inside_bytes_ + waiting_.front()->bytes_ <= kBudgetBytes) {
    Ticket& ticket = *waiting_.front();
    waiting_.pop_front();
    inside_bytes_ += ticket.bytes_;
    ticket.state_ = Ticket::State::kInside;
    std::exchange(ticket.on_turn_, nullptr)();
  }
}

}  // namespace relaymesh::gateway
