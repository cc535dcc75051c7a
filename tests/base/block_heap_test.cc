#include "base/block_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/random.h"

namespace relaymesh {
namespace {

constexpr size_t kHeapBytes = 8 * 1024 * 1024;

/// Takes and frees blocks at random, each filled with a byte that is checked before it is freed.
void churn(BlockHeap& heap, uint64_t seed) {
  struct Held {
    std::shared_ptr<uint8_t[]> block;
    size_t bytes = 0;
    uint8_t fill = 0;
  };
  Random random = Random::from_seed(seed);
  std::array<Held, 16> slots;
  for (int step = 0; step < 2000; ++step) {
    Held& held = slots.at(random.below(slots.size()));
    ASSERT_EQ(std::count(held.block.get(), held.block.get() + held.bytes, held.fill), held.bytes);
    const size_t bytes = 1 + random.below(50'000);
    held = {heap.take(bytes), bytes, static_cast<uint8_t>(1 + random.below(255))};
    ASSERT_TRUE(held.block);
    std::fill_n(held.block.get(), bytes, held.fill);
    if (step % 100 == 0) heap.trim();
  }
}

TEST(BlockHeap, BlocksNeverOverlapAndJoinAgainWhenFreed) {
  BlockHeap heap(kHeapBytes);
  std::thread other([&] { churn(heap, 1); });
  churn(heap, 2);
  other.join();
  EXPECT_EQ(heap.taken_bytes(), 0);
  EXPECT_TRUE(heap.take(kHeapBytes));
}

TEST(BlockHeap, AFullOneGivesNothingUntilABlockIsFreed) {
  BlockHeap heap(kHeapBytes);
  auto most = heap.take(kHeapBytes - 1);
  EXPECT_FALSE(heap.take(1));
  EXPECT_EQ(heap.taken_bytes(), kHeapBytes);
  most.reset();
  EXPECT_TRUE(heap.take(1));
}

}  // namespace
}  // namespace relaymesh
