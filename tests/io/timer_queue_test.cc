#include "io/timer_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace relaymesh::io {
namespace {

TEST(TimerQueue, RunsNearAndFarTasksInTheOrderOfASortedList) {
  Random random = Random::from_seed(1);
  TimerQueue queue;
  std::map<std::pair<Instant, int>, Runtime::TimerId> waiting;
  std::vector<int> ran;
  Instant now;
  for (int task = 0; task < 20'000; ++task) {
    const Instant when = now + random.below(random.below(2) == 0 ? 20 : 2000) * 1ms;
    waiting[{when, task}] = queue.add(when, [&ran, task] { ran.push_back(task); });
    if (random.below(3) == 0) {
      queue.cancel(
          waiting.extract(std::next(waiting.begin(), static_cast<ptrdiff_t>(random.below(waiting.size())))).mapped());
    }
    now += random.below(5) * 1ms;
    std::vector<int> due;
    while (!waiting.empty() && waiting.begin()->first.first <= now) {
      due.push_back(waiting.extract(waiting.begin()).key().second);
    }
    ran.clear();
    queue.run_due(now);
    ASSERT_EQ(ran, due);
    ASSERT_EQ(queue.next(), waiting.empty() ? std::nullopt : std::optional(waiting.begin()->first.first));
  }
}

TEST(TimerQueue, KeepsTheOrderOfTheTasksThatAYieldLeaves) {
  TimerQueue queue;
  std::vector<int> ran;
  const Instant now(1h);
  for (const int task : {0, 1, 2}) queue.add(now - 1s, [&ran, task] { ran.push_back(task); });
  EXPECT_TRUE(queue.run_due(now, [] { return true; }));
  EXPECT_EQ(ran, std::vector{0});
  queue.add(now - 2s, [&ran] { ran.push_back(3); });
  queue.run_due(now);
  EXPECT_EQ(ran, (std::vector{0, 1, 2, 3}));
}

}  // namespace
}  // namespace relaymesh::io
