#include "coordinator/waiters.h"

namespace relaymesh::coordinator {

void Waiters::add(io::HttpExchangePtr exchange, Duration wait, Answer answer) {
  const uint64_t id = ++last_id_;
  exchange->on_gone(lifetime_.guard([this, id] { waiters_.erase(id); }));
  auto timer = std::make_unique<Timer>(runtime_, [this, id] { try_to_answer(id, true); });
  timer->set_after(wait);
  waiters_[id] = {std::move(exchange), std::move(answer), std::move(timer)};
  try_to_answer(id, wait == Duration{});
}

void Waiters::wake() {
  for (auto next = waiters_.begin(); next != waiters_.end();) try_to_answer((next++)->first, false);
}

void Waiters::try_to_answer(uint64_t id, bool last_chance) {
  const Waiter& waiter = waiters_.at(id);
  if (!waiter.answer(*waiter.exchange, last_chance)) {
    if (!last_chance) return;
    waiter.exchange->respond({.status = 204});
  }
  waiters_.erase(id);
}

}  // namespace relaymesh::coordinator
