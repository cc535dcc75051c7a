#include "io/timer_queue.h"

#include <algorithm>
#include <utility>

namespace relaymesh::io {
namespace {

// An id is a slot and how often that has been used.
uint32_t slot_of(Runtime::TimerId id) { return static_cast<uint32_t>(id); }
uint32_t uses_of(Runtime::TimerId id) { return static_cast<uint32_t>(id >> 32); }

}  // namespace

Runtime::TimerId TimerQueue::add(Instant when, Task task) {
  if (heap_.size() > 2 * slots_.size() + 64) {
    std::erase_if(heap_, [this](const Entry& entry) { return !waiting(entry.id); });
    std::ranges::make_heap(heap_, std::greater());
  }
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot].task = std::move(task);
  const Runtime::TimerId id = uint64_t{slots_[slot].uses} << 32 | slot;
  // Or a task that kept setting itself for a time long past would always come first.
  heap_.push_back({std::max(when, last_run_), next_order_++, id});
  std::ranges::push_heap(heap_, std::greater());
  return id;
}

void TimerQueue::cancel(Runtime::TimerId id) {
  if (waiting(id)) take(id);
}

void TimerQueue::cancel_all() {
  while (next()) take(heap_.front().id);
}

std::optional<Instant> TimerQueue::next() {
  while (!heap_.empty() && !waiting(heap_.front().id)) pop();
  if (heap_.empty()) return std::nullopt;
  return heap_.front().when;
}

bool TimerQueue::run_due(Instant now) {
  last_run_ = now;
  const uint64_t first_new = next_order_;
  bool ran = false;
  while (next().value_or(Instant::max()) <= now && heap_.front().order < first_new) {
    const Task task = take(heap_.front().id);
    pop();
    task();
    ran = true;
  }
  return ran;
}

bool TimerQueue::waiting(Runtime::TimerId id) const {
  return slot_of(id) < slots_.size() && slots_[slot_of(id)].uses == uses_of(id);
}

Task TimerQueue::take(Runtime::TimerId id) {
  Slot& slot = slots_[slot_of(id)];
  slot.uses = std::max(slot.uses + 1, 1U);
  free_slots_.push_back(slot_of(id));
  return std::exchange(slot.task, nullptr);
}

void TimerQueue::pop() {
  std::ranges::pop_heap(heap_, std::greater());
  heap_.pop_back();
}

}  // namespace relaymesh::io
