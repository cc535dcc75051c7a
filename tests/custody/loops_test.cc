// The stores of a lone gateway's several loops share its limits.

#include <barrier>
#include <thread>

#include "custody/room/commons.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;

/// One of them, with a peer of its own. Tasks that are posted to it run as its time does.
class BankLoop : public TwoBanks {
 public:
  BankLoop(const std::shared_ptr<custody::Budgets>& budgets, const custody::Options& options, Bank TwoBanks::*side)
      : bank_(this->*side) {
    bank_.options = options;
    bank_.options.commons = custody::make_commons(budgets, [this](Task task) {
      const std::lock_guard lock(mutex_);
      posted_.push_back(std::move(task));
    });
    restart(bank_);
    connect();
    run_posted();
  }
  BankLoop(const BankLoop&) = delete;
  BankLoop& operator=(const BankLoop&) = delete;
  ~BankLoop() {
    kill(bank_);
    bank_.options.commons.reset();
  }

  void deliver_and_collect(uint64_t seq, size_t bytes) {
    ASSERT_THAT(put_sized(fmt::format("batch-{}", seq), bytes), HasReceipt(seq));
    ASSERT_TRUE(collect(seq));
    time.run_for(2s);
  }
  [[nodiscard]] bool has_copy(uint64_t seq) { return get(seq).has_value(); }

 private:
  void run_posted() {
    std::unique_lock lock(mutex_);
    const std::vector<Task> tasks = std::exchange(posted_, {});
    lock.unlock();
    for (const Task& task : tasks) task();
    time.schedule(time.now() + 10ms, [this] { run_posted(); });
  }

  Bank& bank_;
  std::mutex mutex_;
  std::vector<Task> posted_;
};

TEST(IdleParts, OnlyTheSmallestThatAreEnoughGiveWayAndNeverTheAskers) {
  custody::IdleParts parts;
  custody::IdleParts::Seat asker(parts);
  custody::IdleParts::Seat small(parts);
  custody::IdleParts::Seat large(parts);
  const auto must_go = [&] { return std::tuple(asker.offer(10), small.offer(20), large.offer(50)); };
  must_go();
  asker.ask_for(71);
  EXPECT_EQ(must_go(), std::tuple(false, false, false));
  asker.ask_for(10);
  small.ask_for(10);
  EXPECT_EQ(must_go(), std::tuple(false, true, false));
  small.offer(0);
  asker.ask_for(10);
  EXPECT_EQ(must_go(), std::tuple(false, false, true));
}

class SeveralLoops : public ::testing::Test {
 protected:
  void start(size_t count, const custody::Options& options, TwoBanks::Bank TwoBanks::*side) {
    while (loops.size() < count) loops.emplace_back(budgets, options, side);
  }
  void run_all() {
    for (size_t round = 0; round < loops.size(); ++round) {
      for (BankLoop& loop : loops) loop.time.run_for(2s);
    }
  }
  [[nodiscard]] const custody::Totals& totals(custody::Side side) const {
    return budgets->totals->at(static_cast<size_t>(side));
  }

  std::shared_ptr<custody::Budgets> budgets = custody::make_budgets();
  std::deque<BankLoop> loops;
};

