#include "custody/inbox/collector_lease.h"

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using custody::LeaseGrant;
using custody::LeaseId;
using custody::LeaseStatus;

class CollectorLeases : public ::testing::Test, public TwoBanks {
 protected:
  using Taken = std::variant<LeaseGrant, LeaseStatus>;
  static constexpr Duration kTerm = 10s;

  CollectorLeases() { put_all({"a", "b", "c", "d"}); }

  custody::CollectorLease& lease() { return beta->collector_lease(kAlpha); }

  custody::Outcome<Taken> ask(const std::string& collector, uint64_t after = 0, std::optional<uint64_t> through = 0) {
    return await<Taken>([&](auto reply) { lease().take({collector, kTerm, through, after}, reply); });
  }
  LeaseGrant take(const std::string& collector, uint64_t after = 0) {
    return std::get<LeaseGrant>(ask(collector, after).value());
  }
  bool must_wait(const std::string& collector, uint64_t after = 0) {
    return std::holds_alternative<LeaseStatus>(ask(collector, after).value());
  }
  bool claim(const LeaseId& id, uint64_t through) { return renew(id, {through}).value(); }
  custody::Outcome<bool> renew(const LeaseId& id, custody::Reach reach) {
    return await<bool>([&](auto reply) { lease().renew(id, reach, reply); });
  }
  bool release(const LeaseId& id, uint64_t through) {
    return await<bool>([&](auto reply) { lease().release(id, through, reply); }).value();
  }
  /// A whole run of one collector. Gives what it was told of the others.
  custody::Reach hand_over(const std::string& collector, uint64_t through) {
    const LeaseGrant grant = take(collector);
    EXPECT_TRUE(claim({grant.number, collector}, through));
    EXPECT_TRUE(release({grant.number, collector}, through));
    return grant.others;
  }
  SimulatedDisk::Image back_up() {
    time.run_for(3s);
    return beta.disk.snapshot();
  }
  void go_back_to(const SimulatedDisk::Image& image) {
    restart(beta, image);
    connect();
  }
};

TEST_F(CollectorLeases, SecondCollectorWaitsForAsLongAsTheFirstIsHeard) {
  EXPECT_EQ(take("first").number, 1);
  for (int round = 0; round < 3; ++round) {
    time.run_for(kTerm - 1s);
    EXPECT_TRUE(must_wait("second"));
    EXPECT_TRUE(claim({1, "first"}, 0));
  }
  time.run_for(kTerm);
  const LeaseGrant grant = take("second");
  EXPECT_EQ(grant.number, 2);
  EXPECT_EQ(grant.others.through, 0);
}

TEST_F(CollectorLeases, TakeoverTellsWhatWasClaimedAndFencesTheFirstCollector) {
  take("first");
  time.run_for(2 * kTerm);
  EXPECT_TRUE(claim({1, "first"}, 2));
  time.run_for(kTerm);
  EXPECT_EQ(take("second").others.through, 2);
  EXPECT_FALSE(claim({1, "first"}, 3));
  EXPECT_FALSE(claim({2, "first"}, 3));
  EXPECT_FALSE(release({1, "first"}, 0));
}

TEST_F(CollectorLeases, SameNameResumesAtOnceBeforeTheGatewayHasCaughtUp) {
  take("first");
  restart(beta);
  EXPECT_TRUE(claim({1, "first"}, 2));
  const LeaseGrant grant = take("first");
  EXPECT_EQ(grant.number, 2);
  EXPECT_EQ(grant.others.through, 0);
  EXPECT_EQ(grant.claimed.through, 2);
  EXPECT_FALSE(claim({1, "first"}, 3));
  EXPECT_TRUE(must_wait("first", 2));
}

TEST_F(CollectorLeases, RestartPresumesThatTheHolderHadEveryBatchThatThereWasThen) {
  take("first");
  time.run_for(3s);
  const auto backup = beta.disk.snapshot();
  put_all({"e"});
  EXPECT_TRUE(claim({1, "first"}, 5));
  restart(beta, backup);
  EXPECT_TRUE(must_wait("second"));
  time.run_for(kTerm);
  EXPECT_THAT(ask("second"), IsRefused(custody::Refusal::Code::kCatchingUp));
  connect();
  put_all({"f"});
  EXPECT_EQ(take("second").others.through, 5);
}

TEST_F(CollectorLeases, ResumingOnAnOldDiskKeepsThePresumptionForTheRefill) {
  take("first");
  time.run_for(3s);
  const auto backup = beta.disk.snapshot();
  put_all({"e"});
  restart(beta, backup);
  take("first");
  connect();
  time.run_for(kTerm);
  EXPECT_EQ(take("second").others.through, 5);
}

