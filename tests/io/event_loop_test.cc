#include "io/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <list>
#include <set>

#include "base/descriptor.h"
#include "io/run_until.h"

namespace relaymesh::io {
namespace {

using testing::ElementsAre;

TEST(EventLoop, RunsTimersInOrderAndNeverEarly) {
  EventLoop loop;
  std::vector<int> order;
  const Instant start = loop.now();
  for (const int ms : {3, 1, 2}) {
    loop.schedule(start + ms * 1ms, [&, ms] {
      EXPECT_GE(loop.now(), start + ms * 1ms);
      order.push_back(ms);
    });
  }
  for (int i = 0; i < 1000; ++i) loop.cancel(loop.schedule(start + 2ms, [] { FAIL(); }));
  ASSERT_TRUE(run_until(loop, [&] { return order.size() == 3; }));
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST(EventLoop, AnOldIdCancelsNoLaterTimer) {
  EventLoop loop;
  const auto old = loop.schedule(loop.now(), [] {});
  loop.cancel(old);
  bool ran = false;
  loop.schedule(loop.now(), [&] { ran = true; });
  loop.cancel(old);
  EXPECT_TRUE(run_until(loop, [&] { return ran; }));
}

TEST(EventLoop, TasksThatRenewThemselvesStarveNoTimerOrDescriptor) {
  EventLoop loop;
  Task repost = [&] { loop.post(repost); };
  Task reschedule = [&] { loop.schedule(Instant(), reschedule); };
  repost();
  reschedule();
  const Descriptor event(eventfd(0, 0));
  Watch watch(loop, event.get(), [&](bool, bool) { loop.stop(); });
  watch.want(true, false);
  bool raised = false;
  loop.schedule(loop.now() + 1ms, [&] { raised = eventfd_write(event.get(), 1) == 0; });
  loop.run();
  EXPECT_TRUE(raised);
}

TEST(EventLoop, AnUrgentWatchIsReadInEveryTurnHoweverManyOthersAreReadyOrSlow) {
  EventLoop loop;
  const Descriptor ready(eventfd(1, 0));
  std::list<Descriptor> copies;
  std::list<Watch> watches;
  std::set<int> served;
  int others = 0;
  int longest_wait = 0;
  for (int i = 0; i < 130; ++i) {
    const auto work = [&, i](bool, bool) {
      served.insert(i);
      longest_wait = std::max(longest_wait, ++others);
      std::this_thread::sleep_for(2ms);
    };
    watches.emplace_back(loop, copies.emplace_back(dup(ready.get())).get(), work).want(true, false);
  }
  watches
      .emplace_back(
          loop, ready.get(), [&](bool, bool) { others = 0; }, Watch::Urgency::kEveryTurn)
      .want(true, false);
  ASSERT_TRUE(run_until(loop, [&] { return served.size() == 130; }));
  EXPECT_LE(longest_wait, 6);
}

TEST(EventLoop, ReadsItsInputBetweenSlowTimersThatAreAllDue) {
  EventLoop loop;
  const Descriptor ready(eventfd(1, 0));
  int fired = 0;
  int unread_for = 0;
  int longest_wait = 0;
  Watch watch(loop, ready.get(), [&](bool, bool) { unread_for = 0; });
  watch.want(true, false);
  for (int i = 0; i < 50; ++i) {
    loop.schedule(loop.now(), [&] {
      ++fired;
      longest_wait = std::max(longest_wait, ++unread_for);
      std::this_thread::sleep_for(2ms);
    });
  }
  ASSERT_TRUE(run_until(loop, [&] { return fired == 50; }));
  EXPECT_LE(longest_wait, 6);
}

TEST(EventLoop, AWatchThatIsDestroyedGetsNoEventThatWasAlreadyReady) {
  EventLoop loop;
  const std::array<Descriptor, 2> events = {Descriptor(eventfd(1, 0)), Descriptor(eventfd(1, 0))};
  std::vector<std::unique_ptr<Watch>> watches;
  int calls = 0;
  for (const Descriptor& event : events) {
    watches.push_back(std::make_unique<Watch>(loop, event.get(), [&](bool, bool) {
      watches.clear();
      ++calls;
    }));
    watches.back()->want(true, false);
  }
  run_for(loop, 2ms);
  EXPECT_EQ(calls, 1);
}

TEST(EventLoop, KeepsTheOrderOfPostsFromAnotherThread) {
  EventLoop loop;
  int next = 0;
  std::jthread poster([&] {
    for (int i = 0; i < 20000; ++i) loop.post([&, i] { EXPECT_EQ(next++, i); });
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  EXPECT_EQ(next, 20000);
}

TEST(EventLoop, FinishesEveryKindOfJobOnItsOwnThread) {
  EventLoop loop;
  std::atomic<int> worked = 0;
  int done = 0;
  for (int i = 0; i < 300; ++i) {
    loop.offload(
        static_cast<Work>(i % 3), [&] { ++worked; },
        [&, home = std::this_thread::get_id()] {
          EXPECT_EQ(std::this_thread::get_id(), home);
          EXPECT_GE(worked, ++done);
        });
  }
  EXPECT_EQ(done, 0);
  EXPECT_TRUE(run_until(loop, [&] { return done == 300; }));
}

TEST(EventLoop, HandsComputeToAWorkerOnceItIsOverworked) {
  EventLoop loop;
  std::thread::id worker;
  loop.post([&] {
    while (!loop.overworked()) std::this_thread::yield();
    loop.offload(
        Work::kCompute, [&] { worker = std::this_thread::get_id(); }, [&] { loop.stop(); });
  });
  loop.run();
  EXPECT_NE(worker, std::this_thread::get_id());
}

TEST(EventLoop, LagsForAWhileAfterALongTurn) {
  EventLoop loop;
  loop.post([&] {
    std::this_thread::sleep_for(300ms);
    loop.schedule(loop.now() + 1ms, [&] { loop.stop(); });
  });
  loop.run();
  EXPECT_GT(loop.lag(), 0s);
  bool has_faded = false;
  EXPECT_TRUE(run_until(loop, [&] { return has_faded = has_faded || loop.lag() == 0s; }));
}

TEST(EventLoop, ComputesForItselfInABurst) {
  EventLoop loop;
  std::thread::id worker;
  bool overworked = false;
  loop.post([&] {
    while (!loop.busy()) std::this_thread::yield();
    loop.offload(
        Work::kCompute, [&] { worker = std::this_thread::get_id(); },
        [&] {
          overworked = loop.overworked();
          loop.stop();
        });
  });
  loop.run();
  // Unless this thread was kept from its processor meanwhile.
  EXPECT_TRUE(worker == std::this_thread::get_id() || overworked);
}

TEST(EventLoop, MissesNoInputAndNoTaskThatComesWhileItGathers) {
  EventLoop loop;
  loop.gather_input_when_busy();
  LoopThread other;
  const Descriptor input(eventfd(0, EFD_NONBLOCK));
  int rounds = 0;
  const Task ask = [&] {
    while (!loop.busy()) std::this_thread::yield();
    other.loop().post([&] { eventfd_write(input.get(), 1); });
  };
  Watch watch(loop, input.get(), [&](bool, bool) {
    eventfd_t count = 0;
    ASSERT_EQ(eventfd_read(input.get(), &count), 0);
    if (++rounds == 20) return loop.stop();
    other.loop().post([&] { loop.post(ask); });
  });
  watch.want(true, false);
  loop.post(ask);
  loop.run();
  other.call([] {});
  EXPECT_EQ(rounds, 20);
}

TEST(EventLoop, RunsASignalsTask) {
  EventLoop loop;
  bool ran = false;
  loop.on_signals({SIGUSR2}, [&] { ran = true; });
  ASSERT_EQ(std::raise(SIGUSR2), 0);
  EXPECT_TRUE(run_until(loop, [&] { return ran; }));
}

}  // namespace
}  // namespace relaymesh::io
