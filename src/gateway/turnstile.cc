#include "gateway/turnstile.h"

#include <utility>

namespace relaymesh::gateway {

Turnstile::Ticket::Ticket(Turnstile& turnstile, Task on_turn)
    : turnstile_(turnstile),
      on_turn_(std::move(on_turn)),
      list_(&turnstile.waiting_),
      place_(list_->insert(list_->end(), this)),
      turn_timer_(turnstile.runtime_, [this] { leave(); }) {
  turnstile.admit_timer_.set_within(0us);
}

void Turnstile::Ticket::leave() {
  if (list_ == nullptr) return;
  std::exchange(list_, nullptr)->erase(place_);
  if (!turnstile_.waiting_.empty()) turnstile_.admit_timer_.set_within(0us);
}

void Turnstile::admit() {
  while (inside_.size() < kMostInside && !waiting_.empty()) {
    Ticket& ticket = *waiting_.front();
    inside_.splice(inside_.end(), waiting_, ticket.place_);
    ticket.list_ = &inside_;
    ticket.turn_timer_.set_after(kLongestTurn);
    std::exchange(ticket.on_turn_, nullptr)();
  }
}

}  // namespace relaymesh::gateway
