// Sessions on networks unlike the examples, and through changes of map. All times are virtual.

#include <gmock/gmock.h>

#include "protocol/small_mesh.h"
#include "wire/messages.h"

namespace relaymesh::testing {
namespace {

using network::FailureUnit;
using protocol::SessionState;
using ::testing::IsEmpty;

constexpr NodeId kFrom{0};
constexpr NodeId kTo{1};

/// Separate chains of relays on one-way links between two banks. Each chain is one carrier's.
struct Chains {
  const char* name = "";
  uint32_t count = 2;
  uint32_t length = 2;
  uint32_t z = 1;
  FailureUnit unit = FailureUnit::kRelay;
  double price_per_gb = 0.01;
  double capacity_mbps = 1000;
  double latency_ms = 2;
  double mbps = 1;

  [[nodiscard]] NodeId relay(uint32_t chain, uint32_t place) const {
    return static_cast<NodeId>(2 + chain * length + place);
  }
  [[nodiscard]] network::Session session() const { return {kFrom, kTo, mbps, z, unit}; }
  [[nodiscard]] network::Network network() const {
    std::vector<network::Node> nodes{{"from", network::NodeKind::kSite, "", "", 1e4},
                                     {"to", network::NodeKind::kSite, "", "", 1e4}};
    std::vector<network::Link> links;
    for (uint32_t chain = 0; chain < count; ++chain) {
      for (uint32_t place = 0; place <= length; ++place) {
        links.push_back({place == 0 ? kFrom : relay(chain, place - 1), place == length ? kTo : relay(chain, place),
                         price_per_gb, capacity_mbps, latency_ms});
        if (place < length)
          nodes.push_back({std::to_string(nodes.size()), network::NodeKind::kRelay, std::to_string(chain), "", 1e4});
      }
    }
    return {nodes, links, {session()}};
  }
};

void PrintTo(const Chains& chains, std::ostream* out) { *out << chains.name; }

class OddNetwork : public ::testing::TestWithParam<Chains> {};

TEST_P(OddNetwork, DeliversWithZRelaysDropping) {
  const Chains& chains = GetParam();
  StreamMesh mesh(chains.network(), chains.session());
  const auto bytes = static_cast<uint64_t>(std::min(chains.capacity_mbps * 1e6, 3e6));
  mesh.offer(bytes);
  ASSERT_TRUE(mesh.drain(30s));
  for (uint32_t chain = 0; chain < chains.z; ++chain)
    mesh.misbehave(chains.relay(chain, chains.length - 1), adversary::Misbehaviour::kDrop);
  for (int batch = 0; batch < 3; ++batch) {
    mesh.offer(bytes);
    ASSERT_TRUE(mesh.drain(30s));
    mesh.mesh.time.run_for(2s);
  }
  EXPECT_EQ(mesh.report().resent_generations, 0U);
  EXPECT_FALSE(mesh.has_refused_or_doubted());
}

INSTANTIATE_TEST_SUITE_P(, OddNetwork,
                         ::testing::Values(Chains{.name = "one_relay", .count = 1, .length = 1, .z = 0},
                                           Chains{.name = "z_3", .count = 5, .z = 3},
                                           Chains{.name = "free", .count = 3, .price_per_gb = 0, .latency_ms = 0},
                                           Chains{.name = "long", .length = 120},
                                           Chains{.name = "wide", .count = 60, .length = 1},
                                           Chains{.name = "carriers", .count = 3, .unit = FailureUnit::kCarrier},
                                           Chains{.name = "far", .latency_ms = 300},
                                           Chains{.name = "very_narrow", .capacity_mbps = 0.25, .mbps = 0.1},
                                           Chains{.name = "narrow", .capacity_mbps = 2, .mbps = 0.1},
                                           Chains{.name = "nothing_reserved", .mbps = 0}),
                         ::testing::PrintToStringParamName());

TEST(CutFarFromBothBanks, HoldsBatchesWhileTheSilenceIsTooYoungToRefuseThem) {
  const Chains chains{.count = 3, .length = 3};
  StreamMesh mesh(chains.network(), chains.session());
  mesh.run_traffic(1s, 20);
  for (uint32_t chain : {0, 1}) mesh.process(chains.relay(chain, 1)).pause();
  mesh.run_traffic(1200ms, 20);
  ASSERT_EQ(mesh.report().state, SessionState::kDegraded);
  const uint64_t generations = mesh.report().generations;
  mesh.run_traffic(3s, 20);
  EXPECT_EQ(mesh.report().generations, generations);
  EXPECT_TRUE(mesh.report().checking_routes);

  mesh.process(chains.relay(0, 1)).resume();
  EXPECT_TRUE(mesh.drain());
}

TEST(Policy, KeepsASessionsMessagesOffTheRelaysThatItAvoids) {
  const Chains chains{.count = 3};
  network::Session session = chains.session();
  session.policy.avoid = {"carrier:0"};
  StreamMesh mesh(chains.network(), session);
  size_t frames = 0;
  mesh.mesh.on_send = [&](const VirtualNode&, NodeId to, const wire::Frame& frame) {
    const wire::ParsedFrame parsed = wire::parse_frame(wire::join(frame)).value();
    const auto* envelope = std::get_if<wire::Envelope>(&parsed);
    const bool is_the_sessions = envelope != nullptr && envelope->cargo == wire::Cargo::kMessage;
    frames += is_the_sessions && to == chains.relay(0, 0) ? 1 : 0;
  };
  mesh.run_traffic(1s, 20);
  // Both ends then try every route that they may.
  mesh.kill(kTo);
  mesh.run_traffic(3s, 1);
  mesh.start(kTo);
  EXPECT_TRUE(mesh.drain());
  EXPECT_EQ(frames, 0U);
}

/// Gives the sender the mesh's map with some change.
void change_map(StreamMesh& mesh, const std::function<void(network::Map&)>& change) {
  auto map = std::make_shared<network::Map>(*mesh.mesh.map());
  change(*map);
  mesh.sender().endpoint->set_map(map, mesh.mesh.credentials(mesh.session.from));
  mesh.mesh.time.run_for(10ms);
}

TEST(NewMap, ThatFailsTheCutConditionIsInfeasibleWhateverTheOldAdvice) {
  const Chains chains{.mbps = 100};
  StreamMesh mesh(chains.network(), chains.session());
  const std::array<std::function<void(network::Map&)>, 2> changes{
      [&](network::Map& map) { map.enrolments[index(chains.relay(0, 1))].keys.clear(); },
      [&](network::Map& map) { map.network = Chains{.capacity_mbps = 50, .mbps = 100}.network(); }};
  for (const auto& change : changes) {
    change_map(mesh, change);
    const uint64_t generations = mesh.report().generations;
    mesh.offer(100'000);
    mesh.mesh.time.run_for(1s);
    EXPECT_EQ(mesh.report().state, SessionState::kInfeasible);
    EXPECT_EQ(mesh.report().generations, generations);
    change_map(mesh, [](network::Map&) {});
    EXPECT_TRUE(mesh.drain());
  }
}

TEST(NewMap, ALinkStillRecoversWhenTheSessionThatFoundItFailingHasGone) {
  StreamMesh mesh(small_network(), small_session(1));
  change_map(mesh, [&](network::Map& map) {
    map.network = {map.network.nodes(), map.network.links(), {small_session(2), mesh.session}};
  });
  const NodeId uplink = mesh.mesh.network().neighbours(mesh.session.from).front();
  mesh.kill(uplink);
  mesh.mesh.time.run_for(1s);
  change_map(mesh, [](network::Map&) {});
  mesh.start(uplink);
  mesh.run_traffic(10s, 1);
  EXPECT_THAT(mesh.sender().endpoint->health().failing_links, IsEmpty());
}

TEST(NewMap, ASessionMayLeaveAndReturnInTheMiddleOfABurst) {
  StreamMesh mesh(small_network(), small_session(1));
  for (const Duration after : {1ms, 30ms, 200ms}) {
    mesh.offer(8'000'000);
    mesh.mesh.time.run_for(after);
    change_map(mesh, [](network::Map&) {});
    change_map(mesh, [](network::Map& map) { map.network = {map.network.nodes(), map.network.links(), {}}; });
    EXPECT_EQ(mesh.channel(), nullptr);
    mesh.mesh.time.run_for(1s);
    change_map(mesh, [](network::Map&) {});
    EXPECT_TRUE(mesh.drain());
  }
}

/// Takes out, drains and revokes parts at random, and changes what the session asks for.
void scramble(network::Map& map, Random& random) {
  std::vector<network::Link> links = map.network.links();
  const uint64_t one_in = 3 + random.below(30);
  std::erase_if(links, [&](const network::Link&) { return random.below(one_in) == 0; });
  for (size_t node = 0; node < map.enrolments.size(); ++node) {
    map.enrolments[node].draining = map.network.is_relay(static_cast<NodeId>(node)) && random.below(30) == 0;
    if (random.below(60) == 0) map.enrolments[node].keys.clear();
  }
  network::Session session = map.network.sessions().front();
  session.z = random.below(4);
  session.unit = random.below(3) == 0 ? FailureUnit::kCarrier : FailureUnit::kRelay;
  session.surplus = random.below(3) == 0 ? network::Surplus::kStandby : network::Surplus::kFull;
  map.network = {map.network.nodes(), links, {session}};
}

class ChangingMap : public ::testing::TestWithParam<uint64_t> {};

TEST_P(ChangingMap, LeavesNothingBehindOnceTheMapAndTheRelaysAreAsTheyWere) {
  StreamMesh mesh(small_network(), small_session(1), {}, GetParam());
  Random random = Random::from_seed(GetParam());
  for (int change = 0; change < 8; ++change) {
    const std::vector<planner::PlanLink> links = mesh.report().plan.links;
    const NodeId bad = links.empty() ? mesh.session.to : links[random.below(links.size())].to;
    if (bad != mesh.session.to)
      mesh.misbehave(bad, static_cast<adversary::Misbehaviour>(random.below(adversary::kMisbehaviourNames.size())));
    mesh.run_traffic(random.below(100) * 10ms, 20);
    change_map(mesh, [&](network::Map& map) { scramble(map, random); });
    mesh.run_traffic(random.below(50) * 10ms, 20);
    if (bad != mesh.session.to) mesh.misbehave(bad, std::nullopt);
  }
  change_map(mesh, [](network::Map&) {});
  EXPECT_TRUE(mesh.drain());
  mesh.mesh.time.run_for(20s);
  EXPECT_EQ(mesh.report().state, SessionState::kProtected);
  EXPECT_THAT(mesh.sender().endpoint->health().failing_links, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, ChangingMap, ::testing::Range<uint64_t>(1, 7));

/// The first relay of one chain is bad, and only does what a test makes it.
class BadUplink : public ::testing::Test {
 protected:
  /// Records all that the bad relay sends to one side.
  void record(NodeId to) {
    mesh.mesh.on_send = [this, to](const VirtualNode& from, NodeId next, const wire::Frame& frame) {
      if (from.id() == bad && next == to) recorded.push_back(frame);
    };
  }

  const Chains chains{.length = 1, .mbps = 400};
  StreamMesh mesh{chains.network(), chains.session()};
  const NodeId bad = chains.relay(0, 0);
  const NodeId good = chains.relay(1, 0);
  std::vector<wire::Frame> recorded;
};

TEST_F(BadUplink, ThatReadsSlowlyCannotHoldASessionBelowItsReservedRate) {
  constexpr uint64_t kBytes = 200'000'000;
  // It passes on no marks that would give it away.
  mesh.misbehave(bad, adversary::Misbehaviour::kDrop);
  mesh.offer(kBytes);
  const Instant start = mesh.mesh.time.now();
  while (mesh.delivered_bytes < kBytes && mesh.mesh.time.now() < start + 20s) {
    for (const bool stalled : {true, false}) {
      mesh.process(bad).stall_reading(kFrom, stalled);
      mesh.mesh.time.run_for(stalled ? 250ms : 1ms);
    }
  }
  EXPECT_LE(to_seconds(mesh.mesh.time.now() - start), 1.5 * kBytes * 8 / (chains.mbps * 1e6));
}

TEST_F(BadUplink, AnOldAcknowledgementDoesNotEndThePolling) {
  // The bad relay keeps back its copy of an acknowledgement.
  mesh.mesh.cut(bad, kFrom);
  mesh.offer(1000);
  ASSERT_TRUE(mesh.drain());
  mesh.mesh.time.run_for(200ms);
  // A broken connection loses the next generation and the first poll for it. Then the old copy comes.
  for (const NodeId relay : {bad, good}) mesh.mesh.cut(relay, kTo);
  mesh.offer(1000);
  mesh.mesh.time.run_for(50ms);
  record(kTo);
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return !recorded.empty(); }, 1s));
  mesh.mesh.time.run_for(5ms);
  for (const NodeId relay : {bad, good}) {
    mesh.mesh.reset(relay, kTo);
    mesh.mesh.cut(relay, kTo, false);
  }
  mesh.mesh.cut(bad, kFrom, false);
  EXPECT_TRUE(mesh.drain(5s));
}

TEST_F(BadUplink, AReplayedOrHeldBackHandshakeRevivesNoEarlierSender) {
  record(kTo);
  mesh.kill(kFrom);
  mesh.mesh.cut(bad, kTo);
  mesh.start(kFrom);
  mesh.offer(1000);
  ASSERT_TRUE(mesh.drain());
  mesh.kill(kFrom);
  mesh.start(kFrom);
  mesh.offer(1000);
  ASSERT_TRUE(mesh.drain());

  // The receiver now hears the whole of the dead sender's handshake and data, and then all of it again.
  const protocol::SendChannel* channel = mesh.channel();
  mesh.mesh.cut(bad, kTo, false);
  const std::vector<wire::Frame> held = std::exchange(recorded, {});
  ASSERT_GE(held.size(), 4U);
  for (const wire::Frame& frame : held) mesh.process(bad).send(kTo, frame);
  mesh.mesh.time.run_for(1s);
  mesh.offer(1000);
  EXPECT_TRUE(mesh.drain(100ms));
  EXPECT_EQ(mesh.channel(), channel);
  EXPECT_EQ(mesh.report().stream_bytes, 2000U) << "a new handshake would have sent some again";
  EXPECT_FALSE(mesh.sender().displaced);
}

}  // namespace
}  // namespace relaymesh::testing
