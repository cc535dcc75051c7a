#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "coordinator/causes.h"
#include "coordinator/views.h"
#include "support/enrolled_network.h"

namespace relaymesh::coordinator {
namespace {

using protocol::LinkFault;
using protocol::SessionState;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

struct OverviewTest : ::testing::Test, testing::EnrolledNetwork {
  /// As it would come over the network.
  void report(NodeId node, node::NodeStatus status) {
    status.uptime = now - (node == kEast ? east_started : Instant(1h));
    board.take(node, current.network.is_relay(node), node::decode_status(encode(status), current.network).value(), now,
               [&](NodeId to) { return prices_of(current, &tier, node, to); });
  }
  /// Both banks report every two seconds, while the session delivers at this pace.
  void run(Duration time, uint64_t bytes_per_second = 0) {
    for (const Instant end = now + time; now < end;) {
      now += 2s;
      session.delivered_bytes += 2 * bytes_per_second;
      session.dollars += 2 * static_cast<double>(bytes_per_second) / 1e9 * 0.04;
      session.oldest_pending = session.backlog.pending_batches > 0 ? session.oldest_pending + 2s : 0s;
      report(kWest, {.links = links, .inboxes = {inbox}, .health = health});
      report(kEast, {.links = links, .sessions = {session}, .health = health});
    }
  }
  [[nodiscard]] Overview look(std::optional<Duration> to_deadline = {}) const {
    return survey(current, &tier, board, now, to_deadline);
  }
  [[nodiscard]] Cause cause() const {
    const Overview overview = look();
    return explain(overview, overview.sessions.at(0));
  }
  [[nodiscard]] std::string page() const {
    const Overview overview = look();
    return session_json(overview, overview.sessions.at(0));
  }

  /// These members of east report for 12 s. Only `owner` has the session.
  void run_members(std::initializer_list<uint32_t> reporting, const std::vector<uint32_t>& answering, uint32_t owner) {
    for (const Instant end = now + 12s; now < end;) {
      now += 2s;
      report(kWest, {});
      for (const uint32_t member : reporting) {
        report(kEast, {.group = {member, {1, 2, 3}, 0, 0, answering, static_cast<uint32_t>(answering.size())},
                       .sessions = member == owner ? std::vector{session} : std::vector<node::SessionStatus>()});
      }
    }
  }
  /// Joins east, oak, elm, fir and west in a line, of which all report that it works.
  void make_a_line() {
    std::vector<network::Link> joined;
    for (size_t place = 1; place < kLine.size(); ++place)
      joined.insert(joined.end(), {{kLine[place - 1], kLine[place]}, {kLine[place], kLine[place - 1]}});
    current.network = network::Network(current.network.nodes(), joined, current.network.sessions());
    now += 10s;
    for (size_t place = 0; place < kLine.size(); ++place) report_in_line(place, true, true);
  }
  void report_in_line(size_t place, bool reaches_last, bool reaches_next) {
    node::NodeStatus status;
    if (place > 0) status.links.push_back({kLine[place - 1], reaches_last});
    if (place + 1 < kLine.size()) status.links.push_back({kLine[place + 1], reaches_next});
    report(kLine[place], status);
  }
  [[nodiscard]] std::vector<NodeState> relay_states() const {
    const MeshHealth seen = look().health;
    return {seen.state(kOak), seen.state(kElm), seen.state(kFir)};
  }