TEST_F(CollectorLeases, ReleaseTakesBackUnusedClaimsAndOutlastsARestart) {
  take("first");
  EXPECT_TRUE(claim({1, "first"}, 4));
  EXPECT_TRUE(release({1, "first"}, 1));
  EXPECT_TRUE(release({1, "first"}, 0));
  EXPECT_FALSE(claim({1, "first"}, 2));
  for (int start = 0; start < 2; ++start) restart(beta);
  connect();
  EXPECT_EQ(take("second").others.through, 1);
}

TEST_F(CollectorLeases, CollectorThatHandedOverNothingLeavesNoDoubtForTheFirst) {
  take("first");
  EXPECT_TRUE(claim({1, "first"}, 2));
  time.run_for(kTerm);
  take("second");
  EXPECT_TRUE(release({2, "second"}, 0));
  EXPECT_EQ(take("first").others.through, 0);
  EXPECT_TRUE(release({3, "first"}, 0));
  EXPECT_EQ(take("second").others.through, 2);
  EXPECT_TRUE(release({4, "second"}, 3));
  EXPECT_EQ(take("first").others.through, 3);
}

TEST_F(CollectorLeases, HolderThatMakesNoClaimsMayHaveHadEveryBatch) {
  ASSERT_TRUE(ask("first", 0, std::nullopt));
  put_all({"e"});
  time.run_for(kTerm);
  EXPECT_EQ(take("second").others.through, 5);
}

TEST_F(CollectorLeases, WaitingCollectorShowsAnEmptyDiskThatItHasLostALease) {
  take("first");
  restart(beta, SimulatedDisk().snapshot());
  connect();
  EXPECT_FALSE(claim({1, "first"}, 1));
  EXPECT_TRUE(must_wait("second", 1));
  time.run_for(kTerm);
  const LeaseGrant grant = take("second", 1);
  EXPECT_EQ(grant.number, 2);
  EXPECT_EQ(grant.others.through, 4);
}

TEST_F(CollectorLeases, ClaimPastTheChainsEndCastsNoDoubtOnLaterBatches) {
  take("first");
  EXPECT_TRUE(claim({1, "first"}, 1000));
  put_all({"e"});
  time.run_for(kTerm);
  EXPECT_EQ(take("second").others.through, 4);
}

TEST_F(CollectorLeases, ClaimAndItsStampOutlastARestart) {
  take("first");
  EXPECT_TRUE(renew({1, "first"}, {3, 77}).value());
  EXPECT_TRUE(renew({1, "first"}, {2, 55}).value());
  restart(beta);
  EXPECT_EQ(take("first").claimed, (custody::Reach{3, 77}));
}

TEST_F(CollectorLeases, OthersStampChangesOnlyWhenAnotherMayHaveHandedOverAgain) {
  hand_over("first", 4);
  const custody::Reach heard = hand_over("second", 1);
  hand_over("third", 0);
  EXPECT_EQ(hand_over("second", 0), heard);
  hand_over("third", 4);
  const custody::Reach later = hand_over("second", 0);
  EXPECT_EQ(later.through, heard.through);
  EXPECT_NE(later.stamp, heard.stamp);
}

TEST_F(CollectorLeases, RefilledDiskTellsWhatALostLeaseMayHaveHadAfterAnyRestart) {
  EXPECT_EQ(take("first").lost_through, 0);
  restart(beta, SimulatedDisk().snapshot());
  EXPECT_THAT(ask("second"), IsRefused(custody::Refusal::Code::kCatchingUp));
  connect();
  put_all({"e"});
  restart(beta);
  connect();
  EXPECT_EQ(take("second").lost_through, 4);
}

TEST_F(CollectorLeases, SenderTellsABackupWithEveryBatchWhoHasCollectedSince) {
  hand_over("former", 1);
  const auto backup = back_up();
  const custody::Reach told = hand_over("holder", 3);
  restart(alpha);
  go_back_to(backup);
  put_all({"e"});
  EXPECT_EQ(hand_over("former", 0).through, 4);
  EXPECT_EQ(hand_over("new", 0).through, 4);
  EXPECT_EQ(hand_over("holder", 5), told);
}

TEST_F(CollectorLeases, BackupFromBetweenTwoRunsOfOneCollectorIsNoticed) {
  hand_over("holder", 1);
  const auto backup = back_up();
  hand_over("holder", 3);
  go_back_to(backup);
  EXPECT_EQ(take("new").others.through, 4);
}

