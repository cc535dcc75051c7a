#include "io/small_heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

namespace relaymesh::io {

SmallHeap::SmallHeap(size_t most_bytes)
    : region_(most_bytes), slabs_(reinterpret_cast<Slab*>(region_.data())), touched_slabs_(first_slab()) {}

size_t SmallHeap::bytes_of(size_t size_class) {
  const size_t fine = std::min(size_class, kFineBytes / kFineStep);
  return fine * kFineStep + (size_class - fine) * kCoarseStep;
}

void* SmallHeap::take_slowly(size_t size_class) {
  collect();
  while (Slab* slab = open_[size_class]) {
    if (slab->free != nullptr) return slab->pop();
    unlink(*slab);
    slab->is_closed = true;
  }
  Slab* slab = new_slab(size_class);
  return slab != nullptr ? slab->pop() : nullptr;
}

SmallHeap::Slab* SmallHeap::new_slab(size_t size_class) {
  if (unused_ == nullptr && !region_.open((touched_slabs_ + 1) * kSlabBytes)) return nullptr;
  Slab* slab = unused_ != nullptr ? std::exchange(unused_, unused_->next) : &slabs_[touched_slabs_++];
  *slab = {.size_class = static_cast<uint8_t>(size_class)};
  uint8_t* memory = region_.data() + (slab - slabs_) * kSlabBytes;
  const size_t bytes = bytes_of(size_class);
  for (size_t i = kSlabBytes / bytes; i-- > 0;) slab->free = new (memory + i * bytes) Block{slab->free};
  open(*slab);
  return slab;
}

void SmallHeap::reconsider(Slab& slab) {
  if (std::exchange(slab.is_closed, false)) open(slab);
  // The last one stays, or a size with one object that comes and goes would cut up a slab each time.
  if (slab.taken > 0 || (slab.previous == nullptr && slab.next == nullptr)) return;
  unlink(slab);
  slab = {.next = std::exchange(unused_, &slab)};
}

void SmallHeap::open(Slab& slab) {
  slab.previous = nullptr;
  slab.next = std::exchange(open_[slab.size_class], &slab);
  if (slab.next != nullptr) slab.next->previous = &slab;
}

void SmallHeap::unlink(Slab& slab) {
  (slab.previous != nullptr ? slab.previous->next : open_[slab.size_class]) = slab.next;
  if (slab.next != nullptr) slab.next->previous = slab.previous;
}

void SmallHeap::give_back_from_afar(void* block) {
  auto* given = new (block) Block{from_afar_.load(std::memory_order_relaxed)};
  while (!from_afar_.compare_exchange_weak(given->next, given)) continue;
}

void SmallHeap::collect() {
  if (from_afar_.load(std::memory_order_relaxed) == nullptr) return;
  for (Block* block = from_afar_.exchange(nullptr); block != nullptr;) give_back(std::exchange(block, block->next));
}

void SmallHeap::trim() {
  constexpr size_t kSlabsInAPage = Region::kHugePageBytes / kSlabBytes;
  collect();
  // The lowest are then used first, so that the highest pages can empty.
  unused_ = nullptr;
  size_t unused_until = touched_slabs_ + kSlabsInAPage;
  for (size_t i = touched_slabs_; i-- > first_slab();) {
    if (slabs_[i].size_class != 0) {
      unused_until = i;
      continue;
    }
    slabs_[i].next = std::exchange(unused_, &slabs_[i]);
    if (i % kSlabsInAPage == 0 && i + kSlabsInAPage <= unused_until)
      ::madvise(region_.data() + i * kSlabBytes, Region::kHugePageBytes, MADV_DONTNEED);
  }
}

size_t SmallHeap::taken_bytes() {
  collect();
  size_t bytes = 0;
  for (size_t i = first_slab(); i < touched_slabs_; ++i) bytes += slabs_[i].taken * bytes_of(slabs_[i].size_class);
  return bytes;
}

}  // namespace relaymesh::io
