// Acknowledgements that take one route. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

class OneRoute : public ::testing::Test {
 protected:
  OneRoute() {
    net.mesh.on_arrival = [this](NodeId from, Buffer frame) {
      const auto parsed = wire::parse_frame(frame);
      const auto* envelope = parsed ? std::get_if<wire::Envelope>(&*parsed) : nullptr;
      if (envelope == nullptr) return;
      if (envelope->cargo == wire::Cargo::kTrace && envelope->route.back() == net.session.to) ++traces;
      if (envelope->cargo != wire::Cargo::kMessage || envelope->route.front() != net.session.to) return;
      if (from == net.session.to) ++copies[envelope->route[1]];
      if (from == thief) frame.writable().back() ^= 1;
    };
  }

  void send(int batches, uint64_t bytes, Duration gap) {
    copies.clear();
    traces = 0;
    for (int batch = 0; batch < batches; ++batch) {
      net.offer(bytes);
      net.mesh.time.run_for(gap);
    }
  }

  std::map<NodeId, int> copies;  ///< By their first relay.
  int traces = 0;
  std::optional<NodeId> thief;  ///< Spoils acknowledgements, and nothing else.
  StreamMesh net{small_network(), small_session(1)};
};

TEST_F(OneRoute, ServesWhileGenerationsComeWholeAndTheyStandForChecks) {
  send(5, 100'000, 900ms);
  send(20, 100'000, 900ms);
  ASSERT_EQ(copies.size(), 1U);
  EXPECT_EQ(copies.begin()->second, 20);
  EXPECT_EQ(traces, 0);
}

TEST_F(OneRoute, ServesBatchesThatHaveABatchingDelayToo) {
  net.channel()->await_status(true);
  send(200, 1'000, 60ms);
  send(200, 1'000, 60ms);
  EXPECT_EQ(copies.size(), 1U);
}

TEST_F(OneRoute, OnlyAnAwaitedStatusSkipsTheGapBetweenAcknowledgements) {
  const auto gap_before = [this](protocol::Urgency urgency) {
    send(5, 100'000, 900ms);
    std::vector<Instant> arrivals;
    net.mesh.on_arrival = [&](NodeId from, const Buffer&) {
      if (from == net.session.to) arrivals.push_back(net.mesh.time.now());
    };
    for (const protocol::Urgency each : {protocol::Urgency::kUrgent, urgency}) {
      net.receive_channel()->set_status(Bytes(140), each);
      net.mesh.time.run_for(1ms);
    }
    net.mesh.time.run_for(100ms);
    net.mesh.on_arrival = [](NodeId, const Buffer&) {};
    EXPECT_EQ(arrivals.size(), 2U);
    return arrivals.at(1) - arrivals.at(0);
  };
  EXPECT_GT(gap_before(protocol::Urgency::kUrgent), 14ms);
  EXPECT_LT(gap_before(protocol::Urgency::kAwaited), 2ms);
}

TEST_F(OneRoute, ServesNewsOfACollectionOnlyWhileTheSenderWouldSoonAskForIt) {
  const auto routes_for = [this](protocol::Urgency urgency, Duration after_traffic) {
    send(5, 100'000, 900ms);
    net.mesh.time.run_for(after_traffic);
    copies.clear();
    net.receive_channel()->set_status(Bytes(140), urgency);
    net.mesh.time.run_for(5s);
    return copies.size();
  };
  EXPECT_EQ(routes_for(protocol::Urgency::kRoutine, 1s), 1U);
  EXPECT_EQ(routes_for(protocol::Urgency::kRoutine, 10s), 2U);
  EXPECT_EQ(routes_for(protocol::Urgency::kUnasked, 1s), 2U);
}

TEST_F(OneRoute, IsLeftBeforeTheSenderAsksIfItsRelayDropsSymbolsToo) {
  send(5, 100'000, 500ms);
  send(1, 100'000, 500ms);
  const NodeId relay = copies.begin()->first;
  ASSERT_TRUE(net.plan_uses(relay));
  const Duration usual = net.report().round_trip;
  net.misbehave(relay, adversary::Misbehaviour::kDrop);
  send(1, 100'000, usual + 20ms);
  EXPECT_EQ(net.report().in_flight_bytes, 0U);
}

TEST_F(OneRoute, CannotBeUsedToSlowTheSessionOrMakeItResend) {
  const auto bytes = static_cast<uint64_t>(net.session.mbps * 1e6 / 8 / 10);
  send(10, bytes, 100ms);
  send(10, bytes, 100ms);
  ASSERT_EQ(copies.size(), 1U);
  thief = copies.begin()->first;
  for (int second = 0; second < 40; ++second) {
    send(10, bytes, 100ms);
    ASSERT_LE(net.offered_bytes - net.delivered_bytes, 2 * bytes) << second;
    ASSERT_LE(net.report().in_flight_bytes, 8 * bytes) << second;
  }
  EXPECT_EQ(net.report().resent_generations, 0U);
  EXPECT_FALSE(net.has_refused_or_doubted());
}

}  // namespace
}  // namespace relaymesh::testing
