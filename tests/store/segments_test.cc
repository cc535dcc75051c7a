#include "store/segments.h"

#include <gmock/gmock.h>

namespace relaymesh::store {
namespace {

TEST(Segments, ABlockIsNoGarbageHoweverManyHoldIt) {
  Segments segments;
  const Extent small = segments.place(0, 4, 0, std::nullopt);
  segments.place(0, 100'000, 0, std::nullopt);
  for (int holder = 0; holder < 140'000; ++holder) {
    segments.hold(small);
    segments.hold(small);
    segments.release(small);
    ASSERT_THAT(segments.take_garbage(Segments::Sweep::kEverything).holes, ::testing::IsEmpty()) << holder;
  }
}

}  // namespace
}  // namespace relaymesh::store