  static constexpr std::array kLine{kEast, kOak, kElm, kFir, kWest};
  const planner::Plan three_stripes =
      planner::plan_of_stripes(2, {{{kEast, kOak, kWest}, 1}, {{kEast, kElm, kWest}, 1}, {{kEast, kFir, kWest}, 1}});
  network::Map current = map(1);
  Tier tier{{{.verdicts = {{planner::Advice{kEast, kWest, 8, 0.03, 3, {planner::Plan()}}}}}, {0.06}},
            true,
            {{kEast, {}}, {kWest, {}}}};
  Instant now{1h};
  Instant east_started = now;
  StatusBoard board{now};
  node::SessionStatus session{.backlog = {.to = kWest}};
  node::InboxStatus inbox{kEast};
  std::vector<node::LinkStatus> links;
  protocol::HealthReport health;
};

TEST_F(OverviewTest, SilenceIsNeverGoodNews) {
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  run(2s);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
  now += StatusBoard::kSilentAfter;
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  EXPECT_EQ(look().sessions[0].condition, SessionCondition::kUnknown);
}

TEST_F(OverviewTest, ComparesTheBacklogsPaceWithTheDeadline) {
  run(2s);
  session.backlog = {kWest, 10, 720'000'000};
  run(60s, 2'000'000);
  EXPECT_NEAR(look().seconds_to_drain, 300, 1);
  EXPECT_EQ(look(310s).outlook, Outlook::kOnCourse);
  EXPECT_EQ(look(290s).outlook, Outlook::kLate);
}

TEST_F(OverviewTest, OnlyAMeasuredPaceMakesTheCloseLate) {
  run(2s);
  session.backlog = {kWest, 1, 150'000'000};
  run(2s, 1'000'000);
  EXPECT_EQ(look(60s).outlook, Outlook::kUnknown);
  run(2s, 1'000'000);
  EXPECT_EQ(look(60s).outlook, Outlook::kLate);
}

TEST_F(OverviewTest, ReportsThatArriveInABunchDoNotRaiseTheRate) {
  session.backlog = {kWest, 1, 900'000'000};
  run(20s, 1'000'000);
  const Duration uptime = now - east_started;
  now += 16s;
  for (const auto& [later, bytes] : {std::pair(2s, 2'000'000), std::pair(16s, 14'000'000)}) {
    session.delivered_bytes += bytes;
    board.take(kEast, false, {.uptime = uptime + later, .sessions = {session}}, now, [](NodeId) { return Prices(); });
  }
  EXPECT_NEAR(look().bytes_per_second, 1'000'000, 100'000);
}

TEST_F(OverviewTest, APaceUnderTheReservedRateIsBelieved) {
  run(2s);
  session.backlog = {kWest, 1, 10'400'000};
  run(4s, 100'000);
  EXPECT_NEAR(look().seconds_to_drain, 100, 1);
}

TEST_F(OverviewTest, ALargeBatchCountsOnceAsItCrossesAndNotAgainAtItsReceipt) {
  run(2s);
  session.backlog = {kWest, 2, 120'000'000};
  run(38s, 1'500'000);
  session.backlog = {kWest, 1, 60'000'000, 60'000'000};
  run(2s, 1'500'000);
  EXPECT_NEAR(look().bytes_per_second, 1'500'000, 1'000);
}

TEST_F(OverviewTest, ABacklogThatCannotMoveBlocksTheClose) {
  session.state = SessionState::kPeerDown;
  run(20s);
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  session.backlog = {kWest, 1, 100};
  run(2s);
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  run(10s);
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
  session.state = SessionState::kDegraded;
  run(2s, 10);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
  run(10s);
  EXPECT_EQ(look().sessions[0].condition, SessionCondition::kStalled);
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
}

TEST_F(OverviewTest, AFullInboxBlocksHoweverMuchIsSubmitted) {
  run(2s);
  inbox.full = true;
  for (uint64_t batches = 1; batches < 8; ++batches) {
    session.backlog = {kWest, batches, 1000 * batches};
    run(2s, 500);
  }
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
  EXPECT_EQ(cause().code, "inbox_full");
}

TEST_F(OverviewTest, AFullSpoolBlocksThoughNothingIsPending) {
  run(20s, 1000);
  session.spool_is_full = true;
  run(2s);
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
  EXPECT_EQ(cause().code, "spool_full");
  session.spool_is_full = false;
  run(2s);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, ADeadlineStaysMissedUntilItsBacklogClears) {
  run(2s);
  session.backlog = {kWest, 1, 1'000'000};
  run(20s, 100);
  EXPECT_EQ(look(24h - 10s).outlook, Outlook::kMissed);
  session.oldest_pending = 0s;  // The gateway restarts.
  run(2s, 100);
  EXPECT_EQ(look(24h - 12s).outlook, Outlook::kMissed);
  session.backlog = {kWest, 1, 100, 1'000'000};
  session.backlog.receipted_seq = 1;
  run(2s, 100);
  EXPECT_EQ(look(24h - 14s).outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, ADeadlineStaysMissedOnceARestartedGatewayHasOnlySomeOfItsReceipts) {
  run(2s);
  session.backlog = {.to = kWest, .pending_batches = 3, .pending_bytes = 300};
  run(20s, 100);
  session.oldest_pending = 0s;
  session.backlog = {.to = kWest, .pending_batches = 2, .pending_bytes = 200, .receipted_seq = 2};
  run(2s, 100);
  EXPECT_EQ(look(24h - 12s).outlook, Outlook::kMissed);
  session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 100, .receipted_seq = 3};
  run(2s, 100);
  EXPECT_EQ(look(24h - 14s).outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, NoOtherChannelsReceiptsClearAMissedDeadline) {
  run(2s);
  session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 100};
  session.pending = {{"bulk", 0, 1}};
  run(20s, 100);
  session.oldest_pending = 0s;
  session.backlog = {.to = kWest, .pending_batches = 2, .pending_bytes = 200, .receipted_seq = 9};
  session.pending = {{"", 9, 1}, {"bulk", 0, 1}};
  run(2s, 100);
  EXPECT_EQ(look(24h - 12s).outlook, Outlook::kMissed);
}

TEST_F(OverviewTest, ARestartOfGatewayAndCoordinatorDoesNotClearAMissedDeadline) {
  run(2s);
  session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 10'000};
  run(20s, 100);
  ASSERT_EQ(look(24h - 10s).outlook, Outlook::kMissed);
  session.oldest_pending = 0s;
  // The second run ends before the gateway is back.
  for (int runs = 0; runs < 2; ++runs) board = StatusBoard(now, board.ages(now - 10s));
  run(4s, 100);
  EXPECT_EQ(look(24h - 14s).outlook, Outlook::kMissed);
  session.backlog.receipted_seq = 1;
  run(2s, 100);
  EXPECT_EQ(look(24h - 16s).outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, TheUpgradeOfAGatewayThatNamedNoChannelsDoesNotClearAMissedDeadline) {
  run(2s);
  session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 100, .receipted_seq = 7};
  run(20s, 100);
  session.oldest_pending = 0s;
  session.pending = {{"bulk", 4, 1}};
  run(2s, 100);
  EXPECT_EQ(look(24h - 12s).outlook, Outlook::kMissed);
  session.backlog.receipted_seq = 8;
  session.pending = {{"", 3, 1}};
  run(2s, 100);
  EXPECT_EQ(look(24h - 14s).outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, ANewOwnerThatNamesNoChannelsDoesNotClearAMissedDeadline) {
  run(2s);
  session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 100};
  session.pending = {{"", 0, 1}};
  run(20s, 100);
  session.oldest_pending = 0s;
  session.pending.clear();
  run(2s, 100);
  EXPECT_EQ(look(24h - 12s).outlook, Outlook::kMissed);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, ABacklogThatARestartedGatewayCannotDateIsNotKnownToBeInTime) {
  run(2s);
  session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 10'000};
  east_started = now += 20s;
  run(4s, 100);
  EXPECT_EQ(look(24h - 14s).outlook, Outlook::kUnknown);
  EXPECT_THAT(overview_json(look(24h - 14s), {}), HasSubstr(R"("undated":[{"from":"east","to":"west")"));
  EXPECT_EQ(look(24h - 25s).outlook, Outlook::kOnCourse) << "it had no backlog when that deadline passed";
  east_started = now += 1s;
  session.oldest_pending = 0s;
  run(4s, 100);
  EXPECT_EQ(look(24h - 19s).outlook, Outlook::kUnknown) << "a second restart tells nothing more";
  session.backlog.receipted_seq = 1;
  run(2s, 100);
  EXPECT_EQ(look(24h - 21s).outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, ACoordinatorWithAnEmptyDiskDatesOnlyWhatTheGatewaySawArrive) {
  for (const bool was_inherited : {true, false}) {
    east_started = now += 1h;
    now += 60s;
    board = StatusBoard(now);
    session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 10'000};
    session.oldest_pending = was_inherited ? 60s : 30s;
    run(4s, 100);
    EXPECT_EQ(look(12h).outlook, was_inherited ? Outlook::kUnknown : Outlook::kOnCourse);
    EXPECT_EQ(look().outlook, Outlook::kOnCourse) << "there is no deadline to miss";
  }
}

TEST_F(OverviewTest, ABacklogThatANewOwnerCannotDateIsNotKnownToBeInTime) {
  run_members({1, 2, 3}, {1, 2, 3}, 1);
  session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 100};
  session.pending = {{"cards", 0, 1}};
  now += 4s;
  session.delivered_bytes = 10;
  report(kWest, {});
  report(kEast, {.group = {2, {1, 2, 3}}, .sessions = {session}});
  EXPECT_EQ(look(24h - 2s).outlook, Outlook::kUnknown);
  EXPECT_EQ(look(24h - 5s).outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, OnlyABacklogThatMovesGetsATime) {
  const auto expect_no_time = [&] {
    EXPECT_EQ(look().seconds_to_drain, 0);
    EXPECT_EQ(look(1s).outlook, Outlook::kUnknown);
  };
  run(2s);
  session.backlog = {kWest, 1, 24'000'000};
  run(4s, 1'000'000);
  EXPECT_GT(look().seconds_to_drain, 0);
  run(4s);
  expect_no_time();
  session.state = SessionState::kPeerDown;
  run(2s, 1'000'000);
  expect_no_time();
  session.state = SessionState::kProtected;
  board = StatusBoard(now);
  run(2s);
  expect_no_time();
}

TEST_F(OverviewTest, TheGreenAnswerEndsWithTheFirstPeerThatIsDown) {
  run(4s);
  for (const NodeId relay : {kOak, kElm}) report(relay, {.links = {{kEast, true}, {kWest, false}}});
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  EXPECT_THAT(overview_json(look(), {}), HasSubstr(R"("absent_banks":["west"])"));
}

TEST_F(OverviewTest, AChannelThatMovesHidesNoneThatIsHeld) {
  run(2s);
  session.backlog = {.to = kWest, .pending_batches = 2, .pending_bytes = 200};
  session.pending = {{"", 0, 1}, {.channel = "cards", .count = 1, .is_held = true}};
  run(14s, 100);
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
  ++session.pending.back().receipted_seq;
  run(2s, 100);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, AHoldIsNotKnownUntilARestartedGatewayHasLearntOfIt) {
  for (const bool is_still_held : {true, false}) {
    session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 100'000};
    session.pending = {{.channel = "cards", .count = 1, .is_held = true}};
    run(14s, 100);
    EXPECT_EQ(look().outlook, Outlook::kBlocked);
    east_started = now += 1s;
    session.pending.back().is_held = false;
    for (int reports = 0; reports < 2; ++reports) {
      run(2s, 100);
      EXPECT_EQ(look().outlook, Outlook::kUnknown);
    }
    session.pending.back().is_held = is_still_held;
    run(2s, 100);
    EXPECT_EQ(look().outlook, is_still_held ? Outlook::kBlocked : Outlook::kOnCourse);
  }
}

TEST_F(OverviewTest, AHoldThatARestartedGatewayNeverConfirmsLapses) {
  session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 100};
  session.pending = {{.channel = "cards", .count = 1, .is_held = true}};
  WatchedSession watched(session, now, false, {});
  session.pending.back().is_held = false;
  for (const Duration after : {2s, 12s, 22s}) {
    watched.follow(session, {}, now + after, after == 2s, false, {});
    EXPECT_EQ(watched.may_be_held(), after < 22s);
  }
}

TEST_F(OverviewTest, AHeldChannelThatMovesAfterARestartIsSoonUnblocked) {
  for (const bool inbox_is_full : {false, true}) {
    session.backlog = {.to = kWest, .pending_batches = 1, .pending_bytes = 100'000'000};
    session.pending = {{.channel = "cards", .count = 1, .is_held = true}};
    WatchedSession watched(session, now, false, {});
    session.pending.back().is_held = false;
    for (const Duration after : {20s, 22s, 24s}) {
      const SessionTotals earlier = SessionTotals::of(session);
      session.delivered_bytes += 1'000'000;
      watched.follow(session, earlier, now + after, after == 20s, inbox_is_full, {});
    }
    EXPECT_EQ(watched.stalled_for(), inbox_is_full ? 24s : 0s);
  }
}

TEST_F(OverviewTest, ASessionThatTurnsBatchesAwayIsBlocked) {
  session.state = SessionState::kDegraded;
  for (const bool turns_away : {true, false}) {
    session.turns_away = turns_away;
    run(2s);
    EXPECT_EQ(look().outlook, turns_away ? Outlook::kBlocked : Outlook::kOnCourse);
    EXPECT_EQ(cause().code, "failures");
  }
}

TEST_F(OverviewTest, ACompressedBatchMovesAtThePaceOfItsOwnBytes) {
  run(2s);
  // It shrinks to a tenth, and the transport has half of it.
  session.backlog = {.to = kWest,
                     .pending_batches = 1,
                     .pending_bytes = 1'000'000'000,
                     .packed_bytes = 50'000'000,
                     .saved_bytes = 450'000'000};
  run(10s, 1'000'000);
  EXPECT_NEAR(look().seconds_to_drain, 90, 1);
}

TEST_F(OverviewTest, ACompressedBacklogIsForecastAndPricedByWhatIsLeftOfIt) {
  WatchedSession watched(session, now, false, {});
  const SessionTotals before = SessionTotals::of(session);
  session.backlog = {.to = kWest,
                     .pending_batches = 1,
                     .pending_bytes = 404'000'000,
                     .packed_bytes = 2'000'000,
                     .saved_bytes = 6'000'000};
  session.delivered_bytes += 1'000'000;
  watched.follow(session, before, now + 1s, false, false, {1, 2});
  EXPECT_NEAR(watched.seconds_to_drain(1e6).value_or(0), 100, 1e-6);
  EXPECT_NEAR(watched.costs(now + 1s, {1, 2}).saved_gb, 0.003, 1e-9);
}

TEST_F(OverviewTest, BatchesFromBetweenTwoReportsKeepTheGatewaysDates) {
  session.pending = {{"", 0, 9, {{3, 1900ms}, {6, 900ms}, {9, 0ms}}}};
  WatchedSession watched(session, now, false, {});
  session.pending = {{"", 4, 5, {{9, 0ms}}}};
  watched.follow(session, {}, now + 5s, true, false, {});
  EXPECT_EQ(watched.oldest_pending_since(), now - 900ms);
}

TEST_F(OverviewTest, ANewCoordinatorClaimsNoMovementAndNoOldCostsThatItHasNotSeen) {
  run(20s, 1'000'000);
  session.backlog = {kWest, 1, 100};
  board = StatusBoard(now);
  run(8s);
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  EXPECT_EQ(look().costs.gb, 0);
  EXPECT_TRUE(look().costs_are_partial);
  run(2s, 10);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, ADeadGatewaysBacklogAndSpendingStayInSight) {
  run(20s, 1'000'000);
  EXPECT_FALSE(look().costs_are_partial);
  session.backlog = {kWest, 3, 100};
  run(2s);
  now += StatusBoard::kSilentAfter;
  EXPECT_EQ(look().pending_batches, 3);
  EXPECT_NEAR(look().costs.gb, 0.02, 0.001);
  EXPECT_TRUE(look().costs_are_partial);
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  for (const NodeId relay : {kOak, kElm}) report(relay, {.links = {{kEast, false}}});
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
  EXPECT_EQ(cause().code, "sender_down");
}

TEST_F(OverviewTest, CostsSurviveAGatewaysRestart) {
  run(20s, 1'000'000);
  session.delivered_bytes = 0;
  session.dollars = 0;
  run(20s, 1'000'000);
  const Costs costs = look().costs;
  EXPECT_NEAR(costs.gb, 0.04, 0.002);
  EXPECT_NEAR(costs.billed / costs.optimum, 0.04 / 0.03, 1e-9);
  EXPECT_NEAR(costs.billed / costs.three_copies, 0.04 / 0.06, 1e-9);
}

TEST_F(OverviewTest, OldBytesKeepTheirOldOptimum) {
  run(20s, 1'000'000);
  tier.allocation.verdicts[0].advice->optimum_per_gb = 0.09;
  run(4s);
  EXPECT_NEAR(look().costs.billed / look().costs.optimum, 0.04 / 0.03, 1e-9);
  EXPECT_NEAR(boost::json::parse(page()).at("billed_over_optimum").as_double(), 0.04 / 0.03, 1e-9);
}

TEST_F(OverviewTest, MergesAccusationsAndDoesNotCountSlowLinksAsFailing) {
  const protocol::LinkEvidence forged{kOak, kWest, LinkFault::kCorrupt, 1s};
  health = {{forged, {kEast, kElm, LinkFault::kSlow}}, {{kOak, {forged}}}};
  run(2s);
  const MeshHealth seen = look().health;
  EXPECT_EQ(seen.failing_links.size(), 1);
  EXPECT_EQ(seen.suspects.at(kOak).banks.size(), 2);
  EXPECT_EQ(seen.suspects.at(kOak).evidence.size(), 1);
}

TEST_F(OverviewTest, ARelayIsNoSuspectForItsLinksToNodesThatAreDown) {
  make_a_line();
  health.suspects = {{kElm, {{kElm, kOak, LinkFault::kDown}, {kElm, kFir, LinkFault::kDown}}}};
  run(2s);
  ASSERT_TRUE(look().health.suspects.contains(kElm));
  links = {{kOak, false}, {kFir, false}};
  run(1min);
  report(kElm, {.links = {{kOak, false}, {kFir, false}}});
  ASSERT_EQ(look().health.state(kOak), NodeState::kDown);
  EXPECT_THAT(look().health.suspects, IsEmpty());
}

TEST_F(OverviewTest, TheSlackOnASessionsPageAgreesWithItsState) {
  for (const auto& [state, counted, shown] :
       {std::tuple(SessionState::kInfeasible, 0, -1), std::tuple(SessionState::kProtected, -2, 0)}) {
    session.state = state;
    run(2s);
    const planner::Slack slack{std::vector<int64_t>(current.network.sessions().size(), counted)};
    Overview overview = look();
    overview.slack = &slack;
    EXPECT_EQ(boost::json::parse(session_json(overview, overview.sessions.at(0))).at("spare_failures"), shown);
  }
}

TEST_F(OverviewTest, NeitherOneBankNorAnyRelayNamesASuspect) {
  const protocol::HealthReport blame{{}, {{kOak, {{kOak, kWest, LinkFault::kCorrupt}}}, {kOak, {}}}};
  for (const NodeId node : {kEast, kElm, kFir}) report(node, {.health = blame});
  for (const uint32_t member : {1, 2}) report(kEast, {.group = {member}, .health = blame});
  EXPECT_THAT(look().health.suspects, IsEmpty());
  EXPECT_TRUE(look().health.unconfirmed.contains(kOak));
}

TEST_F(OverviewTest, ARelayThatHasJustJoinedIsNoSuspectUnlessItForges) {
  network::Map before = current;
  before.enrolments.pop_back();
  board.on_map_changed(before, current);
  links = {{kFir, false}};
  health.suspects = {{kFir, {{kEast, kFir, LinkFault::kDown}}}};
  run(1h);
  EXPECT_EQ(look().health.state(kFir), NodeState::kStarting);
  EXPECT_THAT(look().health.suspects, IsEmpty());
  EXPECT_THAT(look().health.failing_links, IsEmpty());
  health.suspects[0].evidence[0].fault = LinkFault::kCorrupt;
  run(2s);
  EXPECT_TRUE(look().health.suspects.contains(kFir));
}

TEST_F(OverviewTest, ADeadRelayIsDownAndThePlanShowsTheMarginThatIsLeft) {
  session.plan = three_stripes;
  run(4s);
  report(kOak, {.links = {{kEast, true}, {kWest, true}}});
  EXPECT_THAT(page(), HasSubstr(R"("survives":1)"));
  links = {{kOak, false}};
  session.state = SessionState::kDegraded;
  session.cut = {kOak};
  session.cut_has_failed = true;
  run(2s);
  EXPECT_EQ(look().health.state(kOak), NodeState::kDown);
  EXPECT_EQ(cause().sentence, "Restore oak-1");
  for (const char* fact : {R"("survives":0)", R"("failed":["oak-1"])", R"("symbols_left":1)", "oak-1: 0 symbols"}) {
    EXPECT_THAT(page(), HasSubstr(fact));
  }
  const double per_gb = boost::json::parse(page()).at("plan").at("per_gb").as_double();
  EXPECT_THAT(page(), HasSubstr(fmt::format("${:.5f}/GB", per_gb))) << "the drawing has another price";
}

TEST_F(OverviewTest, APlanSurvivesNothingWithoutItsGateways) {
  session.plan = tier.allocation.verdicts[0].advice->plans[0] = three_stripes;
  session.state = SessionState::kPeerDown;
  run(4s);
  EXPECT_THAT(page(), HasSubstr(R"("survives":0,"delivers":false)"));
  now += StatusBoard::kSilentAfter;
  EXPECT_THAT(page(), Not(HasSubstr("survives"))) << "nobody knows which plan is in use";
  for (const NodeId relay : {kOak, kElm}) report(relay, {.links = {{kEast, false}}});
  EXPECT_THAT(page(), HasSubstr(R"("survives":0,"delivers":false)"));
}

TEST_F(OverviewTest, ASessionIsNotProtectedOnceItsGatewayIsDownAndHasMissedAReport) {
  run(4s);
  now += 5s;
  for (const NodeId relay : {kOak, kElm}) report(relay, {.links = {{kEast, false}}});
  EXPECT_EQ(cause().code, "sender_down");
}

TEST_F(OverviewTest, TheCloseIsNotOnCourseOnceEveryRelayHasLostBothBanks) {
  const auto relays_report = [&](bool up) {
    for (const NodeId relay : {kOak, kElm, kFir}) report(relay, {.links = {{kEast, up}, {kWest, up}}});
  };
  links = {{kOak, true}, {kElm, true}, {kFir, true}};
  run(4s);
  relays_report(true);
  ASSERT_EQ(look().outlook, Outlook::kOnCourse);
  now += 1s;
  relays_report(false);
  for (int second = 0; second < 12; ++second, now += 1s) {
    EXPECT_NE(look().outlook, Outlook::kOnCourse) << second;
    EXPECT_THAT(look().absent_banks, ElementsAre(kWest)) << second;
  }
}

TEST_F(OverviewTest, NeighboursThatDieTogetherDoNotVouchForEachOther) {
  using enum NodeState;
  make_a_line();
  const auto banks_report = [&](Duration later) {
    now += later;
    for (const size_t place : {0, 4}) report_in_line(place, false, false);
  };
  banks_report(3s);
  EXPECT_THAT(relay_states(), ElementsAre(kUnknown, kUp, kUnknown));
  banks_report(4s);
  EXPECT_THAT(relay_states(), ElementsAre(kUnknown, kUnknown, kUnknown));
  for (const char* claim : {"links_up", R"("up":true)"})
    EXPECT_THAT(node_json(look(), {}, kElm), Not(HasSubstr(claim)));
  banks_report(6s);
  EXPECT_THAT(relay_states(), ElementsAre(kDown, kUnknown, kDown));
}

TEST_F(OverviewTest, OneNeighbourCannotMakeARelayThatReportsSeemDown) {
  using enum NodeState;
  make_a_line();
  for (int second = 1; second < 60; ++second) {
    now += 1s;
    report_in_line(1, true, second < 30 && second % 3 == 0);
    if (second % 10 == 0) report_in_line(2, true, true);
    EXPECT_THAT(look().health.state(kElm), ::testing::AnyOf(kUp, second < 30 ? kUnknown : kUp)) << second;
  }
}

TEST_F(OverviewTest, RelaysThatAreCutOffMakeNoHealthyNeighbourSeemDown) {
  using enum NodeState;
  std::vector<network::Link> joined = current.network.links();
  joined.insert(joined.end(), {{kOak, kElm}, {kElm, kOak}, {kElm, kFir}, {kFir, kElm}});
  current.network = network::Network(current.network.nodes(), joined, current.network.sessions());
  bool is_cut = false;
  const auto speak = [&](NodeId self) {
    node::NodeStatus status;
    const auto is_sound = [&](NodeId id) { return !is_cut || (id != kOak && id != kFir); };
    for (const NodeId other : current.network.neighbours(self))
      status.links.push_back({other, is_sound(self) && is_sound(other)});
    report(self, status);
  };
  std::array order{kEast, kWest, kOak, kElm, kFir};
  do {
    now += 1min;
    is_cut = false;
    for (const NodeId node : order) speak(node);
    is_cut = true;
    for (const NodeId node : order) {
      now += 700ms;
      speak(node);
      for (const NodeId sound : {kEast, kWest, kElm}) EXPECT_NE(look().health.state(sound), kDown);
    }
    now += 4s;
    EXPECT_THAT(relay_states(), ElementsAre(kDown, kUp, kDown));
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(OverviewTest, ABankThatIsCutOffIsNamedAndItsRelaysAreNot) {
  run(4s);
  session.plan = three_stripes;
  session.state = SessionState::kInfeasible;
  session.cut = {kOak, kElm, kFir};
  session.cut_has_failed = true;
  report(kEast, {.links = {{kOak, false}, {kElm, false}, {kFir, false}},
                 .sessions = {session},
                 .health = {{}, {{kOak, {{kEast, kOak, LinkFault::kDown}}}}}});
  EXPECT_THAT(cause().sentence, HasSubstr("Restore the link east>oak-1, the link east>elm-1"))
      << "no more is known yet";
  for (const NodeId relay : session.cut) report(relay, {.links = {{kEast, false}, {kWest, true}}});
  EXPECT_EQ(cause().sentence, "east runs, but is cut off. Restore its links to oak-1, elm-1, fir-1");
  EXPECT_THAT(links_json(look()), HasSubstr(R"("failing_total":3)"));
  EXPECT_THAT(page(), HasSubstr(R"("failed":[])"));
  EXPECT_THAT(look().health.unconfirmed, IsEmpty());
}

TEST_F(OverviewTest, AForkAtEitherBankOutranksACut) {
  session.state = SessionState::kInfeasible;
  inbox.forked = true;
  run(2s);
  EXPECT_EQ(look().sessions[0].condition, SessionCondition::kForked);
  EXPECT_THAT(cause().sentence, HasSubstr("east must run `relaymesh fork list west`"));
  EXPECT_THAT(cause().sentence, HasSubstr("`relaymesh fork resolve west`"));
}

TEST_F(OverviewTest, ARevokedBanksSessionsSaySo) {
  run(2s);
  current.enrolments[1].keys.clear();
  EXPECT_EQ(cause().sentence, "west is revoked");
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
}

TEST_F(OverviewTest, ARemovedSessionStaysInSightWhileItHoldsBatches) {
  current.network = network::Network(current.network.nodes(), current.network.links(), {});
  run(2s);
  EXPECT_THAT(look().sessions, IsEmpty());
  session.backlog = {kWest, 2, 100};
  run(2s);
  EXPECT_EQ(look().pending_batches, 2);
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
  EXPECT_THAT(page(), HasSubstr(R"("state":"removed")"));
}

TEST_F(OverviewTest, NamesRelaysOnOlderMapsAndLinksThatDifferFromTheMap) {
  current.root = {1};
  report(kOak, {.links = {{kWest, true, true, 80.0}, {kElm, true, true}}});
  report(kElm, {.map_version = 1, .map_root = current.root});
  const std::string json = overview_json(look(), {});
  EXPECT_THAT(json, HasSubstr(R"("on_older_maps":["oak-1"])"));
  EXPECT_THAT(json, HasSubstr(R"("differing":[{"from":"oak-1","to":"west")"));
  EXPECT_THAT(json, HasSubstr(R"("differing_total":1)"));
}

TEST_F(OverviewTest, AGroupsMembersAddUpToOneBank) {
  const auto members = [&](std::initializer_list<uint32_t> running, uint32_t owner, uint32_t unserved = 0) {
    for (const Instant end = now + 12s; now < end;) {
      now += 2s;
      session.delivered_bytes += 1'000'000;
      report(kWest, {});
      for (const uint32_t member : running) {
        report(kEast, {.group = {member, {1, 2, 3}, unserved},
                       .sessions = member == owner ? std::vector{session} : std::vector<node::SessionStatus>()});
      }
    }
  };
  members({1, 2, 3}, 1);
  EXPECT_EQ(look().sessions[0].condition, SessionCondition::kProtected);
  session.delivered_bytes = 0;
  members({2, 3}, 3);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
  EXPECT_NEAR(look().costs.gb, 0.012, 0.0005);
  EXPECT_THAT(overview_json(look(), {}), HasSubstr("member 1 does not report"));
  members({2}, 0, 8);
  EXPECT_EQ(cause().code, "no_owner");
}

TEST_F(OverviewTest, NothingIsKnownOfTheCloseWhileASessionsOwnerCannotReport) {
  run_members({1, 2, 3}, {1, 2, 3}, 1);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
  run_members({2, 3}, {1, 2, 3}, 1);
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  EXPECT_TRUE(look().costs_are_partial);
  EXPECT_EQ(cause().sentence, "The member of east that serves it has not reported it");
  board = StatusBoard(now);
  run_members({2, 3}, {1, 2, 3}, 1);
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  run_members({2, 3}, {1, 2, 3}, 2);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, AGroupThatHasStoppedBlocksTheCloseOnceItsOwnerMissesAReport) {
  for (const uint32_t owner : {1U, 2U}) {
    run_members({1, 2, 3}, {1, 2, 3}, owner);
    EXPECT_EQ(look().outlook, Outlook::kOnCourse);
    now += 6s;
    report(kWest, {});
    report(kEast, {.group = {2, {1, 2, 3}, 24, 0, {2}, 1}});
    EXPECT_EQ(look().outlook, Outlook::kBlocked) << owner;
    EXPECT_EQ(cause().code, "no_owner");
  }
}

TEST_F(OverviewTest, ASessionThatAMemberStillServesDoesNotBlockTheClose) {
  run_members({1, 2, 3}, {1, 2, 3}, 1);
  report(kEast, {.group = {2, {1, 2, 3}, 1, 0, {1, 2}, 2}});
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
}

TEST_F(OverviewTest, OnlyADeadMemberLeavesItsBankWithNoSpare) {
  run_members({1, 2, 3}, {1, 2, 3}, 2);
  run_members({2, 3}, {1, 2, 3}, 2);
  EXPECT_THAT(overview_json(look(), {}), HasSubstr("member 1 runs, but does not report"));
  for (const char* fact : {R"("member":1,"state":"silent")", R"("has_spare":true)"})
    EXPECT_THAT(nodes_json(look()), HasSubstr(fact));
  run_members({2, 3}, {2, 3}, 2);
  for (const char* fact : {"member 1 is down", "no spare"}) EXPECT_THAT(overview_json(look(), {}), HasSubstr(fact));
  for (const char* fact : {R"("member":1,"state":"down")", R"("has_spare":false)"})
    EXPECT_THAT(nodes_json(look()), HasSubstr(fact));
}

TEST_F(OverviewTest, AMemberThatIsCutOffIsDownAndBlamesNoneOfItsBanksLinks) {
  links = {{kOak, true}, {kElm, true}, {kFir, true}};
  for (const node::LinkStatus& link : links)
    health.failing_links.push_back({kEast, link.neighbour, LinkFault::kSilent});
  const node::GroupStatus alone{1, {1, 2, 3}, 24, 0, {1}, 1};
  const node::GroupStatus without_relays{1, {1, 2, 3}, 0, 0, {1, 2, 3}, 3};
  const auto member_is = [&](const node::GroupStatus& own, const std::vector<uint32_t>& answering) {
    now += 2s;
    report(kEast, {.links = links, .group = {2, {1, 2, 3}, 0, 0, answering, 2}, .sessions = {session}});
    report(kEast, {.links = links, .group = own, .health = health});
    return board.last_heard(kEast)->state_of(1, now);
  };
  EXPECT_EQ(member_is(alone, {2, 3}), MemberState::kDown);
  EXPECT_THAT(look().health.failing_links, IsEmpty());
  EXPECT_THAT(nodes_json(look()), HasSubstr(R"("unserved_shards":0)"));
  EXPECT_EQ(member_is(without_relays, {1, 2, 3}), MemberState::kDown);
  EXPECT_THAT(look().health.failing_links, IsEmpty());
  session.state = SessionState::kDegraded;
  EXPECT_EQ(member_is(without_relays, {1, 2, 3}), MemberState::kUp) << "the relays may have failed for all";
  EXPECT_EQ(look().health.failing_links.size(), 3);
}

TEST_F(OverviewTest, AMemberThatOwnsASessionAgainAddsOnlyWhatIsNew) {
  const auto says = [&](uint32_t member, std::optional<uint64_t> megabytes) {
    now += 100ms;
    session.delivered_bytes = megabytes.value_or(0) * 1'000'000;
    session.dollars = static_cast<double>(megabytes.value_or(0));
    report(kEast, {.group = {member, {1, 2, 3}},
                   .sessions = megabytes ? std::vector{session} : std::vector<node::SessionStatus>()});
  };
  says(1, 0);
  says(2, {});
  says(1, 20);
  says(2, 0);
  says(1, 20);
  says(1, {});
  says(2, 3);
  says(1, 21);
  EXPECT_NEAR(look().costs.gb, 0.024, 0.0001);
  EXPECT_NEAR(look().costs.billed, 24, 0.1);
  board = StatusBoard(now);
  says(1, 21);
  says(2, 3);
  EXPECT_EQ(look().costs.gb, 0) << "a total of unknown age is not recent";
}

TEST_F(OverviewTest, ASessionThatReturnsToTheMapAddsOnlyItsNewCosts) {
  for (const double dollars : {0, 20, 0, 0, 21}) {
    now += 100ms;
    session.dollars = dollars;
    report(kEast, {.sessions = {session}});
  }
  EXPECT_NEAR(look().costs.billed, 21, 0.1);
}

TEST_F(OverviewTest, DrawsAThinPlanButNotAMalformedOne) {
  const auto page_of = [&](planner::Route route) {
    session.plan = planner::plan_of_stripes(1, {{std::move(route), 1}});
    run(2s);
    EXPECT_THAT(overview_json(look(), {}), HasSubstr("oak-1"));
    return page();
  };
  EXPECT_THAT(page_of({kEast, kOak, kWest}), HasSubstr("\"survives\":0"));
  EXPECT_THAT(page_of({kEast, NodeId{999}, kWest}), Not(HasSubstr("svg")));
}

}  // namespace
}  // namespace relaymesh::coordinator
