#include "planner/parallel.h"

#include <gmock/gmock.h>

#include "support/thread_shortage.h"

namespace relaymesh::planner {
namespace {

TEST(ParallelFor, DoesEveryJobItselfWhenShortOfThreads) {
  const testing::ThreadShortage shortage;
  std::vector<size_t> done;
  parallel_for(3, 8, [&](size_t number) { done.push_back(number); });
  EXPECT_THAT(done, ::testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace relaymesh::planner
