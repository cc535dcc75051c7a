#include "base/block_heap.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

namespace relaymesh {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kBufferRegionBytes = size_t{2} << 30;

std::atomic<BlockHeap*> buffer_heap = nullptr;

}  // namespace

void BlockHeap::use_for_buffers() {
  static auto* const heap = new BlockHeap(kBufferRegionBytes);
  buffer_heap = heap;
}

BlockHeap* BlockHeap::for_buffers() { return buffer_heap; }

BlockHeap::BlockHeap(size_t most_bytes) : region_(most_bytes) {
  if (region_.size() > 0) add_free(region_.data(), region_.size());
}

BlockHeap::~BlockHeap() { ASAN_UNPOISON_MEMORY_REGION(region_.data(), region_.size()); }

std::shared_ptr<uint8_t[]> BlockHeap::take(size_t bytes) {
  const size_t rounded = (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
  std::unique_lock lock(mutex_);
  const auto best = by_size_.lower_bound({rounded, nullptr});
  if (best == by_size_.end()) return nullptr;
  const auto [free_bytes, block] = *best;
  if (!region_.open(block - region_.data() + rounded)) return nullptr;
  remove_free(by_place_.find(block));
  if (free_bytes > rounded) add_free(block + rounded, free_bytes - rounded);
  taken_bytes_ += rounded;
  lock.unlock();
  ASAN_POISON_MEMORY_REGION(block, rounded);
  ASAN_UNPOISON_MEMORY_REGION(block, bytes);
  return {block, [this, rounded](uint8_t* taken) { give_back(taken, rounded); }};
}

void BlockHeap::give_back(uint8_t* block, size_t bytes) {
  ASAN_POISON_MEMORY_REGION(block, bytes);
  const std::lock_guard lock(mutex_);
  taken_bytes_ -= bytes;
  if (const auto after = by_place_.find(block + bytes); after != by_place_.end()) {
    bytes += after->second;
    remove_free(after);
  }
  auto before = by_place_.lower_bound(block);
  if (before != by_place_.begin() && std::prev(before)->first + std::prev(before)->second == block) {
    --before;
    block = before->first;
    bytes += before->second;
    remove_free(before);
  }
  add_free(block, bytes);
}

void BlockHeap::trim() {
  const std::lock_guard lock(mutex_);
  for (const auto& [block, bytes] : by_place_) ::madvise(block, bytes, MADV_DONTNEED);
}

void BlockHeap::add_free(uint8_t* block, size_t bytes) {
  by_place_.emplace(block, bytes);
  by_size_.emplace(bytes, block);
}

void BlockHeap::remove_free(ByPlace::iterator block) {
  by_size_.erase({block->second, block->first});
  by_place_.erase(block);
}

}  // namespace relaymesh
