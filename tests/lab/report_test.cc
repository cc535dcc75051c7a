#include "lab/judging/report.h"

#include <gmock/gmock.h>

#include "lab/small_world.h"

namespace relaymesh::lab {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr uint64_t kBatchBytes = 20'000'000;

planner::Plan stripes_through(std::initializer_list<size_t> relays) {
  std::vector<planner::Stripe> stripes;
  for (const size_t number : relays) stripes.push_back({{kA, relay_id(number), kB}, 1});
  return planner::plan_of_stripes(relays.size() - 1, std::move(stripes));
}

/// The record of a faultless run of three batches, for each test to spoil in one way.
class ReportTest : public ::testing::Test {
 protected:
  ReportTest() {
    record.setup = {.workload_digest = workload.digest(), .surplus = {network::Surplus::kFull}};
    record.optima = {{true, 0.03, 3}};
    record.hosts = {{.window_ms = 20'000, .closed_ms = 20'000}};
    bill_each_batch({1.05, 1.05, 1.05});
    for (BatchIndex batch = 0; batch < 3; ++batch) {
      record.submissions.push_back(
          {batch, 1, true, workload.batches[batch].due_ms + 100, batch + 1U, true, Soundness::kSound});
      record.readings.push_back({0, batch + 1U, batch, true});
      record.seen.activity.push_back(
          {workload.batches[batch].due_ms - 100, workload.batches[batch].due_ms, {0}, {}, {kBatchBytes}});
    }
    record.seen.views = {{-1000, 0, protocol::SessionState::kProtected, stripes_through({1, 2, 3})}};
    wire::Plan plan{.source_symbols = 2, .vertices = {kA, relay_id(1), relay_id(2), relay_id(3), kB}};
    plan.edges = {{0, 1, 1}, {0, 2, 1}, {0, 3, 1}, {1, 4, 1}, {2, 4, 1}, {3, 4, 1}};
    record.seen.launches = {{10'000, 7, 0, plan}};
    for (uint16_t edge = 0; edge < 6; ++edge) record.seen.crossings.push_back({7, edge, 1});
  }

  /// As multiples of its optimum.
  void bill_each_batch(const std::array<double, 3>& shares) {
    std::vector<MeterReading>& readings = record.hosts[0].meter_readings;
    readings.clear();
    MeterReading reading;
    for (BatchIndex batch = 0; batch < 3; ++batch) {
      reading.at_ms = workload.batches[batch].due_ms - 100;
      readings.push_back(reading);
      reading = {reading.at_ms + 200, reading.wire_bytes + 3 * kBatchBytes,
                 reading.wire_dollars + shares[batch] * 0.0006};
      readings.push_back(reading);
    }
  }

  void double_batches(std::initializer_list<BatchIndex> batches) {
    for (const BatchIndex batch : batches)
      record.seen.activity[batch].launched_bytes = {workload.batches[batch].bytes *= 2};
  }

  void kill(size_t relay, double from_ms, double until_ms = kNever) {
    record.spells.push_back({false, static_cast<uint32_t>(relay_id(relay)), "kill", true, from_ms, until_ms});
  }
  [[nodiscard]] Report report() const { return Report::of(workload, record); }
  void expect_only(const Violations& expected) const {
    EXPECT_EQ(report().verdict.violations, expected);
    EXPECT_EQ(report().failures.empty(), expected == Violations{});
  }

  Workload workload{three_paths(), {{0, 0, kBatchBytes}, {5000, 0, kBatchBytes}, {10'000, 0, kBatchBytes}}, {}};
  Record record;
};

TEST_F(ReportTest, PassesAFaultlessRun) {
  expect_only({});
  EXPECT_TRUE(report().steady.between_faults.is_judged);
  EXPECT_THAT(report().skipped, IsEmpty());
  EXPECT_EQ(report().verdict.generations_checked, 1);
  EXPECT_DOUBLE_EQ(report().bill.optimum_dollars, 0.0018);
  EXPECT_DOUBLE_EQ(report().bill.three_copies_dollars, 0.0036);
  EXPECT_DOUBLE_EQ(report().timings.waits.larger.p99, 100);
}

TEST_F(ReportTest, ALateLastReceiptLowersOnlyTheWholeRunsGoodput) {
  record.submissions[2].receipt_ms = 20'000;
  const double batch_megabits = kBatchBytes * 8 / 1e6;
  EXPECT_DOUBLE_EQ(report().goodput_mbps, 3 * batch_megabits / 20);
  EXPECT_DOUBLE_EQ(report().goodput_during_trace_mbps, 2 * batch_megabits / 10);
}

TEST_F(ReportTest, CatchesWrongBytes) {
  record.readings[1].exact = false;
  expect_only({.wrong_bytes = 1});
}

TEST_F(ReportTest, CatchesALostBatch) {
  record.readings.pop_back();
  expect_only({.lost = 1});
}

TEST_F(ReportTest, ABatchThatItsReceiverNeverServedOrDeniedFailsTheRunAndIsNotCalledLost) {
  record.readings.pop_back();
  record.unread = {{0, 3}};
  record = decode_record(encode(record)).value();
  EXPECT_EQ(report().verdict.violations, Violations{});
  EXPECT_THAT(report().failures, ElementsAre(HasSubstr("1 could not be read in time")));
  record.readings.pop_back();
  EXPECT_EQ(report().verdict.violations.lost, 1);
}

TEST_F(ReportTest, CatchesADuplicate) {
  record.readings.push_back({0, 4, 2, true});
  expect_only({.duplicates = 1});
}

TEST_F(ReportTest, CatchesASwapThatTheReceiptsAgreeWith) {
  std::swap(record.readings[1].batch, record.readings[2].batch);
  std::swap(record.submissions[1].receipt_seq, record.submissions[2].receipt_seq);
  expect_only({.out_of_order = 2});
}

TEST_F(ReportTest, CatchesAReceiptForAnotherPlace) {
  record.submissions[2].receipt_seq = 9;
  expect_only({.out_of_order = 1});
}

TEST_F(ReportTest, FailsABatchThatIsAcceptedAndNeverAcknowledged) {
  record.submissions[2].receipt_ms = kNever;
  EXPECT_EQ(report().verdict.batches.unacknowledged, 1);
  EXPECT_THAT(report().failures, ::testing::Contains(HasSubstr("never acknowledged")));
  EXPECT_DOUBLE_EQ(report().timings.waits.longest_stall_ms, 10'000);
  EXPECT_DOUBLE_EQ(report().timings.waits.all.p99, 10'000);
  EXPECT_EQ(report().steady.between_faults.payload_bytes, 3 * kBatchBytes);
}

TEST_F(ReportTest, CatchesAReceiptThatProvesNothing) {
  record.submissions[0].soundness = Soundness::kBadSignature;
  record.submissions[1].soundness = Soundness::kUnchecked;
  expect_only({.unsound_receipts = 1});
  EXPECT_THAT(report().skipped, ElementsAre(HasSubstr("1 receipts")));
}

TEST_F(ReportTest, CatchesAPlannerThatRefusesWhatFits) {
  record.optima = {{}};
  record.refusals = {{0, 5000, 5001}};
  record.submissions = {{0, 1}};
  record.readings.clear();
  expect_only({.wrongly_refused = 1});
  EXPECT_EQ(report().verdict.batches.never_served, 1);
  EXPECT_DOUBLE_EQ(report().timings.waits.all.p99, 20'000);
  EXPECT_THAT(report().skipped, Contains(HasSubstr("promises 1 to 3")));
}

TEST_F(ReportTest, CatchesAPlannerThatAcceptsWhatDoesNotFit) {
  const network::Network& old = workload.network;
  workload.network = {old.nodes(), old.links(), {{kA, kB, 160, 1}}};
  expect_only({});
  workload.network = {old.nodes(), old.links(), {{kA, kB, 161, 1}}};
  expect_only({.sent_while_infeasible = 3});
}

TEST_F(ReportTest, SaysWhenItCannotTellWhetherARefusalWasRight) {
  // The surplus would take 150 Mbit/s of the sender's 120.
  const network::Network narrow = three_paths(120);
  workload.network = {narrow.nodes(), narrow.links(), {{kA, kB, 100, 1}}};
  record.optima = {{}};
  record.refusals = {{0, 5000, 5001}};
  expect_only({});
  EXPECT_THAT(report().skipped, ElementsAre(HasSubstr("1 refusals")));
}

TEST_F(ReportTest, ARefusalIsWrongWithinZ) {
  kill(1, 0);
  record.refusals = {{0, 5000, 5001}};
  expect_only({.wrongly_refused = 1});
  EXPECT_EQ(report().verdict.wrongly_infeasible, 1);
}

TEST_F(ReportTest, ARefusalIsRightBeyondZAndForTheGraceAfter) {
  kill(1, 0);
  kill(2, 0, 4000);
  record.refusals = {{0, 3000, 3001}, {0, 5900, 5901}};
  expect_only({});
  record.refusals.push_back({0, 6100, 6101});
  expect_only({.wrongly_refused = 1});
}

TEST_F(ReportTest, ADoubtIsWrongWithinZ) {
  kill(1, 0);
  record.refusals = {{0, 5000, 5001, true}};
  expect_only({.wrongly_refused = 1});
  EXPECT_EQ(report().verdict.wrongly_infeasible, 0);
}

TEST_F(ReportTest, AStallExplainsADoubtButNoRefusalBeforeTenSeconds) {
  kill(1, 0);
  kill(2, 8000);
  record.spells.back().name = "pause";
  record.refusals = {{0, 9000, 9001, true}, {0, 9000, 18'001}};
  expect_only({});
  record.refusals.push_back({0, 9000, 17'999});
  expect_only({.wrongly_refused = 1});
}

TEST_F(ReportTest, SendingIsWrongBeyondZOnceTheGraceIsOver) {
  kill(1, 0);
  kill(2, 8000);
  expect_only({});
  record.spells.back().from_ms = 7800;
  expect_only({.sent_while_infeasible = 1});
}

TEST_F(ReportTest, CatchesAThinSurplusUnlessThePlanHadAFault) {
  record.seen.crossings.pop_back();
  expect_only({.thin_surplus = 1});
  record.seen.launches[0].plan.recoded = true;
  expect_only({.thin_surplus = 1});
  kill(3, 9000);
  expect_only({});
}

TEST_F(ReportTest, AFaultExcusesOnlyItsOwnShareOfTheSurplus) {
  record.seen.crossings.pop_back();
  kill(1, 9000);
  expect_only({.thin_surplus = 1});
  kill(2, 9000);
  expect_only({});
  EXPECT_THAT(report().skipped, Contains(HasSubstr("more than z faults")));
}

TEST_F(ReportTest, ALaterAttackExcusesOnlyTheSymbolsThatItSeized) {
  record.seen.crossings.pop_back();
  for (const size_t relay : {1, 3})
    record.spells.push_back({false, static_cast<uint32_t>(relay_id(relay)), "lie", false, 13'000, 13'500});
  expect_only({.thin_surplus = 1});
  // Those of another generation, and some that arrived all the same.
  record.seen.seizures = {{8, 5}, {7, 3}};
  expect_only({.thin_surplus = 1});
  record.seen.seizures.push_back({7, 5});
  expect_only({});
  EXPECT_EQ(report().verdict.generations_checked, 1);
  std::erase_if(record.seen.crossings, [](const Crossing& crossing) { return crossing.edge == 4; });
  expect_only({.thin_surplus = 1});
}

TEST_F(ReportTest, AClosedLinkExcusesTheSymbolsThatItHeldOnlyIfAFaultClosedIt) {
  // Those from a to r3, and so those from there to b.
  std::erase_if(record.seen.crossings, [](const Crossing& crossing) { return crossing.edge % 3 == 2; });
  record.seen.strandings = {{14'000, 7, 2}};
  record.spells.push_back({false, static_cast<uint32_t>(relay_id(1)), "selective-drop", false, 13'000, 14'500});
  expect_only({.thin_surplus = 1});
  record.spells.push_back({false, static_cast<uint32_t>(relay_id(3)), "selective-drop", false, 13'000, 14'500});
  expect_only({});
  EXPECT_EQ(report().verdict.generations_checked, 1);
  // Before the attack, long after it, of another generation, and some that arrived all the same.
  record.seen.strandings = {{12'900, 7, 2}, {17'000, 7, 2}, {14'000, 8, 2}, {14'000, 7, 0}};
  expect_only({.thin_surplus = 1});
}

TEST_F(ReportTest, ALaterKillExcusesOnlyTheSymbolsThatWereStillWaitingAtItsRelay) {
  // Those from r3 to b.
  record.seen.crossings.pop_back();
  record.seen.crossings[2].at_ms = 10'010;
  kill(3, 15'000, 16'000);
  expect_only({.thin_surplus = 1});
  for (const Whereabouts where : {Whereabouts::kQueued, Whereabouts::kWritten, Whereabouts::kOnLink}) {
    record.seen.sightings = {{14'800, 7, 5, where}};
    expect_only({});
    EXPECT_EQ(report().verdict.generations_checked, 1);
    // The relay did not run again.
    record.seen.sightings = {{11'000, 7, 5, where}};
    expect_only({});
    record.seen.strandings = {{11'100, 7, 5}};
    expect_only({.thin_surplus = 1});
    record.seen.strandings.clear();
    // Passed on long before, of another generation, and some that arrived all the same.
    record.seen.sightings = {
        {13'800, 7, 5, where}, {13'900, 7, 5, Whereabouts::kPassed}, {14'800, 8, 5, where}, {14'800, 7, 2, where}};
    expect_only({.thin_surplus = 1});
  }
  record.seen.sightings = {{14'600, 7, 5, Whereabouts::kQueued}, {14'800, 7, 5, Whereabouts::kDropped}};
  expect_only({.thin_surplus = 1});

  record.seen.sightings.pop_back();
  record.spells.back().name = "pause";
  expect_only({.thin_surplus = 1});
  record.spells.back().name = "wipe";
  expect_only({});
  std::erase_if(record.seen.crossings, [](const Crossing& crossing) { return crossing.edge == 4; });
  expect_only({.thin_surplus = 1});
}

TEST_F(ReportTest, ALaterKillOfTheReceiverExcusesOnlyTheSymbolsThatWereStillOnTheirWayToIt) {
  // Those from r3 to b.
  record.seen.crossings.pop_back();
  record.seen.crossings[2].at_ms = 10'010;
  record.spells.push_back({false, 1, "kill", true, 20'000, 21'000});
  expect_only({.thin_surplus = 1});
  record.seen.sightings = {{14'000, 7, 5, Whereabouts::kQueued}, {15'000, 7, 5, Whereabouts::kDropped}};
  expect_only({.thin_surplus = 1});
  // A starved relay notes its loss late.
  record.seen.sightings = {{20'500, 7, 5, Whereabouts::kQueued}, {26'000, 7, 5, Whereabouts::kDropped}};
  expect_only({});
  record.seen.sightings = {{19'900, 7, 5, Whereabouts::kQueued}};
  record.seen.strandings = {{20'700, 7, 5}};
  expect_only({});
  record.spells.back().name = "pause";
  expect_only({.thin_surplus = 1});
}

TEST_F(ReportTest, SymbolsThatWereDroppedForWantOfADeadRelayHaveMetItsFault) {
  std::erase_if(record.seen.crossings, [](const Crossing& crossing) { return crossing.edge % 3 == 2; });
  record.seen.sightings = {{14'000, 7, 2, Whereabouts::kDropped}};
  kill(1, 13'000, 16'000);
  expect_only({.thin_surplus = 1});
  kill(3, 13'000, 16'000);
  expect_only({});
  record.seen.sightings[0].at_ms = 18'100;
  expect_only({.thin_surplus = 1});
}

TEST_F(ReportTest, SymbolsThatWaitedThroughAnAttackHaveMetItOnlyIfTheyLeftJustAfter) {
  record.seen.crossings.pop_back();
  for (const Whereabouts where : {Whereabouts::kPassed, Whereabouts::kDropped}) {
    record.seen.sightings = {{15'200, 7, 5, where}};
    record.spells = {{false, static_cast<uint32_t>(relay_id(1)), "forge", false, 14'000, 15'000}};
    expect_only({.thin_surplus = 1});
    record.spells[0].place = static_cast<uint32_t>(relay_id(3));
    expect_only({});
    for (const double at_ms : {13'900, 17'100}) {
      record.seen.sightings[0].at_ms = at_ms;
      expect_only({.thin_surplus = 1});
    }
  }
}

TEST_F(ReportTest, ARouteThatASessionWritesOffIsExcusedOnlyByAFaultOnIt) {
  record.seen.views[0].state = protocol::SessionState::kDegraded;
  std::erase_if(record.seen.crossings, [](const Crossing& crossing) { return crossing.edge % 3 == 2; });
  record.seen.sightings = {{10'250, 7, 2, Whereabouts::kDropped}};
  expect_only({.thin_surplus = 1});
  record.spells = {{false, static_cast<uint32_t>(relay_id(1)), "delay", false, 5000}};
  expect_only({.thin_surplus = 1});
  record.spells[0].place = static_cast<uint32_t>(relay_id(3));
  expect_only({});
}

TEST_F(ReportTest, CatchesABatchThatWentAsAProbeWould) {
  record.seen.activity.erase(record.seen.activity.begin() + 1);
  expect_only({.thin_surplus = 1});
}

TEST_F(ReportTest, AThinSurplusNamesItsCutAndTheLinksThatFellShort) {
  std::erase_if(record.seen.crossings, [](const Crossing& crossing) { return crossing.edge % 3 == 2; });
  EXPECT_THAT(report().verdict.examples,
              ElementsAre("a to b: a striped generation at 10000 ms had 1 of 2 symbols without [r1]. "
                          "Short links: a>r3 0 of 1, r3>b 0 of 1. "
                          "Those for a>r3 were ready at 10000 ms, and were not seen again"));
  record.seen.launches[0].plan.source_symbols = 3;
  record.seen.crossings.insert(record.seen.crossings.end(), {{7, 2, 1}, {7, 5, 1}});
  EXPECT_THAT(report().verdict.examples, ElementsAre(HasSubstr("Every link carried what was planned")));
}

TEST_F(ReportTest, AnEndedFaultExcusesAThinSurplusOnlyIfItCouldCloseALinkOfThatPlan) {
  record.seen.crossings.pop_back();
  kill(3, 2000, 7000);
  record.spells.back().name = "cut";
  expect_only({.thin_surplus = 1});
  record.spells.back().total = false;
  expect_only({});
  record.seen.launches[0].plan_since_ms = 9500;
  expect_only({.thin_surplus = 1});
}

TEST_F(ReportTest, JudgesTheBillBetweenFaults) {
  const auto fails = [&] { return ::testing::Value(report().failures, ElementsAre(HasSubstr("promise 5"))); };
  bill_each_batch({1.16, 1.16, 1.16});
  EXPECT_TRUE(fails());
  record.spells = {{false, static_cast<uint32_t>(coordinator_slot(workload.network)), "pause", true, 0}};
  EXPECT_TRUE(fails());

  double_batches({0, 2});
  kill(1, 4000, 4010);
  bill_each_batch({2.2, 5, 2.2});
  EXPECT_THAT(report().failures, IsEmpty());
  EXPECT_THAT(report().skipped, ElementsAre(HasSubstr("promise 5 for 20.0 MB")));
  bill_each_batch({2.2, 1, 2.5});
  EXPECT_TRUE(fails());
  kill(1, 0);
  EXPECT_THAT(report().failures, IsEmpty());
  EXPECT_THAT(report().skipped, ElementsAre(HasSubstr("promise 5, since only 40.0 MB")));
}

TEST_F(ReportTest, ABatchThatLeftDuringAFaultDoesNotLowerTheBillOfTheCalmThatItsWaitTouches) {
  double_batches({0, 1, 2});
  kill(1, 4000, 4010);
  bill_each_batch({2.4, 2.4, 2.4});
  record.submissions[1].receipt_ms = 10'050;
  EXPECT_THAT(report().failures, ElementsAre(HasSubstr("1.200 in dollars")));
}

TEST_F(ReportTest, JudgesTheBillUnderALastingFaultAgainstTheRelaysThatStillWork) {
  // Two full copies cost four thirds of three stripes.
  kill(1, -6000);
  bill_each_batch({1.52, 1.52, 1.52});
  EXPECT_THAT(report().failures, IsEmpty());
  EXPECT_THAT(report().skipped, IsEmpty());
  bill_each_batch({1.56, 1.56, 1.56});
  EXPECT_THAT(
      report().failures,
      ElementsAre("promise 5 broke under lasting faults: 0.750 times the optimum in IP bytes, 1.170 in dollars"));
  bill_each_batch({1, 1, 1});
  for (MeterReading& reading : record.hosts[0].meter_readings) reading.wire_bytes *= 2;
  EXPECT_THAT(report().failures, ElementsAre(HasSubstr("1.500 times the optimum in IP bytes")));
}

TEST_F(ReportTest, ASessionThatCannotDoWithoutTheFailedRelaysKeepsItsOptimum) {
  for (const size_t relay : {1, 2})
    record.spells.push_back({false, static_cast<uint32_t>(relay_id(relay)), "lie", false, -6000});
  EXPECT_NEAR(report().steady.under_lasting_faults.dollars_of_optimum(), 1.05, 1e-9);
}

TEST_F(ReportTest, UnderChurnEachMomentsOptimumIsWeightedByItsTraffic) {
  double_batches({1});
  kill(1, 4000, 6000);
  bill_each_batch({1.3, 1.3 * 2 * 4 / 3, 1.3});
  EXPECT_THAT(report().failures, IsEmpty());
  EXPECT_NEAR(report().steady.whole_run.value_or(Spending()).dollars_of_optimum(), 1.3, 1e-6);
}

TEST_F(ReportTest, TimesTheBatchesOutsideARushApart) {
  EXPECT_THAT(report().timings.rush_seconds, IsEmpty());
  std::vector<Batch> batches;
  record.submissions.clear();
  for (const uint64_t bytes : {10, 30, 10, 30, 30, 30, 10, 10, 10}) {
    const double due_ms = 1000.0 * static_cast<double>(batches.size());
    record.submissions.push_back(
        {static_cast<BatchIndex>(batches.size()), 1, true, due_ms + (due_ms == 5000 ? 900 : 100)});
    batches.push_back({due_ms, 0, bytes});
  }
  const Timings timings = measure_timings({three_paths(), batches, {}}, record);
  EXPECT_THAT(timings.rush_seconds, ElementsAre(3, 4, 5));
  EXPECT_DOUBLE_EQ(timings.waits_in_rush.all.p99, 900);
  EXPECT_DOUBLE_EQ(timings.waits_outside_rush.all.p99, 100);
}

TEST_F(ReportTest, JudgesStandbyAgainstOnePath) {
  record.setup.surplus = {network::Surplus::kStandby};
  EXPECT_DOUBLE_EQ(report().bill.optimum_dollars, 0.0012);
  EXPECT_DOUBLE_EQ(report().bill.optimum_bytes, 120e6);
}

TEST_F(ReportTest, CountsOnlyRelaysNamedBeforeAnyFaultOfTheirs) {
  kill(1, 1000, 2000);
  kill(2, 9000);
  record.seen.accusations = {{3000, relay_id(1)}, {3000, relay_id(2)}, {4000, relay_id(2)}, {4000, relay_id(3)}};
  EXPECT_EQ(report().verdict.honest_relays_named, 2);
  expect_only({.wrongly_named = 2});
}

TEST_F(ReportTest, AFrameAgainstAPolicyFailsTheRun) {
  record.seen.trespasses = {{0, relay_id(3), "a message"}};
  expect_only({.against_policy = 1});
}

TEST_F(ReportTest, LinkStateAgainstAPolicyFailsTheRunUnlessABadRelayMadeIt) {
  record.spells = {{false, static_cast<uint32_t>(index(relay_id(1))), "rumour", false, 0, 2000}};
  kill(2, 3000, 4000);
  record.seen.trespasses = {{0, relay_id(3), "link state", relay_id(1)}, {0, relay_id(3), "link state", relay_id(2)}};
  record = decode_record(encode(record)).value();
  expect_only({.against_policy = 1});
}

TEST_F(ReportTest, ExcusesANameThatMoreThanZBadLinksExplain) {
  record.seen.accusations = {{3000, relay_id(1)}};
  record.spells = {{true, 0, "cut", true, 0, 2000}};
  expect_only({.wrongly_named = 1});
  record.spells.push_back({true, 1, "cut", true, 0, 2000});
  expect_only({});
  EXPECT_THAT(report().skipped, Contains(HasSubstr("1 honest relays")));
}

TEST_F(ReportTest, ABadBanksOwnSessionsAreNotJudged) {
  record.submissions[2].receipt_ms = kNever;
  record.spells = {{false, static_cast<uint32_t>(index(kB)), "flip", false, 0}};
  EXPECT_THAT(report().failures, ElementsAre(HasSubstr("never acknowledged")));
  record.spells.back().name = "forge-history";
  expect_only({});
  EXPECT_THAT(report().skipped, Contains(HasSubstr("1 violations in sessions from or to a bad bank")));
}

TEST_F(ReportTest, RetriesWithABadBankAreCountedApart) {
  record.submissions[0].attempts = 2;
  EXPECT_EQ(report().verdict.batches.retried, 1);
  record.spells = {{false, static_cast<uint32_t>(index(kB)), "forge-history", false, 50}};
  EXPECT_EQ(report().verdict.batches.retried, 0);
  EXPECT_EQ(report().verdict.batches.retried_with_bad_banks, 1);
}

TEST_F(ReportTest, AMembersFaultIsTimedAndExcusesTheHandOverAfterIt) {
  record.spells = {{false, static_cast<uint32_t>(index(kB)), "cut", true, 4500, 7000, 2}};
  record.submissions[1].receipt_ms = 6200;
  EXPECT_DOUBLE_EQ(report().timings.resuming["cut"].max, 1200);
  record.seen.crossings.clear();
  expect_only({});
  record.spells.back().member = 0;
  expect_only({.thin_surplus = 1});
}

TEST_F(ReportTest, CountsAShortFaultThatWasNeverRoutedAround) {
  kill(3, 4900, 5700);
  EXPECT_EQ(report().timings.responses["kill"].ended_first, 1);
  EXPECT_DOUBLE_EQ(report().timings.leaving_dead.max, 700);
  record.spells.back().name = "pause";
  EXPECT_DOUBLE_EQ(report().timings.leaving_silent.max, 700);
}

TEST_F(ReportTest, TimesAReroutingFromTheFirstPendingBatch) {
  kill(3, 4000);
  record.seen.views.push_back({5040, 0, protocol::SessionState::kProtected, stripes_through({1, 2})});
  EXPECT_DOUBLE_EQ(report().timings.responses["kill"].rerouted.max, 40);
}

TEST_F(ReportTest, LeavesBatchesBeyondZOutOfTheirOwnFigures) {
  kill(1, 4000, 6000);
  kill(2, 4000, 6000);
  EXPECT_EQ(report().timings.waits.all.count, 3);
  EXPECT_EQ(report().timings.waits_within_z.all.count, 2);
}

TEST_F(ReportTest, ASessionWithNoPlanIsBeyondZOnlyIfTheFaultsExplainIt) {
  record.seen.views.push_back({4500, 0, protocol::SessionState::kInfeasible, {}});
  kill(1, 4000, 6000);
  EXPECT_EQ(report().timings.waits_within_z.all.count, 3);
  kill(2, 4000, 6000);
  EXPECT_EQ(report().timings.waits_within_z.all.count, 2);
}

TEST_F(ReportTest, AStallIsTheLongestTimeWithoutProgressWhileABatchIsPending) {
  record.submissions[1].receipt_ms = 9000;
  for (const double at_ms : {4000, 5500, 6000, 7700, 8000})
    record.seen.activity.push_back({at_ms - 100, at_ms, {}, {0}});
  EXPECT_DOUBLE_EQ(report().timings.waits.longest_stall_ms, 1700);
}

TEST_F(ReportTest, SaysWhatHeldTheWorstStallAndTheSlowestBatch) {
  record.submissions[1].receipt_ms = 9000;
  record.seen.activity.push_back({5900, 6000, {}, {0}});
  record.seen.holds = {{100, 0, "peer"}, {4000, 0, "pace"}, {6500, 0, "window"}, {9500, 0, "cut"}};
  kill(2, 5500, 5600);
  EXPECT_THAT(summarise(report()),
              HasSubstr("a>b for 3000 ms from 6000; held by window 2500, pace 500; 1 faults: kill r2 at 5500"));
  EXPECT_THAT(summarise(report()),
              HasSubstr("a>b for 4000 ms from 5000, 20000000 bytes in 1 attempts; held by window 2500, pace 1500"));
}

TEST_F(ReportTest, TimesTheLastStripeAndNamesWhereItWaited) {
  for (Crossing& crossing : record.seen.crossings) crossing.at_ms = crossing.edge < 3 ? 10'010 : 10'020;
  record.seen.sightings = {{13'010, 7, 5, Whereabouts::kWritten}};
  record.seen.crossings[5].at_ms = 13'500;
  EXPECT_DOUBLE_EQ(report().timings.last_stripe_without_faults.max, 3500);
  EXPECT_THAT(summarise(report()), HasSubstr("3000 ms in the queue for r3>b and 490 ms on that link"));
  kill(3, 12'000, 12'001);
  EXPECT_DOUBLE_EQ(report().timings.last_stripe.max, 3500);
  EXPECT_EQ(report().timings.last_stripe_without_faults.count, 0);
}

TEST_F(ReportTest, SaysWhereAndWhyAThinGenerationLostItsSymbols) {
  record.seen.crossings.pop_back();
  record.seen.crossings[2].at_ms = 10'010;
  record.seen.sightings = {{10'260, 7, 5, Whereabouts::kQueued}, {10'510, 7, 5, Whereabouts::kDropped}};
  record.seen.drops = {{8000, 9000, relay_id(3), "late", 1},
                       {10'000, 11'000, relay_id(3), "shed", 1},
                       {10'000, 11'000, kB, "over_budget", 1}};
  record = decode_record(encode(record)).value();
  EXPECT_THAT(report().verdict.examples,
              ElementsAre(HasSubstr("Those for r3>b were ready at 10010 ms, and were gone by 10510 ms, unsent, while "
                                    "r3 dropped frames as shed")));
  record.seen.sightings.back().where = Whereabouts::kWritten;
  EXPECT_THAT(report().verdict.examples,
              ElementsAre(HasSubstr("on the link at 10510 ms, while b dropped frames as over_budget")));
}

/// It is large enough that a check which went through all the faults for each batch would be felt.
TEST(Report, JudgesADayOfChurn) {
  constexpr uint32_t kRounds = 10'000;
  constexpr uint32_t kBatchesInRound = 10;
  constexpr double kRoundMs = 10'000;
  std::vector<Batch> batches;
  Record record{.setup = {.surplus = {network::Surplus::kFull}}, .optima = {{true, 0.03, 3}}};
  record.hosts = {{.closed_ms = kRounds * kRoundMs}};
  record.seen.views = {{-1000, 0, protocol::SessionState::kProtected, stripes_through({1, 2, 3})}};
  for (BatchIndex batch = 0; batch < kRounds * kBatchesInRound; ++batch) {
    const double due_ms = batch * kRoundMs / kBatchesInRound;
    batches.push_back({due_ms, 0, 1000});
    record.submissions.push_back({batch, 1, true, due_ms + 100, batch + 1U, true});
    record.readings.push_back({0, batch + 1U, batch, true});
    record.refusals.push_back({0, due_ms, due_ms + 1});
    record.seen.activity.push_back({due_ms, due_ms + 100, {0}, {0}});
  }
  // In each round r1 is down from 0.5 to 6.5 s, and r2 from 1.5 to 5.5 s. One spell lasts the whole day.
  record.spells.push_back({false, static_cast<uint32_t>(coordinator_slot(three_paths())), "kill", true, 0});
  for (uint32_t round = 0; round < kRounds; ++round) {
    for (const size_t relay : {1, 2}) {
      const double from_ms = round * kRoundMs + static_cast<double>(relay) * 1000 - 500;
      const double until_ms = round * kRoundMs + 7500 - static_cast<double>(relay) * 1000;
      record.spells.push_back({false, static_cast<uint32_t>(relay_id(relay)), "kill", true, from_ms, until_ms});
      record.seen.accusations.push_back({from_ms + 300, relay_id(relay)});
    }
  }

  Report report = Report::of({three_paths(), std::move(batches), {}}, record);
  // Refusals are right from 2 to 7 s, sending is wrong at 4 and 5 s, and batches are beyond z from 2 to 5 s.
  EXPECT_EQ(report.verdict.violations,
            (Violations{.wrongly_refused = 4 * kRounds, .sent_while_infeasible = 2 * kRounds}));
  EXPECT_EQ(report.timings.waits_within_z.all.count, 6 * kRounds);
  EXPECT_EQ(report.timings.responses["kill"].never_rerouted, 2 * kRounds);
  EXPECT_DOUBLE_EQ(report.timings.responses["kill"].named.max, 300);
  EXPECT_EQ(report.verdict.honest_relays_named, 0);
}

TEST_F(ReportTest, DividesTheWaitsBesideTheLeastThatTheMapAllows) {
  record.submissions[1].receipt_ms = 7000;
  record.seen.holds = {{0, 0, "in_flight"}, {5500, 0, "window"}, {7000, 0, "in_flight"}};
  kill(1, 5200, 5300);
  const TimeSpent spent = report().time_spent;
  const double least_ms = kBatchBytes * 8 / 240e3 + 40;
  EXPECT_DOUBLE_EQ(spent.least.p50, least_ms);
  EXPECT_DOUBLE_EQ(spent.least_last_receipt_ms, 10'000 + least_ms);
  EXPECT_DOUBLE_EQ(spent.receipted.last_ms, 10'100);
  EXPECT_DOUBLE_EQ(spent.all.held_by.at("window"), 1500.0 / 2200);
  EXPECT_DOUBLE_EQ(spent.slowest.mean_ms, 2000);
  EXPECT_DOUBLE_EQ(spent.slowest.held_by.at("in_flight"), 0.25);
  EXPECT_THAT(spent.slowest.by_faults, ElementsAre(0, 1, 0));
}

TEST_F(ReportTest, SumsEachRolesLoadAndNamesItsBusiestThread) {
  record.hosts[0].load.nodes = {
      {kA, 0.5, 0.25, 0.125, 1, 0.5, 0.25}, {kB, 1, 0.25, 0, 0, 0.75, 0}, {relay_id(2), 0.125, 0, 0, 0, 0.125}};
  record = decode_record(encode(record)).value();
  const TimeSpent spent = report().time_spent;
  EXPECT_DOUBLE_EQ(spent.gateways.sum.computing, 1.5);
  EXPECT_EQ(spent.gateways.busiest, "b");
  EXPECT_DOUBLE_EQ(spent.gateways.sum.busiest_queued, 0);
  EXPECT_EQ(spent.relays.busiest, "r2");
}

TEST_F(ReportTest, AHostsRecordSurvivesItsFileAndMergesOnce) {
  record.setup.hosts = 2;
  Record receiver{.setup = record.setup, .optima = record.optima, .hosts = {{.host = 1}}};
  receiver.readings = std::exchange(record.readings, {});
  const Result<Record> sender = decode_record(encode(record));
  ASSERT_TRUE(sender);
  EXPECT_TRUE(check_belongs(*sender, workload));
  EXPECT_FALSE(merge({*sender}));
  EXPECT_FALSE(merge({*sender, *sender}));
  record = merge({receiver, *sender}).value();
  expect_only({});
  EXPECT_EQ(report().verdict.generations_checked, 1);
}

TEST_F(ReportTest, RefusesADamagedRecord) {
  EXPECT_FALSE(decode_record(encode(record).substr(0, 200)));
  EXPECT_TRUE(decode_observations(R"({"lab_record":2,"body":[[],[],[],[],[],[],[],[],[]]})")) << "as 0.3.0 wrote it";
  const std::string whole = encode(record);
  ASSERT_THAT(whole, ::testing::EndsWith(",[]]}"));
  EXPECT_TRUE(decode_record(whole.substr(0, whole.size() - 5) + "]}")) << "as 0.3.1 wrote it";
  record.readings[0].batch = 3;
  EXPECT_FALSE(check_belongs(record, workload));
}

}  // namespace
}  // namespace relaymesh::lab
