#include "coordinator/may_stop.h"

#include <gmock/gmock.h>

#include "support/enrolled_network.h"
#include "support/virtual_time.h"

namespace relaymesh::coordinator {
namespace {

/// East and west have three relays between them, and need two.
struct MayStopTest : ::testing::Test, testing::EnrolledNetwork {
  MayStopTest() {
    time.run_for(1min);
    tier.allocation = planner::allocate(current.network, {.recoding = false});
  }

  /// Every node reports, and east has this evidence.
  void report_after(Duration wait, const std::vector<protocol::LinkEvidence>& evidence = {}) {
    time.run_for(wait);
    const auto take = [&](NodeId id, Instant started, node::NodeStatus status) {
      status.uptime = time.now() - started;
      board.take(id, current.network.is_relay(id), std::move(status), time.now(), [](NodeId) { return Prices(); });
    };
    for (const NodeId relay : {kOak, kElm, kFir})
      take(relay, relay == kOak ? oak_started : began, {.links = {{kEast, true}, {kWest, true}}});
    node::NodeStatus bank{.links = {{kOak, true}, {kElm, true}, {kFir, true}}};
    take(kWest, began, bank);
    bank.health.failing_links = evidence;
    take(kEast, began, bank);
  }
  [[nodiscard]] bool may_stop(NodeId relay, std::optional<size_t> most = std::nullopt) const {
    const auto troubles = troubles_to_outlast(survey(current, nullptr, board, time.now(), {}));
    return judge_stop(current, tier, troubles, {}, {}, {{relay}, most}, 1).value().json.ends_with(R"("must_wait":[]})");
  }

  testing::VirtualTime time;
  network::Map current = map(1);
  Tier tier;
  Instant began = time.now();
  Instant oak_started = began;
  StatusBoard board{began};
};

TEST_F(MayStopTest, NoYesCountsOnALinkThatFailedInTheLastThirtySeconds) {
  report_after(2s);
  EXPECT_TRUE(may_stop(kFir));
  report_after(2s, {{kOak, kWest, protocol::LinkFault::kLost}});
  report_after(28s);
  EXPECT_FALSE(may_stop(kFir));
  EXPECT_FALSE(may_stop(kFir, 1));
  EXPECT_TRUE(may_stop(kOak));
  report_after(4s);
  EXPECT_TRUE(may_stop(kFir));
}

TEST_F(MayStopTest, ARelayThatFailedLatelyMustStayWhileAnotherFailsNow) {
  report_after(2s, {{kOak, kWest, protocol::LinkFault::kLost}});
  report_after(2s, {{kElm, kWest, protocol::LinkFault::kLost}});
  EXPECT_FALSE(may_stop(kOak));
  EXPECT_FALSE(may_stop(kOak, 1));
}

TEST_F(MayStopTest, TheFailuresOfARestartDoNotHoldUpTheNextOne) {
  oak_started = time.now() + 2s;
  report_after(6s, {{kOak, kWest, protocol::LinkFault::kSilent, 6s}});
  report_after(2s);
  EXPECT_TRUE(may_stop(kFir));
}

}  // namespace
}  // namespace relaymesh::coordinator
