#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/region.h"

namespace relaymesh {

/// One heap of large blocks for all threads, on huge pages. glibc keeps a heap for each thread, and where some thirty
/// threads take turns to hold the same bytes, each heap grows to its own peak. Thread-safe.
class BlockHeap {
 public:
  /// Others are left to malloc.
  static constexpr size_t kLeastBytes = 32 * 1024;
  static constexpr size_t kMostBytes = 8 * 1024 * 1024;

  /// From now on, large buffers come from one of these, which lasts as long as the process.
  static void use_for_buffers();
  /// Null until then.
  static BlockHeap* for_buffers();

  /// Reserves addresses, and no memory. It outlives its blocks.
  explicit BlockHeap(size_t most_bytes);
  BlockHeap(const BlockHeap&) = delete;
  BlockHeap& operator=(const BlockHeap&) = delete;
  ~BlockHeap();

  /// Null if there is no room.
  std::shared_ptr<uint8_t[]> take(size_t bytes);
  /// Gives the memory of the free blocks back to the kernel.
  void trim();
  [[nodiscard]] size_t taken_bytes() const { return taken_bytes_; }

 private:
  using ByPlace = std::map<uint8_t*, size_t>;

  void give_back(uint8_t* block, size_t bytes);
  void add_free(uint8_t* block, size_t bytes);
  void remove_free(ByPlace::iterator block);

  Region region_;
  std::atomic<size_t> taken_bytes_ = 0;
  std::mutex mutex_;
  // The free blocks, of which no two touch.
  ByPlace by_place_;
  std::set<std::pair<size_t, uint8_t*>> by_size_;
};

}  // namespace relaymesh
