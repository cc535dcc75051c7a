#include <gtest/gtest.h>

#include "custody/exporting.h"
#include "custody/recovery/store_check.h"
#include "custody/set_aside.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

/// The sender forgets names soon and has no vault, so it refills an old receiver with a checkpoint.
class Remnant : public ::testing::Test, public TwoBanks {
 protected:
  Remnant() {
    alpha.options = {.retention = 1s, .name_retention = 10s, .receipt_retention = 0s};
    beta.options = {.retention = 1h, .inbox_bytes = 1'000'000};
    restart(alpha);
    restart(beta);
    connect();
  }

  void deliver_and_collect(const std::vector<std::string>& ids) {
    put_all(ids);
    ASSERT_TRUE(collect(beta->inbox_stats(kAlpha).last_seq));
    time.run_for(1min);
  }

  /// Returns the receiver's backup of it.
  SimulatedDisk::Image leave_a_chain() {
    deliver_and_collect({"left"});
    SimulatedDisk::Image backup = beta.disk.snapshot();
    restart(alpha, {});
    restart(beta, {});
    connect();
    deliver_and_collect(numbered("present", 4));
    return backup;
  }

  /// Loses three batches with the receiver's disk.
  void go_back(std::string_view prefix) {
    const SimulatedDisk::Image backup = beta.disk.snapshot();
    deliver_and_collect(numbered(prefix, 3));
    restart(beta, backup);
    connect(10s);
  }
};

TEST_F(Remnant, KeepsCollectedBatchesForTheirRetentionAndNoLonger) {
  deliver_and_collect({"a"});
  time.run_for(30min);
  deliver_and_collect({"b"});
  go_back("lost");
  ASSERT_THAT(put("new"), HasReceipt(6));
  EXPECT_THAT(inbox(), ElementsAre("new"));
  EXPECT_THAT(set_aside(*this), ElementsAre("a", "b"));
  for (int start = 0; start < 2; ++start) {
    restart(beta);
    connect();
    EXPECT_THAT(set_aside(*this), ElementsAre("a", "b"));
  }
  time.run_for(35min);
  EXPECT_THAT(set_aside(*this), ElementsAre("b"));
  time.run_for(30min);
  EXPECT_THAT(set_aside(*this), IsEmpty());
  EXPECT_THAT(get(2), IsRefused(Code::kExpired));
  EXPECT_EQ(beta->disk_stats().inbox_names.used, 2);
}

TEST_F(Remnant, ABatchThatWentWithTheDiskIsNotSaidToBePastRetention) {
  deliver_and_collect({"a"});
  go_back("lost");
  for (const uint64_t seq : {2, 4}) {
    ASSERT_THAT(get(seq), IsRefused(Code::kExpired));
    EXPECT_THAT(get(seq).error().message, Not(HasSubstr("is past retention")));
  }
}

TEST_F(Remnant, EachSkipLeavesOneAndAllMoveWithTheirStore) {
  deliver_and_collect({"a"});
  go_back("lost");
  deliver_and_collect({"b"});
  go_back("also-lost");
  EXPECT_THAT(set_aside(*this), ElementsAre("a", "b"));
  kill(beta);
  EXPECT_EQ(custody::check_store(*beta.disk.mount(), 1).value().sessions.size(), 1);
  restart(beta, exported(beta.disk, "alpha"));
  connect();
  EXPECT_THAT(set_aside(*this), ElementsAre("a", "b"));
}

TEST_F(Remnant, ServesNoReaderWhateverChainItShows) {
  deliver_and_collect({"a", "b"});
  const crypto::Digest link = value_of(get(1)).info.chain;
  go_back("lost");
  EXPECT_THAT(get(2, 0s, link), IsRefused(Code::kExpired));
  EXPECT_THAT(get(2, 0s, crypto::Digest{}), IsRefused(Code::kExpired));
}

TEST_F(Remnant, GivesWayToNewBatches) {
  ASSERT_THAT(put_sized("a", 500'000), HasReceipt(1));
  ASSERT_TRUE(collect(1));
  go_back("lost");
  EXPECT_THAT(set_aside(*this), ElementsAre("a"));
  EXPECT_THAT(put_sized("b", 350'000), HasReceipt(5));
  EXPECT_THAT(put_sized("c", 350'000), HasReceipt(6));
  EXPECT_THAT(set_aside(*this), IsEmpty());
}

TEST_F(Remnant, ALongOneOutlastsPowerCutsWhileItIsMade) {
  const std::vector<std::string> ids = numbered("n", 5000);
  beta.recent_names = 512;
  restart(beta);
  connect();
  deliver_and_collect(ids);
  const SimulatedDisk::Image backup = beta.disk.snapshot();
  deliver_and_collect(numbered("lost", 3));
  restart(beta, backup);
  for (Duration run = 1ms; run < 4s; run += run / 2) {
    connect(run);
    kill(beta);
    beta.disk.lose_power();
    restart(beta);
  }
  connect(20s);
  EXPECT_EQ(set_aside(*this), ids);
  time.run_for(2h);
  EXPECT_THAT(set_aside(*this), IsEmpty());
}

TEST_F(Remnant, OutlastsTheSendersRestartsAndItsLostDisk) {
  deliver_and_collect({"a"});
  const SimulatedDisk::Image backup = beta.disk.snapshot();
  for (const bool is_wiped : {false, true, false}) {
    restart(alpha, is_wiped ? SimulatedDisk::Image() : alpha.disk.snapshot());
    connect();
    deliver_and_collect(numbered(std::to_string(beta->inbox_stats(kAlpha).last_seq), 2));
  }
  restart(beta, backup);
  connect(10s);
  ASSERT_THAT(put("new"), HasReceipt(8));
  EXPECT_THAT(set_aside(*this), ElementsAre("a"));
}

TEST_F(Remnant, ServesNoBatchOfARunThatBothDisksLost) {
  const SimulatedDisk::Image forked = leave_a_chain();
  for (int start = 0; start < 2; ++start) restart(alpha);
  restart(beta, forked);
  connect(10s);
  ASSERT_THAT(put("new"), HasReceipt(5));
  EXPECT_THAT(inbox(), ElementsAre("new"));
}

TEST_F(Remnant, ServesNoBatchOfALostRunThoughTheSenderHasLostItsDiskOnceMore) {
  const SimulatedDisk::Image forked = leave_a_chain();
  restart(alpha, {});
  connect();
  deliver_and_collect({"later"});
  restart(beta, forked);
  connect(10s);
  ASSERT_THAT(put("new"), HasReceipt(6));
  EXPECT_THAT(inbox(), ElementsAre("new"));
}

TEST_F(Remnant, ServesNoBatchOfAChainThatWasLeft) {
  deliver_and_collect({"a"});
  const std::array before{alpha.disk.snapshot(), beta.disk.snapshot()};
  deliver_and_collect({"left"});
  const SimulatedDisk::Image forked = beta.disk.snapshot();
  restart(alpha, before[0]);
  restart(beta, before[1]);
  connect();
  deliver_and_collect(numbered("present", 4));
  restart(beta, forked);
  connect(10s);
  ASSERT_THAT(put("new"), HasReceipt(6));
  EXPECT_THAT(inbox(), Not(::testing::Contains("left")));
}

}  // namespace
}  // namespace relaymesh::testing