TEST_F(SeveralLoops, ShareTheSpoolsLimitAndTakeEachOthersCopies) {
  start(2, {.spool_bytes = 1'000'000}, &TwoBanks::alpha);
  ASSERT_THAT(loops[0].put_sized("a", 600'000), HasReceipt(1));
  EXPECT_THAT(loops[1].put_sized("b", 600'000), IsRefused(Code::kSpoolFull));
  EXPECT_EQ(loops[1].alpha->disk_stats().spool_bytes.used, 600'000);
  ASSERT_TRUE(loops[0].collect(1));
  loops[0].time.run_for(2s);
  EXPECT_THAT(loops[1].put_sized("b", 600'000), HasReceipt(1));
  run_all();
  EXPECT_EQ(totals(custody::Side::kOutbox).bytes, 600'000);
  EXPECT_EQ(budgets->owed_bytes[0], 0);
}

TEST_F(SeveralLoops, OldestCopiesGoFirstAndNoMoreThanAboutEnough) {
  start(3, {.inbox_bytes = 1'000'000}, &TwoBanks::beta);
  for (const size_t owner : {1, 2, 0}) {
    for (uint64_t seq = 1; seq <= 3; ++seq) loops[owner].deliver_and_collect(seq, 100'000);
    run_all();
    for (BankLoop& loop : loops) loop.time.run_for(loops[owner].time.now() - loop.time.now() + 1min);
  }
  loops[0].deliver_and_collect(4, 50'000);
  run_all();
  EXPECT_FALSE(loops[1].has_copy(1));
  EXPECT_TRUE(loops[1].has_copy(3));
  EXPECT_TRUE(loops[2].has_copy(1));
  EXPECT_TRUE(loops[0].has_copy(1));
}

TEST_F(SeveralLoops, LargestBatchAllowsForAnotherLoopsJournalsAsSoonAsTheyOpen) {
  start(1, {}, &TwoBanks::alpha);
  const uint64_t alone = loops[0].alpha.options.commons->elsewhere().lasting_bytes;
  start(2, {}, &TwoBanks::alpha);
  EXPECT_GT(loops[0].alpha.options.commons->elsewhere().lasting_bytes, alone);
}

TEST_F(SeveralLoops, DebtOfALoopThatEndsIsForgotten) {
  start(2, {.spool_bytes = 1'000'000}, &TwoBanks::alpha);
  loops[1].deliver_and_collect(1, 600'000);
  ASSERT_THAT(loops[0].put_sized("b", 600'000), HasReceipt(1));
  EXPECT_GT(budgets->owed_bytes[0], 0);
  loops.pop_back();
  EXPECT_EQ(budgets->owed_bytes[0], 0);
}

TEST_F(SeveralLoops, CollectedNamesGiveWayToAnotherLoopsInbox) {
  start(2, {.max_names = 20}, &TwoBanks::beta);
  for (uint64_t seq = 1; seq <= 16; ++seq) loops[0].deliver_and_collect(seq, 10);
  for (int number = 1; number <= 8; ++number) {
    ASSERT_TRUE(loops[1].put(fmt::format("b{}", number), 0s));
    run_all();
  }
  run_all();
  EXPECT_THAT(loops[1].receipt("b8", 0s), HasReceipt(8));
  EXPECT_LE(totals(custody::Side::kInbox).names, 20);
}

TEST_F(SeveralLoops, ThreadsThatRaceForTheSpoolNeverPassItsLimit) {
  constexpr uint64_t kLimit = 1'000'000;
  start(4, {.spool_bytes = kLimit}, &TwoBanks::alpha);
  std::barrier all_collected(std::ssize(loops));
  std::vector<std::jthread> threads;
  for (BankLoop& loop : loops) {
    threads.emplace_back([&] {
      for (uint64_t seq = 1; seq <= 40; ++seq) loop.deliver_and_collect(seq, 50'000);
      all_collected.arrive_and_wait();
      for (int number = 0; number < 20; ++number) std::ignore = loop.put_sized(fmt::format("kept-{}", number), 50'000);
    });
  }
  threads.clear();
  while (budgets->owed_bytes[0] > 0) run_all();
  const custody::Totals& spool = totals(custody::Side::kOutbox);
  EXPECT_LE(spool.uncollected_bytes(), kLimit);
  EXPECT_LE(spool.bytes, kLimit);
  EXPECT_GE(spool.uncollected_bytes(), kLimit * 3 / 4);
  loops.clear();
  EXPECT_EQ(spool.bytes + spool.retained_bytes + spool.names + budgets->promised_bytes + budgets->owed_bytes[0], 0);
}

}  // namespace
}  // namespace relaymesh::testing
