#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <new>

#include "base/region.h"

namespace relaymesh::io {

/// One thread's small objects, packed by size on huge pages. A node wakes with cold caches, and waits for memory at
/// each page that it touches. With glibc its small objects lie between large buffers, on hundreds of pages.
/// All calls are the owning thread's, but for those that say otherwise.
class SmallHeap {
 public:
  static constexpr size_t kMostBytes = 4096;

  /// Reserves addresses for so many whole huge pages, and no memory. It outlives its blocks.
  explicit SmallHeap(size_t most_bytes);
  SmallHeap(const SmallHeap&) = delete;
  SmallHeap& operator=(const SmallHeap&) = delete;

  /// Aligned to 16 bytes. Null if it is too large, or there is no room.
  void* take(size_t bytes) {
    if (bytes > kMostBytes) return nullptr;
    const size_t size_class = class_of(bytes);
    Slab* slab = open_[size_class];
    return slab != nullptr && slab->free != nullptr ? slab->pop() : take_slowly(size_class);
  }
  void give_back(void* block) {
    Slab& slab = slabs_[offset_of(block) / kSlabBytes];
    slab.free = new (block) Block{slab.free};
    if (--slab.taken == 0 || slab.is_closed) reconsider(slab);
  }

  /// Any thread may call these two.
  [[nodiscard]] bool owns(const void* block) const { return offset_of(block) < region_.size(); }
  void give_back_from_afar(void* block);

  /// Gives the kernel each huge page that holds nothing.
  void trim();
  [[nodiscard]] size_t taken_bytes();

 private:
  static constexpr size_t kSlabBytes = 16 * 1024;
  /// Sizes go up in fine steps until this, and then in coarse ones.
  static constexpr size_t kFineBytes = 512;
  static constexpr size_t kFineStep = 16;
  static constexpr size_t kCoarseStep = 256;
  static constexpr size_t kClasses = 1 + kFineBytes / kFineStep + (kMostBytes - kFineBytes) / kCoarseStep;

  struct Block {
    Block* next;
  };
  /// Blocks of one size. It is among its size's open slabs, or closed because it was found full, or unused.
  struct Slab {
    void* pop() {
      Block* block = free;
      free = block->next;
      __builtin_prefetch(free, 1);
      ++taken;
      return block;
    }

    Block* free;
    Slab* next;
    Slab* previous;
    uint16_t taken;
    uint8_t size_class;
    bool is_closed;
  };

  static size_t class_of(size_t bytes) {
    if (bytes <= kFineBytes) return bytes == 0 ? 1 : (bytes + kFineStep - 1) / kFineStep;
    return kFineBytes / kFineStep + (bytes - kFineBytes + kCoarseStep - 1) / kCoarseStep;
  }
  static size_t bytes_of(size_t size_class);
  [[nodiscard]] size_t offset_of(const void* block) const {
    return reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(region_.data());
  }
  [[nodiscard]] size_t first_slab() const { return region_.size() / kSlabBytes * sizeof(Slab) / kSlabBytes + 1; }

  void* take_slowly(size_t size_class);
  void collect();
  Slab* new_slab(size_t size_class);
  void reconsider(Slab& slab);
  void open(Slab& slab);
  void unlink(Slab& slab);

  Region region_;
  Slab* slabs_ = nullptr;  ///< One for each part of the region, whose front they take.
  alignas(64) std::array<Slab*, kClasses> open_{};
  Slab* unused_ = nullptr;
  size_t touched_slabs_ = 0;
  alignas(64) std::atomic<Block*> from_afar_ = nullptr;
};

}  // namespace relaymesh::io