TEST_F(CollectorLeases, PlainRestartsGiveTheNextCollectorNoDoubt) {
  hand_over("first", 1);
  restart(alpha);
  restart(beta);
  connect();
  const LeaseGrant grant = take("second");
  EXPECT_EQ(grant.others.through, 1);
  EXPECT_EQ(grant.lost_through, 0);
}

TEST_F(CollectorLeases, BackupsHolderClaimsNothingBeforeTheSenderIsHeard) {
  take("former");
  EXPECT_TRUE(claim({1, "former"}, 1));
  const auto backup = back_up();
  time.run_for(kTerm);
  hand_over("holder", 3);
  restart(beta, backup);
  std::optional<bool> stood;
  lease().renew({1, "former"}, {2}, [&](const auto& answer) { stood = answer.value(); });
  time.run_for(3s);
  connect();
  EXPECT_EQ(stood, false);
  EXPECT_EQ(take("former").others.through, 4);
}

TEST_F(CollectorLeases, ChangeOfCollectorWaitsForTheSenderAndTheLastCollectorDoesNot) {
  hand_over("first", 1);
  kill(alpha);
  const LeaseId second{take("second").number, "second"};
  EXPECT_THAT(renew(second, {2}), IsRefused(custody::Refusal::Code::kCatchingUp));
  EXPECT_TRUE(release(second, 0));
  EXPECT_THAT(ask("second", 0, std::nullopt), IsRefused(custody::Refusal::Code::kCatchingUp));
  EXPECT_EQ(hand_over("first", 2).through, 0);
  ASSERT_TRUE(start(alpha));
  connect();
  EXPECT_EQ(hand_over("second", 3).through, 2);
}

TEST_F(CollectorLeases, FirstCollectorGoesOnWhileTheSenderIsAwayAndIsStoredOnItsReturn) {
  const auto backup = back_up();
  kill(alpha);
  hand_over("first", 2);
  ASSERT_TRUE(start(alpha));
  connect();
  go_back_to(backup);
  EXPECT_EQ(take("second").others.through, 4);
}

class CopiedStore : public CollectorLeases {
 protected:
  CopiedStore() {
    beta.options.folder_identity = "original";
    restart(beta);
    connect();
  }
  void restore_while_the_sender_is_away(const SimulatedDisk::Image& image) {
    kill(alpha);
    beta.options.folder_identity = "copy";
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
    const auto claimed = renew({take(collector).number, collector}, {4});
    return !claimed && claimed.error().code == custody::Refusal::Code::kCatchingUp;
  }
};

