#include "io/warm_heap.h"

#include <malloc.h>

#include <ctime>
#include <utility>

#include "base/block_heap.h"
#include "io/new_and_delete.h"

namespace relaymesh::io {
namespace {

constexpr int kLargestHeapBlockBytes = 8 << 20;
constexpr int kMostKeptBytes = 64 << 20;
constexpr Duration kCheckInterval = 5s;
/// Or a process that is never idle would keep the memory of its worst moment for ever.
constexpr int kChecksBetweenTrims = 12;
constexpr Duration kIdleCpuTime = kCheckInterval / 1000;

}  // namespace

WarmHeap::WarmHeap(Runtime& runtime, Threads threads)
    : keeps_process_(threads != Threads::kOneOfMany), timer_(runtime, [this] { trim_if_due(); }) {
  give_this_thread_a_small_heap();
  if (threads == Threads::kMany) {
    BlockHeap::use_for_buffers();
  } else if (threads == Threads::kFew) {
    mallopt(M_MMAP_THRESHOLD, kLargestHeapBlockBytes);
    mallopt(M_TRIM_THRESHOLD, kMostKeptBytes);
  }
  timer_.set_after(kCheckInterval);
}

void WarmHeap::trim_if_due() {
  const Duration now = from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  if (now - std::exchange(cpu_time_, now) < kIdleCpuTime || ++checks_since_trim_ == kChecksBetweenTrims) {
    checks_since_trim_ = 0;
    if (keeps_process_) malloc_trim(0);
    if (BlockHeap* blocks = BlockHeap::for_buffers(); blocks != nullptr && keeps_process_) blocks->trim();
    if (SmallHeap* small = own_small_heap()) small->trim();
  }
  timer_.set_after(kCheckInterval);
}

size_t heap_bytes_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  const BlockHeap* blocks = BlockHeap::for_buffers();
  SmallHeap* small = own_small_heap();
  return heap.uordblks + heap.hblkhd + (small != nullptr ? small->taken_bytes() : 0) +
         (blocks != nullptr ? blocks->taken_bytes() : 0);
}

}  // namespace relaymesh::io
