#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;

class Collection : public ::testing::Test, public TwoBanks {
 protected:
  SimulatedDisk::Image backup(Bank& bank) {
    time.run_for(3s);
    return bank.disk.snapshot();
  }

  custody::Cursor read(uint64_t seq) { return {seq, value_of(get(seq)).info.chain}; }
};

TEST_F(Collection, AnOldOrEmptyDiskGivesNoMarkUntilItHasTheRightOne) {
  const auto empty = backup(beta);
  put_all({"a", "b", "c"});
  // It has every batch, so it has caught up before it has the mark.
  const auto uncollected = backup(beta);
  const custody::Cursor second = read(2);
  ASSERT_TRUE(collect(2));
  time.run_for(3s);
  for (const auto& image : {uncollected, empty}) {
    restart(beta, image);
    EXPECT_THAT(beta->collection(kAlpha), IsRefused(Code::kCatchingUp));
    connect(0s);
    time.run_until([&] { return beta->collection(kAlpha).has_value(); }, 1min);
    EXPECT_EQ(beta->collection(kAlpha).value(), second);
  }
}

TEST_F(Collection, ASessionThatHasLeftTheMapGivesItsMarkAtOnce) {
  put_all({"a"});
  set_sessions({});
  time.run_for(3s);
  restart(beta);
  EXPECT_EQ(beta->collection(kAlpha).value().seq, 0);
}

TEST_F(Collection, ABackupOlderThanTheNamesSaysWhatItAwaitsAndThenGivesTheTrueMark) {
  alpha.options.retention = alpha.options.name_retention = 1s;
  restart(alpha);
  connect();
  put_all({"a"});
  const auto early = backup(beta);
  put_all({"b", "c", "d"});
  ASSERT_TRUE(collect(3));
  time.run_for(5s);
  restart(beta, early);
  connect();
  EXPECT_EQ(beta->collection(kAlpha).value().seq, 0);
  EXPECT_EQ(beta->inbox_stats(kAlpha).awaited_seq, 1);
  ASSERT_TRUE(collect(1));
  time.run_until([&] { return beta->collection(kAlpha).has_value(); }, 1min);
  EXPECT_EQ(beta->collection(kAlpha).value().seq, 3);
  time.run_for(5s);
  EXPECT_EQ(beta->inbox_stats(kAlpha).awaited_seq, 0);
}

TEST_F(Collection, OnlyTheChainThatWasReadPasses) {
  put_all({"a"});
  const auto early_alpha = backup(alpha);
  const auto early_beta = backup(beta);
  put_all({"b", "c"});
  const custody::Cursor first = read(1);
  const custody::Cursor second = read(2);
  const custody::Cursor third = read(3);
  EXPECT_TRUE(beta->check_read(kAlpha, third));

  restart(alpha, early_alpha);
  restart(beta, early_beta);
  connect();
  put_all({"x"});
  EXPECT_TRUE(beta->check_read(kAlpha, first));
  EXPECT_THAT(beta->check_read(kAlpha, second), IsRefused(Code::kForked));
  EXPECT_THAT(beta->check_read(kAlpha, third), IsRefused(Code::kForked));
  restart(beta);
  EXPECT_THAT(beta->check_read(kAlpha, third), IsRefused(Code::kCatchingUp));
}

TEST_F(Collection, AFullInboxTakesOneAheadOfItsRefillOnlyIfTheSenderHasThatChain) {
  const auto early_alpha = backup(alpha);
  put_all({"old1", "old2", "old3"});
  const custody::Cursor lost = read(3);
  restart(alpha, early_alpha);
  restart(beta, {});
  connect();
  for (const std::string& id : numbered("new", 5)) ASSERT_TRUE(put_sized(id, 300'000));
  const std::vector cursors{read(3), read(4)};
  beta.options.inbox_bytes = 400'000;
  restart(beta, {});
  connect();
  ASSERT_EQ(beta->inbox_stats(kAlpha).last_seq, 1);
  for (const custody::Cursor& cursor : {lost, cursors[0], cursors[1]}) {
    std::ignore = beta->check_read(kAlpha, cursor);
    time.run_for(1s);
  }
  EXPECT_THAT(beta->check_read(kAlpha, lost), IsRefused(Code::kCatchingUp));
  for (const custody::Cursor& cursor : cursors) EXPECT_TRUE(beta->check_read(kAlpha, cursor));
}

}  // namespace
}  // namespace relaymesh::testing