TEST_F(CopiedStore, HoldsItsLastCollectorThroughARestartUntilTheSenderNamesALaterOne) {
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

TEST_F(CopiedStore, GivesItsLastCollectorNoDoubtAndHoldsItOnlyOnce) {
  hand_over("only", 1);
  restore_while_the_sender_is_away(back_up());
  let_the_sender_return();
  EXPECT_EQ(hand_over("only", 2).through, 0);
  kill(alpha);
  restart(beta);
  EXPECT_FALSE(is_held("only"));
}

TEST_F(CopiedStore, LetsTheStaffGoOnWithoutTheSender) {
  hand_over("only", 1);
  restore_while_the_sender_is_away(back_up());
  lease().waive_sender();
  hand_over("only", 2);
  restart(beta);
  EXPECT_FALSE(is_held("only"));
}

TEST_F(CopiedStore, TellsAnotherCollectorOfARunThatTheSenderMissed) {
  hand_over("first", 1);
  const auto backup = back_up();
  kill(alpha);
  hand_over("first", 3);
  restore_while_the_sender_is_away(backup);
  let_the_sender_return();
  EXPECT_EQ(take("second").others.through, 4);
}

TEST_F(CopiedStore, GivesTheHolderOfAnOpenLeaseNoDoubtForTheCollectorBeforeIt) {
  hand_over("former", 1);
  const LeaseGrant first = take("holder");
  ASSERT_TRUE(claim({first.number, "holder"}, 2));
  restore_while_the_sender_is_away(back_up());
  let_the_sender_return();
  const LeaseGrant second = take("holder");
  EXPECT_EQ(second.others.through, 1);
  EXPECT_EQ(second.others.stamp, first.others.stamp);
}

TEST_F(CopiedStore, TellsAFormerCollectorOfWhatTheHolderOfAnOpenLeaseDidWhileTheSenderWasAway) {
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

TEST_F(CopiedStore, TellsTheHolderOfAnOpenLeaseThatTheFormerCollectorCameBack) {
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

TEST_F(CopiedStore, TellsAHolderThatHadClaimedNothingOfARunThatTheSenderMissed) {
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

TEST_F(CopiedStore, TellsAFormerCollectorOfBatchesThatTheSenderGivesBack) {
  hand_over("former", 1);
  const custody::Reach told = hand_over("last", 4);
  restore_after_a_later_batch_is_handed_over_by("last");
  let_the_sender_return();
  restart(beta);
  connect();
  EXPECT_EQ(hand_over("former", 0).through, 5);
  EXPECT_EQ(hand_over("last", 5), told);
}

TEST_F(CopiedStore, EndsALeaseThatWasGrantedBeforeTheSenderGaveBatchesBack) {
  hand_over("former", 1);
  hand_over("last", 4);
  hand_over("former", 0);
  restore_after_a_later_batch_is_handed_over_by("last");
  const LeaseId early{take("former").number, "former"};
  let_the_sender_return();
  EXPECT_FALSE(claim(early, 5));
  EXPECT_EQ(take("former").others.through, 5);
}

TEST_F(CopiedStore, TellsAFormerCollectorOfALastOneThatHadTakenBackItsClaim) {
  hand_over("former", 4);
  const LeaseId last{take("last").number, "last"};
  ASSERT_TRUE(claim(last, 4));
  ASSERT_TRUE(release(last, 0));
  restore_after_a_later_batch_is_handed_over_by("last");
  let_the_sender_return();
  EXPECT_EQ(take("former").others.through, 5);
}

TEST_F(CopiedStore, TellsAFormerCollectorOfBatchesThatComeBackAfterTheStaffLetTheLastGoOn) {
  hand_over("former", 1);
  hand_over("last", 3);
  restore_after_a_later_batch_is_handed_over_by("last");
  lease().waive_sender();
  hand_over("last", 4);
  restart(beta);
  let_the_sender_return();
  EXPECT_EQ(take("former").others.through, 5);
}

TEST_F(CopiedStore, IsNotPresumedAfterAPlainRestart) {
  hand_over("first", 1);
  restart(beta);
  connect();
  const LeaseGrant grant = take("second");
  EXPECT_EQ(grant.others.through, 1);
  EXPECT_EQ(grant.lost_through, 0);
}

TEST_F(CollectorLeases, StaffCanLetOneChangeGoOnWithoutTheSender) {
  hand_over("first", 1);
  kill(alpha);
  lease().waive_sender();
  hand_over("second", 2);
  hand_over("second", 3);
  EXPECT_THAT(renew({take("third").number, "third"}, {4}), IsRefused(custody::Refusal::Code::kCatchingUp));
}

TEST_F(CollectorLeases, SenderThatLostItsDiskIsToldTheTurnAgain) {
  const auto backup = back_up();
  hand_over("holder", 2);
  restart(alpha, SimulatedDisk().snapshot());
  connect(10s);
  EXPECT_EQ(hand_over("other", 0).through, 2);
  go_back_to(backup);
  EXPECT_EQ(take("other").others.through, 4);
}

TEST_F(CollectorLeases, SurvivorOfATakeoverThatTheSenderKnewOfAlreadyLearnsTheHolder) {
  hand_over("former", 1);
  const auto survivor = back_up();
  hand_over("holder", 3);
  // As when the sender has the era from another of the session's channels.
  beta.options.era = custody::Era{2, true};
  restart(beta);
  connect();
  go_back_to(survivor);
  EXPECT_EQ(hand_over("new", 0).through, 4);
  EXPECT_EQ(hand_over("former", 0).through, 4);
}

TEST_F(CollectorLeases, DoubtCoversABatchWhoseReceiptNeverReachedTheSender) {
  const auto survivor = back_up();
  take("holder");
  EXPECT_TRUE(claim({1, "holder"}, 4));
  channel->loses_statuses = true;
  EXPECT_FALSE(put("e", 1s).value());
  EXPECT_TRUE(claim({1, "holder"}, 5));
  beta.options.era = custody::Era{2, true};
  go_back_to(survivor);
  EXPECT_EQ(take("new").others.through, 5);
}

TEST_F(CollectorLeases, NoWaiterCanRaiseTheNumbersPastThoseThatMayBeQuoted) {
  time.run_for(kTerm);
  EXPECT_LT(take("first", custody::kMostStamp).number, custody::kMostStamp / 4 * 3);
}

TEST_F(CollectorLeases, DisplacedGatewayGrantsNothing) {
  take("first");
  beta->displace();
  EXPECT_FALSE(renew({1, "first"}, {1}));
  EXPECT_FALSE(ask("first"));
}

}  // namespace
}  // namespace relaymesh::testing
