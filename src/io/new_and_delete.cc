#include "io/new_and_delete.h"

#include <sanitizer/asan_interface.h>

#include <cstdlib>

#if __has_feature(address_sanitizer) || defined(__SANITIZE_ADDRESS__) || __has_feature(thread_sanitizer)

void relaymesh::io::give_this_thread_a_small_heap() {}
relaymesh::io::SmallHeap* relaymesh::io::own_small_heap() { return nullptr; }

#else

namespace relaymesh::io {
namespace {

/// Past this, objects are left to malloc.
constexpr size_t kRegionBytes = 256 << 20;

constinit std::atomic<SmallHeap*> only_heap = nullptr;
constinit thread_local SmallHeap* own_heap = nullptr;

}  // namespace

void give_this_thread_a_small_heap() {
  [[maybe_unused]] static const bool is_made = (only_heap = own_heap = new SmallHeap(kRegionBytes)) != nullptr;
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
  relaymesh::io::SmallHeap* heap = relaymesh::io::only_heap.load(std::memory_order_acquire);
  if (heap == nullptr || !heap->owns(block)) return std::free(block);
  heap == relaymesh::io::own_heap ? heap->give_back(block) : heap->give_back_from_afar(block);
}

void operator delete(void* block, size_t /*bytes*/) noexcept { operator delete(block); }

#endif
