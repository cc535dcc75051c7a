#include "custody/collector_leases.h"

namespace relaymesh::testing {
namespace {

/// Nothing tells these disks from one that was only restarted.
class RestoredStore : public CollectorLeases {
 protected:
  void restore_while_the_sender_is_away(const SimulatedDisk::Image& image) {
    kill(alpha);
    restart(beta, image);
  }
  /// The backup lacks batch 5, and the sender misses that run.
  void restore_after_a_later_batch_is_handed_over_by(const std::string& collector) {
    const auto backup = back_up();
    put_all({"e"});
    kill(alpha);
    hand_over(collector, 5);
    restore_while_the_sender_is_away(backup);
  }
  void let_the_sender_return() {
    ASSERT_TRUE(start(alpha));
    connect();
  }
  bool is_held(const std::string& collector) {
    const auto claimed = renew({resume(collector).number, collector}, {4});
    return !claimed && claimed.error().code == custody::Refusal::Code::kCatchingUp;
  }
};

TEST_F(RestoredStore, HoldsItsLastCollectorThroughARestartUntilTheSenderNamesALaterOne) {
  hand_over("former", 1);
  const auto backup = back_up();
  hand_over("holder", 3);
  restore_while_the_sender_is_away(backup);
  EXPECT_TRUE(is_held("former"));
  restart(beta);
  EXPECT_TRUE(is_held("former"));
  let_the_sender_return();
  EXPECT_EQ(hand_over("former", 4).through, 4);
}

TEST_F(RestoredStore, GivesItsLastCollectorNoDoubtAndHoldsItOnlyUntilTheSenderIsHeard) {
  hand_over("only", 1);
  restore_while_the_sender_is_away(back_up());
  let_the_sender_return();
  EXPECT_EQ(hand_over("only", 2).through, 0);
  kill(alpha);
  EXPECT_FALSE(is_held("only"));
}

TEST_F(RestoredStore, TellsItsLastCollectorWhatItMayHaveHadIfThatHasLostItsPosition) {
  hand_over("only", 1);
  restore_after_a_later_batch_is_handed_over_by("only");
  EXPECT_THAT(ask("only"), IsRefused(custody::Refusal::Code::kCatchingUp));
  restart(beta);
  EXPECT_THAT(ask("only"), IsRefused(custody::Refusal::Code::kCatchingUp));
  let_the_sender_return();
  EXPECT_EQ(take("only").lost_through, 5);
}

TEST_F(RestoredStore, TellsACollectorWithNoPositionThatTheStaffLetGoOnOfWhatItHasAndThenOfWhatComesBack) {
  hand_over("only", 1);
  restore_after_a_later_batch_is_handed_over_by("only");
  ASSERT_TRUE(lease().waive_sender());
  const LeaseGrant early = take("only");
  EXPECT_EQ(early.lost_through, 4);
  let_the_sender_return();
  EXPECT_FALSE(claim({early.number, "only"}, 5));
  const LeaseGrant later = resume("only");
  EXPECT_EQ(later.others.through, 5);
  EXPECT_NE(later.others.stamp, early.others.stamp);
}

TEST_F(RestoredStore, TellsAStandbyOfBatchesThatComeBackOnlyAfterAFork) {
  alpha.options.retention = alpha.options.name_retention = 1s;
  restart(alpha);
  connect();
  const LeaseId primary{take("primary").number, "primary"};
  ASSERT_TRUE(claim(primary, 4));
  const auto backup = back_up();
  put_all({"e", "f", "g"});
  ASSERT_TRUE(claim(primary, 7));
  ASSERT_TRUE(collect(5));
  time.run_for(5s);
  go_back_to(backup);
  time.run_for(kTerm);
  ASSERT_EQ(beta->inbox_stats(kAlpha).awaited_seq, 4);
  EXPECT_EQ(resume("standby").others.through, 7);
}

TEST_F(RestoredStore, TellsAStandbyOfABatchThatItHasYetToGetBackAndWhoseReceiptWasLost) {
  const LeaseId primary{take("primary").number, "primary"};
  ASSERT_TRUE(claim(primary, 4));
  const auto backup = back_up();
  const Bytes large = content("e", 8 << 20);
  start_put({.id = "e", .bytes = large.size()}, large, 0s, [](const Answer&) {});
  time.run_until([&] { return beta->inbox_stats(kAlpha).last_seq == 5; }, 1min);
  kill(alpha);
  ASSERT_TRUE(claim(primary, 5));
  restart(beta, backup);
  time.run_for(kTerm);
  ASSERT_TRUE(start(alpha));
  connect(0s);
  time.run_until([&] { return beta->collection(kAlpha).has_value(); }, 1min);
  ASSERT_EQ(beta->inbox_stats(kAlpha).last_seq, 4);
  EXPECT_EQ(resume("standby").others.through, 5);
}

TEST_F(RestoredStore, TellsTheHolderOfAnOpenLeaseWhatItMayHaveHadIfThatHasLostItsPosition) {
  const LeaseId only{take("only").number, "only"};
  ASSERT_TRUE(claim(only, 1));
  const auto backup = back_up();
  ASSERT_TRUE(claim(only, 4));
  go_back_to(backup);
  EXPECT_EQ(take("only").lost_through, 4);
  restart(beta);
  connect();
  EXPECT_EQ(take("only").lost_through, 4);
}

TEST_F(RestoredStore, KeepsWhatItPresumesOfACollectorThatThenClaimsLess) {
  const LeaseId only{take("only").number, "only"};
  ASSERT_TRUE(claim(only, 1));
  const auto backup = back_up();
  ASSERT_TRUE(claim(only, 4));
  go_back_to(backup);
  hand_over("only", 2);
  const LeaseGrant again = resume("only");
  EXPECT_EQ(again.claimed.through, 4);
  ASSERT_TRUE(release({again.number, "only"}, 2));
  EXPECT_EQ(resume("other").others.through, 4);
}

TEST_F(RestoredStore, TakesTheWordOfACollectorThatHasKeptItsPosition) {
  hand_over("only", 1);
  go_back_to(back_up());
  const LeaseId only{resume("only").number, "only"};
  ASSERT_TRUE(claim(only, 2));
  ASSERT_TRUE(release(only, 2));
  EXPECT_EQ(resume("other").others.through, 2);
}

TEST_F(RestoredStore, DoubtsNoNewBatchForTheNumbersThatAResolutionHasDropped) {
  hand_over("only", 1);
  const auto early_alpha = alpha.disk.snapshot();
  const auto early_beta = back_up();
  put_all({"e", "f", "g", "h"});
  time.run_for(3s);
  const auto late_alpha = alpha.disk.snapshot();
  restart(alpha, early_alpha);
  go_back_to(early_beta);
  put_all({"x"});
  restart(alpha, late_alpha);
  restart(beta);
  connect();
  ASSERT_TRUE(beta->inbox_stats(kAlpha).forked);
  ASSERT_TRUE(resolve({}));
  time.run_for(kTerm);
  put_all({"new"});
  EXPECT_EQ(resume("other").others.through, 5);
}

TEST_F(RestoredStore, LetsTheStaffGoOnWithoutTheSenderUntilTheNextStart) {
  hand_over("only", 1);
  restore_while_the_sender_is_away(back_up());
  ASSERT_TRUE(lease().waive_sender());
  hand_over("only", 2);
  time.run_for(1h);
  EXPECT_FALSE(is_held("only"));
  restart(beta);
  EXPECT_TRUE(is_held("only"));
}

TEST_F(RestoredStore, TellsAFormerCollectorThatTheStaffLetGoOnOfAllThatTheLastMayHaveHad) {
  hand_over("former", 1);
  hand_over("last", 2);
  const auto backup = back_up();
  hand_over("last", 4);
  restore_while_the_sender_is_away(backup);
  EXPECT_TRUE(is_held("last"));
  ASSERT_TRUE(release({3, "last"}, 0));
  ASSERT_TRUE(lease().waive_sender("former"));
  EXPECT_EQ(hand_over("former", 0).through, 4);
  EXPECT_THAT(ask("last", 0, 4), IsRefused(custody::Refusal::Code::kCatchingUp));
}

TEST_F(RestoredStore, StopsAWrongCollectorThatTheStaffLetGoOnOnceTheSenderIsBackAndTellsBoth) {
  hand_over("former", 1);
  const auto backup = back_up();
  const custody::Reach told = hand_over("holder", 3);
  restore_while_the_sender_is_away(backup);
  ASSERT_TRUE(lease().waive_sender());
  const LeaseId former{take("former").number, "former"};
  ASSERT_TRUE(claim(former, 2));
  let_the_sender_return();
  EXPECT_FALSE(claim(former, 3));
  fail_over();
  EXPECT_EQ(hand_over("former", 0).through, 4);
  EXPECT_NE(take("holder").others.stamp, told.stamp);
}

TEST_F(RestoredStore, OfAChannelThatHasEndedTellsItsOwnLastCollectorWhatAnotherMayHaveHad) {
  const LeaseId former{take("former").number, "former"};
  ASSERT_TRUE(claim(former, 1));
  const auto backup = back_up();
  set_sessions({});
  time.run_for(kTerm);
  hand_over("holder", 3);
  ASSERT_TRUE(collect(3));
  restore_while_the_sender_is_away(backup);
  EXPECT_FALSE(claim(former, 2));
  EXPECT_EQ(take("former").others.through, 4);
}

TEST_F(RestoredStore, HasNoFirstCollectorThatNeitherItNorTheSenderKnows) {
  hand_over("former", 0);
  const auto backup = back_up();
  kill(alpha);
  EXPECT_TRUE(is_held("rival"));
  restore_while_the_sender_is_away(backup);
  let_the_sender_return();
  EXPECT_EQ(hand_over("former", 4).through, 0);
}

TEST_F(RestoredStore, TellsAnotherCollectorOfARunThatTheSenderMissed) {
  hand_over("first", 1);
  const auto backup = back_up();
  kill(alpha);
  hand_over("first", 3);
  restore_while_the_sender_is_away(backup);
  let_the_sender_return();
  EXPECT_EQ(take("second").others.through, 4);
}

TEST_F(RestoredStore, GivesTheHolderOfAnOpenLeaseNoDoubtForTheCollectorBeforeIt) {
  hand_over("former", 1);
  const LeaseGrant first = take("holder");
  ASSERT_TRUE(claim({first.number, "holder"}, 2));
  restore_while_the_sender_is_away(back_up());
  let_the_sender_return();
  const LeaseGrant second = take("holder");
  EXPECT_EQ(second.others.through, 1);
  EXPECT_EQ(second.others.stamp, first.others.stamp);
}

TEST_F(RestoredStore, TellsAFormerCollectorOfWhatTheHolderOfAnOpenLeaseDidWhileTheSenderWasAway) {
  hand_over("former", 1);
  ASSERT_TRUE(claim({take("holder").number, "holder"}, 2));
  const auto backup = back_up();
  kill(alpha);
  hand_over("holder", 4);
  restore_while_the_sender_is_away(backup);
  let_the_sender_return();
  time.run_for(kTerm);
  EXPECT_EQ(take("former").others.through, 4);
}

TEST_F(RestoredStore, TellsTheHolderOfAnOpenLeaseThatTheFormerCollectorCameBack) {
  hand_over("former", 1);
  ASSERT_TRUE(claim({take("holder").number, "holder"}, 2));
  const auto backup = back_up();
  time.run_for(kTerm);
  hand_over("former", 4);
  restore_while_the_sender_is_away(backup);
  EXPECT_TRUE(is_held("holder"));
  let_the_sender_return();
  EXPECT_EQ(take("holder").others.through, 4);
}

TEST_F(RestoredStore, TellsAHolderThatHadClaimedNothingOfARunThatTheSenderMissed) {
  hand_over("last", 1);
  take("standby");
  const auto backup = back_up();
  kill(alpha);
  time.run_for(kTerm);
  hand_over("last", 4);
  restore_while_the_sender_is_away(backup);
  let_the_sender_return();
  EXPECT_EQ(take("standby").others.through, 4);
}

TEST_F(RestoredStore, TellsAFormerCollectorOfBatchesThatTheSenderGivesBack) {
  hand_over("former", 1);
  const custody::Reach told = hand_over("last", 4);
  restore_after_a_later_batch_is_handed_over_by("last");
  let_the_sender_return();
  restart(beta);
  connect();
  EXPECT_EQ(hand_over("former", 0).through, 5);
  EXPECT_EQ(hand_over("last", 5), told);
}

TEST_F(RestoredStore, EndsALeaseThatWasGrantedBeforeTheSenderGaveBatchesBack) {
  hand_over("former", 1);
  hand_over("last", 4);
  hand_over("former", 0);
  restore_after_a_later_batch_is_handed_over_by("last");
  const LeaseId early{resume("former").number, "former"};
  let_the_sender_return();
  EXPECT_FALSE(claim(early, 5));
  EXPECT_EQ(take("former").others.through, 5);
}

TEST_F(RestoredStore, TellsAFormerCollectorOfALastOneThatHadTakenBackItsClaim) {
  hand_over("former", 4);
  const LeaseId last{take("last").number, "last"};
  ASSERT_TRUE(claim(last, 4));
  ASSERT_TRUE(release(last, 0));
  restore_after_a_later_batch_is_handed_over_by("last");
  let_the_sender_return();
  EXPECT_EQ(take("former").others.through, 5);
}

TEST_F(RestoredStore, TellsAFormerCollectorOfBatchesThatComeBackAfterTheStaffLetTheLastGoOn) {
  hand_over("former", 1);
  hand_over("last", 3);
  restore_after_a_later_batch_is_handed_over_by("last");
  ASSERT_TRUE(lease().waive_sender());
  hand_over("last", 4);
  restart(beta);
  let_the_sender_return();
  EXPECT_EQ(take("former").others.through, 5);
}

TEST(LeaseRecords, OfRelease070AreReadWithoutTheirFoldersIdentity) {
  const custody::LeaseRecord lease{.number = 2, .collector = "only", .turn = {1, custody::alias_of("only")}};
  Writer old;
  lease.write(old);
  old.text("inode and birth").varint(1);
  Reader reader(old.view());
  EXPECT_EQ(custody::LeaseRecord::read(reader), lease);
  EXPECT_TRUE(reader.ok());
}

}  // namespace
}  // namespace relaymesh::testing
