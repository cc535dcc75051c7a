#include <gmock/gmock.h>

#include "coordinator/views.h"
#include "support/enrolled_network.h"

namespace relaymesh::coordinator {
namespace {

using protocol::SessionState;
using ::testing::HasSubstr;
using ::testing::Not;

struct OverviewTest : ::testing::Test, testing::EnrolledNetwork {
  /// Both banks report every two seconds, while the session sends at this pace.
  void run(Duration time, uint64_t bytes_per_second = 0) {
    for (const Instant end = now + time; now < end;) {
      now += 2s;
      session.stream_bytes += 2 * bytes_per_second;
      session.dollars += 2 * static_cast<double>(bytes_per_second) / 1e9 * 0.04;
      board.take(kEast, {.map_version = 1, .sessions = {session}, .health = health}, now);
      board.take(kWest, {.map_version = 1, .health = health}, now);
    }
  }
  [[nodiscard]] Overview look(std::optional<Duration> to_deadline = {}) const {
    return survey(current, &tier, board, now, to_deadline);
  }

  network::Map current = map(1);
  Tier tier{{{.verdicts = {{planner::Advice{kEast, kWest, 8, 0.03, 3, {planner::Plan()}}}}}, {0.06}},
            true,
            {{kEast, {}}, {kWest, {}}}};
  StatusBoard board;
  Instant now{1h};
  node::SessionStatus session{.backlog = {.to = kWest}};
  protocol::HealthReport health;
};

TEST_F(OverviewTest, SilenceIsNeverGoodNews) {
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  run(2s);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
  now += StatusBoard::kSilentAfter;
  EXPECT_EQ(look().outlook, Outlook::kUnknown);
  EXPECT_EQ(look().sessions[0].standing, Standing::kUnknown);
}

TEST_F(OverviewTest, ComparesTheBacklogsPaceWithTheDeadline) {
  session.backlog = {kWest, 10, 600'000'000};
  run(60s, 2'000'000);
  EXPECT_NEAR(look().seconds_to_drain, 300, 1);
  EXPECT_EQ(look(310s).outlook, Outlook::kOnCourse);
  EXPECT_EQ(look(290s).outlook, Outlook::kLate);
}

TEST_F(OverviewTest, ABacklogThatCannotMoveBlocksTheClose) {
  session.state = SessionState::kPeerDown;
  run(20s);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
  session.backlog = {kWest, 1, 100};
  run(2s);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
  run(10s);
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
  session.state = SessionState::kDegraded;
  run(2s, 10);
  EXPECT_EQ(look().outlook, Outlook::kOnCourse);
  run(10s);
  EXPECT_EQ(look().sessions[0].standing, Standing::kStalled);
  EXPECT_EQ(look().outlook, Outlook::kBlocked);
}

TEST_F(OverviewTest, CostsSurviveAGatewaysRestart) {
  run(20s, 1'000'000);
  session.stream_bytes = 0;
  session.dollars = 0;
  run(20s, 1'000'000);
  const Costs costs = look().costs;
  EXPECT_NEAR(costs.gb, 0.04, 0.002);
  EXPECT_NEAR(costs.billed / costs.optimum, 0.04 / 0.03, 1e-9);
  EXPECT_NEAR(costs.billed / costs.three_copies, 0.04 / 0.06, 1e-9);
}

TEST_F(OverviewTest, MergesAccusationsAndDoesNotCountSlowLinksAsFailing) {
  const protocol::LinkEvidence forged{kOak, kWest, protocol::LinkFault::kCorrupt, 1s};
  health = {{forged, {kEast, kElm, protocol::LinkFault::kSlow}}, {{kOak, {forged}}}};
  run(2s);
  const Overview overview = look();
  EXPECT_EQ(overview.failing_links.size(), 1);
  EXPECT_EQ(overview.suspects.at(kOak).banks.size(), 2);
  EXPECT_EQ(overview.suspects.at(kOak).evidence.size(), 1);
}

TEST_F(OverviewTest, DrawsAThinPlanButNotAMalformedOne) {
  const auto page = [&](planner::Route route) {
    session.plan = planner::plan_of_stripes(1, {{std::move(route), 1}});
    run(2s);
    const Overview overview = look();
    EXPECT_THAT(overview_json(overview), HasSubstr("oak-1"));
    return session_json(overview, overview.sessions[0]);
  };
  EXPECT_THAT(page({kEast, kOak, kWest}), HasSubstr("\"survives\":0"));
  EXPECT_THAT(page({kEast, NodeId{999}, kWest}), Not(HasSubstr("svg")));
}

}  // namespace
}  // namespace relaymesh::coordinator
