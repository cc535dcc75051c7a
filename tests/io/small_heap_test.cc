#include "io/small_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/random.h"

namespace relaymesh::io {
namespace {

constexpr size_t kRegionBytes = 8 << 20;

std::vector<void*> take_all(SmallHeap& heap, size_t bytes) {
  std::vector<void*> blocks;
  while (void* block = heap.take(bytes)) blocks.push_back(block);
  return blocks;
}

TEST(SmallHeap, BlocksOfEverySizeKeepTheirBytesWhileOthersComeAndGo) {
  SmallHeap heap(4 * kRegionBytes);
  Random random = Random::from_seed(1);
  std::vector<std::pair<MutableBytes, uint8_t>> held;
  for (const size_t wanted : {12'000, 3, 9'000, 500, 12'000, 0}) {
    while (held.size() != wanted) {
      if (held.empty() || random.below(4) < (held.size() < wanted ? 3 : 1)) {
        const size_t bytes = random.below(1 + (random.below(2) == 0 ? 600 : SmallHeap::kMostBytes));
        auto* block = static_cast<uint8_t*>(heap.take(bytes));
        ASSERT_TRUE(heap.owns(block) && reinterpret_cast<uintptr_t>(block) % 16 == 0);
        std::fill_n(block, bytes, held.emplace_back(MutableBytes(block, bytes), 1 + random.below(255)).second);
        continue;
      }
      std::swap(held[random.below(held.size())], held.back());
      const auto [block, mark] = held.back();
      held.pop_back();
      ASSERT_EQ(std::ranges::count(block, mark), block.size());
      heap.give_back(block.data());
    }
    heap.trim();
  }
  EXPECT_EQ(heap.taken_bytes(), 0);
}

TEST(SmallHeap, WhatOneSizeGivesBackServesAnyOther) {
  SmallHeap heap(kRegionBytes);
  for (const size_t bytes : {16, 4096, 512, 48, 1024}) {
    const std::vector<void*> blocks = take_all(heap, bytes);
    EXPECT_GT(blocks.size() * bytes, 0.97 * kRegionBytes);
    EXPECT_EQ(heap.taken_bytes(), blocks.size() * bytes);
    for (void* block : blocks) heap.give_back(block);
  }
}

TEST(SmallHeap, LeavesLargeBlocksToOthers) {
  SmallHeap heap(kRegionBytes);
  EXPECT_EQ(heap.take(SmallHeap::kMostBytes + 1), nullptr);
  EXPECT_FALSE(heap.owns(&heap) || heap.owns(nullptr));
}

TEST(SmallHeap, TakesAgainExactlyWhatOtherThreadsGiveBack) {
  SmallHeap heap(kRegionBytes);
  std::vector<void*> blocks = take_all(heap, 128);
  const auto give_back = [&](size_t first) {
    for (size_t i = first; i < blocks.size(); i += 2) heap.give_back_from_afar(blocks[i]);
  };
  std::vector<void*> again;
  {
    const std::jthread even(give_back, 0);
    const std::jthread odd(give_back, 1);
    while (again.size() < blocks.size()) std::ranges::copy(take_all(heap, 128), std::back_inserter(again));
  }
  std::ranges::sort(blocks);
  std::ranges::sort(again);
  EXPECT_TRUE(again == blocks);
}

}  // namespace
}  // namespace relaymesh::io
