#include <gmock/gmock.h>

#include "network/network_files.h"
#include "protocol/drawn_network.h"
#include "protocol/hand_mesh.h"
#include "protocol/plans/meter.h"

namespace relaymesh::testing {
namespace {

/// What the gateways count for each link, against what the link carried.
struct Metering : ::testing::Test {
  /// What a busy link carried as a share of its count, where that is furthest from 1. `tick` is called every 10 ms.
  double worst_share(const Task& tick) {
    std::map<std::pair<NodeId, NodeId>, double> carried;
    std::map<std::pair<NodeId, NodeId>, double> counted;
    const auto count = [&] {
      for (StreamMesh::Bank* bank : {&net.sender(), &net.receiver()}) {
        for (const protocol::LinkUsage& used : bank->endpoint->take_usage())
          counted[{used.from, used.to}] += static_cast<double>(used.bytes);
      }
    };
    count();
    counted.clear();
    net.mesh.on_send = [&](const VirtualNode& from, NodeId to, const wire::Frame& frame) {
      carried[{from.id(), to}] += static_cast<double>(frame.size() + wire::kLinkOverheadBytes);
    };
    net.run_traffic(10s, 40, tick);
    EXPECT_TRUE(net.drain());
    net.mesh.time.run_for(1s);
    net.mesh.on_send = nullptr;
    count();
    double worst = 1;
    for (const auto& [link, bytes] : carried) {
      if (bytes > 1e6 && std::abs(bytes / counted[link] - 1) > std::abs(worst - 1)) worst = bytes / counted[link];
    }
    EXPECT_TRUE(std::ranges::any_of(carried, [](auto& link) { return link.second > 1e6; })) << "no link was busy";
    return worst;
  }

  network::Network ocean = network::load_network(RELAYMESH_SOURCE_DIR "/examples/ocean").value();
  StreamMesh net{ocean, ocean.sessions().front()};
};

TEST_F(Metering, CountsWhatEachLinkCarries) { EXPECT_NEAR(worst_share({}), 1, 0.02); }

/// As when a sender that has lost its disk fetches its batches back. The test's receiver echoes each question.
TEST_F(Metering, CountsTheLongAnswersThatASenderAsksFor) {
  const auto fetch = [&] {
    net.channel()->fetch(Bytes(protocol::kMaxQuestionBytes), protocol::kMaxAnswerBytes, [](ByteView) {});
  };
  EXPECT_NEAR(worst_share(fetch), 1, 0.02);
}

TEST_F(Metering, CountsTheTopUpsBehindARelayThatStalls) {
  const NodeId relay = ocean.find_node("alder-london").value();
  int ticks = 0;
  const double share = worst_share([&] {
    if (++ticks % 175 == 50) net.process(relay).pause();
    if (ticks % 175 == 75) net.process(relay).resume();
  });
  EXPECT_NEAR(share, 1, 0.02);
}

/// A mix that leaves without an input can have fewer symbols than planned, which its top-up then makes up.
TEST_F(Metering, CountsNoSymbolBothAsPlannedAndAsATopUp) {
  std::vector<NodeId> relays;
  const protocol::SessionReport report = net.report();
  for (const planner::PlanLink& link : report.plan.links) {
    if (link.from == net.session.from) relays.push_back(link.to);
  }
  ASSERT_FALSE(relays.empty());
  size_t ticks = 0;
  const double share = worst_share([&] {
    const size_t tick = ticks++ % 100;
    VirtualNode& relay = net.process(relays[ticks / 100 % relays.size()]);
    if (tick == 50) relay.pause();
    if (tick == 75) relay.resume();
  });
  EXPECT_NEAR(share, 1, 0.02);
}

/// A mixer's word on its top-ups, after a hundred generations of which it sent none again.
struct FalseTopUps : ::testing::Test {
  FalseTopUps() {
    const planner::Plan mixed{.kind = planner::PlanKind::kRecoded,
                              .source_symbols = 2,
                              .links = {{id["a"], id["r1"], 2}, {id["r1"], id["r2"], 2}, {id["r2"], id["b"], 2}}};
    const protocol::LivePlan plan(sender.exchange, id.session(), mixed, nullptr);
    for (int generation = 0; generation < 100; ++generation)
      meter.count_generation(id["b"], plan, {0, plan.coder->geometry_for(10'000)}, 10'000, protocol::Meter::Use::kData);
    for (const protocol::LinkUsage& used : meter.take_usage()) {
      if (used.from == id["r1"]) frame_bytes = used.bytes / 100;
    }
  }

  /// In frames of the planned size.
  uint64_t counted_when_it_claims_all(const char* relay, const char* neighbour) {
    meter.count_top_ups(id[relay], {id["b"], id[neighbour], UINT32_MAX, UINT64_MAX});
    uint64_t bytes = 0;
    for (const protocol::LinkUsage& used : meter.take_usage()) bytes += used.bytes;
    return bytes / frame_bytes;
  }

  DrawnNetwork id{"a-r1 r1-r2 r2-b r1-r3 r3-b"};
  VirtualMesh mesh{id.network()};
  HandNode sender{mesh, id["a"]};
  protocol::Health health{mesh.time, sender.exchange.context.keyring, [] {}};
  protocol::Meter meter{sender.exchange.context.keyring, health};
  uint64_t frame_bytes = 0;
};

TEST_F(FalseTopUps, CountOnlyOnThePlansLinksOutOfThatRelay) {
  meter.on_promises(id["b"], 100);
  for (const char* neighbour : {"a", "r3", "b"}) EXPECT_EQ(counted_when_it_claims_all("r1", neighbour), 0U);
  EXPECT_EQ(counted_when_it_claims_all("r2", "r1"), 0U);
}

TEST_F(FalseTopUps, CountTwoForEachPromiseAndForEachGenerationAtMost) {
  const uint64_t on_trust = counted_when_it_claims_all("r1", "r2");
  EXPECT_LE(on_trust, 16U);
  EXPECT_EQ(counted_when_it_claims_all("r1", "r2"), 0U);
  meter.on_promises(id["b"], 5);
  EXPECT_EQ(counted_when_it_claims_all("r1", "r2"), 10U);
  meter.on_promises(id["b"], UINT64_MAX);
  EXPECT_EQ(on_trust + 10 + counted_when_it_claims_all("r1", "r2"), 200U);
}

}  // namespace
}  // namespace relaymesh::testing
