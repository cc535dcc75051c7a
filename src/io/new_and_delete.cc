#include "io/new_and_delete.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>

#if __has_feature(address_sanitizer) || defined(__SANITIZE_ADDRESS__) || __has_feature(thread_sanitizer)

void relaymesh::io::give_this_thread_a_small_heap() {}
relaymesh::io::SmallHeap* relaymesh::io::own_small_heap() { return nullptr; }

#else

namespace relaymesh::io {
namespace {

/// Past these, objects are left to malloc.
constexpr size_t kFirstRegionBytes = 256 << 20;
constexpr size_t kLaterRegionBytes = 64 << 20;

/// Filled from the front.
constinit std::array<std::atomic<SmallHeap*>, 32> heaps{};
constinit thread_local SmallHeap* own_heap = nullptr;

}  // namespace

void give_this_thread_a_small_heap() {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  auto* const place = std::ranges::find(heaps, nullptr, [](const auto& heap) { return heap.load(); });
  if (own_heap != nullptr || place == heaps.end()) return;
  *place = own_heap = new SmallHeap(place == heaps.begin() ? kFirstRegionBytes : kLaterRegionBytes);
}

SmallHeap* own_small_heap() { return own_heap; }

}  // namespace relaymesh::io

// The forms for arrays, and those that do not throw, call these.

void* operator new(size_t bytes) {
  relaymesh::io::SmallHeap* heap = relaymesh::io::own_heap;
  if (void* block = heap != nullptr ? heap->take(bytes) : nullptr) return block;
  if (void* block = std::malloc(bytes)) return block;
  throw std::bad_alloc();
}

void operator delete(void* block) noexcept {
  if (relaymesh::io::SmallHeap* own = relaymesh::io::own_heap; own != nullptr && own->owns(block))
    return own->give_back(block);
  for (const auto& place : relaymesh::io::heaps) {
    relaymesh::io::SmallHeap* heap = place.load(std::memory_order_acquire);
    if (heap == nullptr) break;
    if (heap->owns(block)) return heap->give_back_from_afar(block);
  }
  std::free(block);
}

void operator delete(void* block, size_t /*bytes*/) noexcept { operator delete(block); }

#endif
