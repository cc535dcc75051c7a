#include "protocol/planning_turns.h"

#include <gtest/gtest.h>

#include "protocol/silence.h"
#include "support/virtual_mesh.h"

namespace relaymesh::protocol {
namespace {

using network::FailureUnit;

constexpr NodeId kHub{0};
constexpr size_t kUplinks = 3;
constexpr size_t kOtherRelays = 4000;
/// The lightest session, which is the last to be planned. Its z is too high for the map.
constexpr NodeId kInfeasiblePeer{1 + kUplinks};
constexpr NodeId kLightPeer{2 + kUplinks};

NodeId uplink(size_t number) { return static_cast<NodeId>(1 + number); }

/// Every bank has the same few uplinks. The other relays only make each search long.
network::Network wide_network(size_t peers, FailureUnit unit) {
  std::vector<network::Node> nodes;
  std::vector<network::Link> links;
  std::vector<network::Session> sessions;
  for (size_t place = 0; place <= peers + kUplinks + kOtherRelays; ++place) {
    const auto id = static_cast<NodeId>(place);
    const bool is_bank = id == kHub || (place > kUplinks && place <= kUplinks + peers);
    nodes.push_back({fmt::format("n{}", place), is_bank ? network::NodeKind::kSite : network::NodeKind::kRelay,
                     is_bank ? "" : fmt::format("c{}", place % kUplinks), "", 10'000});
    for (size_t number = 0; is_bank && number < kUplinks; ++number)
      links.insert(links.end(), {{id, uplink(number), 0.01, 1000, 1}, {uplink(number), id, 0.01, 1000, 1}});
    if (!is_bank || id == kHub) continue;
    const double mbps = static_cast<double>(place) / 100;
    sessions.insert(sessions.end(),
                    {{kHub, id, mbps, id == kInfeasiblePeer ? 3U : 1U, unit}, {id, kHub, mbps, 1, unit}});
  }
  return {nodes, links, sessions};
}

/// Counts the most steps that are taken with no millisecond in between for the loop's other work.
struct Turns : ::testing::Test {
  Turns(size_t peers, FailureUnit unit) : mesh(wide_network(peers, unit)) {}

  Endpoint& start(NodeId bank) {
    testing::VirtualNode& node = mesh.spawn(bank);
    Endpoint& endpoint = *banks.emplace_back(Endpoint::create(node, node, silence, mesh.map(), mesh.credentials(bank)));
    node.start(endpoint);
    return endpoint;
  }

  bool run_until(const std::function<bool()>& condition, Duration limit) {
    return mesh.time.run_until(
        [&] {
          if (planner::steps_on_this_thread != steps) {
            if (mesh.time.now() - std::exchange(last_search, mesh.time.now()) >= 1ms) stretch_began = steps;
            steps = planner::steps_on_this_thread;
            longest_stretch = std::max(longest_stretch, steps - stretch_began);
          }
          return condition();
        },
        limit);
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  [[nodiscard]] size_t count(const Endpoint& hub, SessionState state) const {
    return std::ranges::count_if(mesh.network().sessions(), [&](const network::Session& session) {
      return session.from == kHub && hub.state(session.to) == state;
    });
  }

  [[nodiscard]] network::MapPtr next_map(const std::function<void(std::vector<network::Link>&)>& change) const {
    auto map = std::make_shared<network::Map>(*mesh.map());
    std::vector<network::Link> links = map->network.links();
    change(links);
    map->network = {map->network.nodes(), links, map->network.sessions()};
    ++map->version;
    return map;
  }

  void TearDown() override {
    EXPECT_GT(steps - steps_at_first, 5 * PlanningTurns::kMostSteps) << "the map is too small to show anything";
    EXPECT_LT(longest_stretch, PlanningTurns::kMostSteps * 3 / 2);
  }

  testing::VirtualMesh mesh;
  Silence silence;
  std::vector<std::unique_ptr<Endpoint>> banks;
  const uint64_t steps_at_first = planner::steps_on_this_thread;
  uint64_t steps = steps_at_first;
  uint64_t stretch_began = steps;
  uint64_t longest_stretch = 0;
  Instant last_search;
};

struct CutOffOnALargeMap : Turns {
  static constexpr size_t kPeers = 70;
  CutOffOnALargeMap() : Turns(kPeers, FailureUnit::kRelay) {}
};

struct LargeMap : Turns, ::testing::WithParamInterface<FailureUnit> {
  LargeMap() : Turns(200, GetParam()) {}
};

TEST_F(CutOffOnALargeMap, AGatewayWithNoUplinkPlansInTurnsAndStillRefusesEverySessionInTime) {
  Endpoint& hub = start(kHub);
  EXPECT_EQ(hub.sessions().size(), kPeers);
  EXPECT_EQ(hub.state(kInfeasiblePeer), SessionState::kDegraded);
  hub.start_now(kInfeasiblePeer);
  EXPECT_EQ(hub.state(kInfeasiblePeer), SessionState::kInfeasible);
  EXPECT_TRUE(run_until([&] { return count(hub, SessionState::kInfeasible) == kPeers; }, 3s));

  hub.set_map(next_map([](auto& links) { links[0].price_per_gb *= 2; }), mesh.credentials(kHub));
  EXPECT_TRUE(run_until([&] { return hub.session(kLightPeer).cut.size() == kUplinks; }, 2s));
  std::ignore = hub.sessions();
  run_for(100ms);
  EXPECT_EQ(count(hub, SessionState::kInfeasible), kPeers);
}

TEST_P(LargeMap, ASessionKeepsItsHandshakeOverANewMapAndThenHeedsIt) {
  std::vector<std::unique_ptr<Relay>> relays;
  for (size_t number = 0; number < kUplinks; ++number) {
    testing::VirtualNode& node = mesh.spawn(uplink(number));
    node.start(*relays.emplace_back(Relay::create(node, node, mesh.map(), mesh.credentials(uplink(number)))));
  }
  const NodeId peer = kLightPeer;
  start(peer);
  Endpoint& hub = start(kHub);
  ASSERT_TRUE(run_until([&] { return hub.session(peer).connected; }, 10s));
  ASSERT_EQ(hub.session(peer).plan.stripes.size(), 3);

  hub.set_map(next_map([](auto& links) { links[0].price_per_gb = 1; }), mesh.credentials(kHub));
  EXPECT_TRUE(hub.session(peer).connected);
  EXPECT_EQ(hub.session(peer).plan.stripes.size(), 3);
  run_for(1s);
  EXPECT_EQ(hub.session(peer).plan.stripes.size(), 2);

  // No session may go on through a relay whose key is revoked, even before its turn.
  auto revoking = std::make_shared<network::Map>(*mesh.map());
  revoking->enrolments[index(uplink(2))].keys.clear();
  hub.set_map(revoking, mesh.credentials(kHub));
  for (const SessionReport& report : hub.sessions())
    EXPECT_EQ(std::ranges::count(report.plan.links, uplink(2), &planner::PlanLink::to), 0);
  run_for(1500ms);
  EXPECT_TRUE(hub.session(peer).connected);

  // Every plan is on the link that goes, so most sessions start again.
  hub.set_map(next_map([](auto& links) { links.erase(links.begin() + 2, links.begin() + 4); }), mesh.credentials(kHub));
  run_for(1500ms);
  EXPECT_TRUE(hub.session(peer).connected);
  EXPECT_EQ(std::ranges::count(hub.session(peer).plan.links, uplink(1), &planner::PlanLink::to), 0);
  EXPECT_EQ(hub.state(kInfeasiblePeer), SessionState::kInfeasible);
}

INSTANTIATE_TEST_SUITE_P(Planning, LargeMap, ::testing::Values(FailureUnit::kRelay, FailureUnit::kCarrier));

}  // namespace
}  // namespace relaymesh::protocol
