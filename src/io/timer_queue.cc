#include "io/timer_queue.h"

#include <algorithm>
#include <utility>

namespace relaymesh::io {
namespace {

// An id is a slot and how often that has been used.
uint32_t slot_of(Runtime::TimerId id) { return static_cast<uint32_t>(id); }
uint32_t uses_of(Runtime::TimerId id) { return static_cast<uint32_t>(id >> 32); }

constexpr Duration kSoon = 200ms;

void pop(auto& heap) {
  std::ranges::pop_heap(heap, std::greater());
  heap.pop_back();
}

}  // namespace

Runtime::TimerId TimerQueue::add(Instant when, Task task) {
  Heap& heap = heaps_[when < last_run_ + kSoon ? 0 : 1];
  if (heap.size() > 2 * slots_.size() + 64) {
    std::erase_if(heap, [this](const Entry& entry) { return !waiting(entry.id); });
    std::ranges::make_heap(heap, std::greater());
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
  heap.push_back({std::max(when, last_run_), next_order_++, id});
  std::ranges::push_heap(heap, std::greater());
  return id;
}

void TimerQueue::cancel(Runtime::TimerId id) {
  if (waiting(id)) take(id);
}

void TimerQueue::cancel_all() {
  while (const Heap* heap = first()) take(heap->front().id);
}

std::optional<Instant> TimerQueue::next() {
  const Heap* heap = first();
  return heap == nullptr ? std::nullopt : std::optional(heap->front().when);
}

TimerQueue::Heap* TimerQueue::first() {
  auto& [soon, later] = heaps_;
  while (!soon.empty() || !later.empty()) {
    Heap& heap = later.empty() || (!soon.empty() && soon.front() < later.front()) ? soon : later;
    if (waiting(heap.front().id)) return &heap;
    pop(heap);
  }
  return nullptr;
}

bool TimerQueue::run_due(Instant now, const std::function<bool()>& must_yield) {
  last_run_ = now;
  const uint64_t first_new = next_order_;
  bool ran = false;
  while (Heap* heap = first()) {
    if (heap->front().when > now || heap->front().order >= first_new) break;
    const Task task = take(heap->front().id);
    pop(*heap);
    task();
    ran = true;
    if (must_yield && must_yield()) break;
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

}  // namespace relaymesh::io
