#include "custody/collector_leases.h"

namespace relaymesh::testing {
namespace {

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

TEST_F(CollectorLeases, ASenderThatIsDownIsWaitedForOnceAndNotByEachClaim) {
  const LeaseId id{take("first").number, "first"};
  kill(alpha);
  EXPECT_FALSE(renew(id, {4}));
  const Instant refused_at = time.now();
  EXPECT_FALSE(renew(id, {4}));
  EXPECT_LT(time.now() - refused_at, 100ms);
  ASSERT_TRUE(start(alpha));
  connect();
  EXPECT_TRUE(claim(id, 4));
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

TEST_F(CollectorLeases, SameNameResumesAtOnceAfterARestart) {
  take("first");
  restart(beta);
  connect();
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
  resume("first");
  connect();
  time.run_for(kTerm);
  EXPECT_EQ(take("second").others.through, 5);
}

TEST_F(CollectorLeases, ReleaseTakesBackUnusedClaimsAndOutlastsAFailover) {
  form_group();
  take("first");
  EXPECT_TRUE(claim({1, "first"}, 4));
  EXPECT_TRUE(release({1, "first"}, 1));
  EXPECT_TRUE(release({1, "first"}, 0));
  EXPECT_FALSE(claim({1, "first"}, 2));
  for (int start = 0; start < 2; ++start) fail_over();
  EXPECT_FALSE(claim({1, "first"}, 2));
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
  EXPECT_EQ(resume("first").claimed, (custody::Reach{3, 77}));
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

TEST_F(CollectorLeases, RestartsGiveAnotherCollectorADoubtAndTheLastNone) {
  hand_over("first", 1);
  restart(alpha);
  restart(beta);
  connect();
  put_all({"e"});
  EXPECT_EQ(hand_over("second", 0).through, 4);
  const custody::LeaseRequest with_position{.collector = "first", .term = kTerm, .through = 0, .stamp = 7};
  const auto grant =
      std::get<LeaseGrant>(await<Taken>([&](auto reply) { lease().take(with_position, reply); }).value());
  EXPECT_EQ(grant.others.through, 0);
  EXPECT_EQ(grant.lost_through, 0);
}

TEST_F(CollectorLeases, RestartGivesAnInboxsFirstCollectorNoDoubt) {
  restart(beta);
  connect();
  const LeaseGrant grant = take("first");
  EXPECT_EQ(grant.others.through, 0);
  EXPECT_EQ(grant.lost_through, 0);
}

TEST_F(CollectorLeases, LastCollectorsLeaseOutlastsARestartAndWaitsForTheSender) {
  const LeaseId id{take("only").number, "only"};
  ASSERT_TRUE(claim(id, 1));
  restart(beta);
  EXPECT_THAT(renew(id, {2}), IsRefused(custody::Refusal::Code::kCatchingUp));
  EXPECT_THAT(may_collect(id), IsRefused(custody::Refusal::Code::kCatchingUp));
  connect();
  EXPECT_TRUE(claim(id, 2));
  EXPECT_TRUE(may_collect(id).value());
}

TEST_F(CollectorLeases, HolderThatMakesNoClaimsIsNotRenewedAfterAStartUntilTheSenderIsHeard) {
  ASSERT_TRUE(ask("only", 0, std::nullopt));
  restart(beta);
  EXPECT_THAT(renew({1, "only"}, {}), IsRefused(custody::Refusal::Code::kCatchingUp));
  connect();
  EXPECT_TRUE(claim({1, "only"}, 0));
}

TEST_F(CollectorLeases, FailoverNeedsNoSender) {
  form_group();
  const LeaseId id{take("only").number, "only"};
  ASSERT_TRUE(claim(id, 1));
  kill(alpha);
  restart(beta);
  const Instant started = time.now();
  EXPECT_TRUE(claim(id, 2));
  EXPECT_TRUE(may_collect(id).value());
  EXPECT_LT(time.now() - started, 100ms);
}

TEST_F(CollectorLeases, ChannelThatHasEndedNeedsNoSender) {
  hand_over("only", 1);
  set_sessions({});
  kill(alpha);
  restart(beta);
  const LeaseId id{take("only").number, "only"};
  EXPECT_TRUE(claim(id, 2));
  EXPECT_TRUE(may_collect(id).value());
  EXPECT_TRUE(release(id, 0));
  EXPECT_EQ(take("other").others.through, 4);
}

TEST_F(CollectorLeases, SupersededLeaseCollectsNothingAfterARestore) {
  const LeaseId former{take("former").number, "former"};
  ASSERT_TRUE(claim(former, 1));
  const auto backup = back_up();
  time.run_for(kTerm);
  hand_over("holder", 3);
  restart(beta, backup);
  std::optional<bool> stood;
  lease().before_collection(former, [&](const auto& answer) { stood = answer.value(); });
  time.run_for(1s);
  connect();
  EXPECT_EQ(stood, false);
}

TEST_F(CollectorLeases, TakeoverTellsOfClaimsThatWereMadeBehindALeaseThatNobodyGot) {
  form_group();
  hand_over("two", 1);
  const LeaseId one{take("one").number, "one"};
  ASSERT_TRUE(claim(one, 2));
  const auto others = back_up();
  time.run_for(kTerm);
  take("two");
  const auto survivor = back_up();
  go_back_to(others);
  ASSERT_TRUE(claim(one, 3));
  beta.options.era = custody::Era{2, true};
  go_back_to(survivor);
  EXPECT_FALSE(claim({one.number + 1, "two"}, 3));
  EXPECT_EQ(hand_over("two", 0).through, 4);
  EXPECT_EQ(take("one").others.through, 1);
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

TEST_F(CollectorLeases, FirstCollectorWaitsForTheSenderOrTheStaffAndIsStoredOnItsReturn) {
  const auto backup = back_up();
  kill(alpha);
  EXPECT_THAT(ask("first", 0, 1), IsRefused(custody::Refusal::Code::kCatchingUp));
  ASSERT_TRUE(lease().waive_sender());
  hand_over("first", 2);
  ASSERT_TRUE(start(alpha));
  connect();
  go_back_to(backup);
  EXPECT_EQ(take("second").others.through, 4);
}

TEST_F(CollectorLeases, StandbyCannotUseATakeOverThatIsMeantForAnother) {
  hand_over("first", 1);
  kill(alpha);
  for (const char* name : {"meant", "standby"})
    EXPECT_THAT(ask(name, 0, 2), IsRefused(custody::Refusal::Code::kCatchingUp));
  EXPECT_THAT(lease().waive_sender(), IsRefused(custody::Refusal::Code::kInvalid));
  ASSERT_TRUE(lease().waive_sender("meant"));
  EXPECT_THAT(ask("standby", 0, 2), IsRefused(custody::Refusal::Code::kCatchingUp));
  hand_over("meant", 2);
}

TEST_F(CollectorLeases, TakeOverThatNobodyUsesLapses) {
  hand_over("first", 1);
  ASSERT_TRUE(lease().waive_sender());
  time.run_for(11min);
  kill(alpha);
  EXPECT_THAT(ask("second", 0, 2), IsRefused(custody::Refusal::Code::kCatchingUp));
}

TEST_F(CollectorLeases, ClaimThatIsStoredButNotConfirmedByTheSenderIsInDoubtAndNotRefused) {
  hand_over("first", 1);
  const LeaseId second{take("second").number, "second"};
  const uint64_t commits = beta->disk_stats().commits;
  std::optional<custody::Outcome<bool>> answer;
  lease().renew(second, {2}, [&](const auto& given) { answer = given; });
  ASSERT_TRUE(time.run_until([&] { return beta->disk_stats().commits > commits; }, 1s));
  kill(alpha);
  time.run_for(kTerm);
  ASSERT_TRUE(answer);
  EXPECT_THAT(answer.value_or(true), IsRefused(custody::Refusal::Code::kInDoubt));
}

TEST_F(CollectorLeases, StaffCanLetOneChangeGoOnWithoutTheSender) {
  hand_over("first", 1);
  kill(alpha);
  ASSERT_TRUE(lease().waive_sender());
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
