// All times are virtual.

#include <gmock/gmock.h>

#include "planner/stripes.h"
#include "protocol/blame/health.h"
#include "protocol/drawn_network.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

using protocol::SessionState;

/// Each bank has three uplinks, and each of those reaches all six cables.
const network::Network& ocean() {
  static const network::Network network = network::load_network(RELAYMESH_SOURCE_DIR "/examples/ocean").value();
  return network;
}

NodeId id(std::string_view name) { return ocean().find_node(name).value(); }

TEST(WrongRefusal, AnUplinkThatReturnsIsReopenedThoughTwoOfItsNeighboursStayDead) {
  StreamMesh mesh(ocean(), *ocean().find_session(id("london"), id("newyork")));
  mesh.run_traffic(500ms, 1);
  for (const char* relay : {"elm-bude", "cedar-bude", "birch-london", "cedar-london"}) mesh.kill(id(relay));
  mesh.run_traffic(3s, 1);
  ASSERT_EQ(mesh.report().state, SessionState::kInfeasible);

  mesh.start(id("birch-london"));
  const planner::Conditions dead{.closed_relays = {id("elm-bude"), id("cedar-bude"), id("cedar-london")}};
  ASSERT_TRUE(planner::plan_stripes(ocean(), mesh.session, dead).has_value());
  mesh.offer(1000);
  EXPECT_TRUE(mesh.drain(600s));
  EXPECT_EQ(mesh.report().state, SessionState::kProtected);
}

TEST(WrongRefusal, ARelayWhoseNeighboursAreDeadIsNotTakenForDeadItself) {
  DrawnNetwork drawn("a-r1 r1-r2 r1-r3 r1-r4 r1-r5 r1-r6 r1-r7 r1-r8$ r2-b r3-b r4-b r5-b r6-b r7-b r8-b$");
  std::vector<network::Link> links = drawn.network().links();
  for (network::Link& link : links) link.latency_ms = 60;
  network::Session session = drawn.session();
  session.z = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    StreamMesh mesh({drawn.network().nodes(), links, {}}, session, {}, seed);
    trickle(mesh, 2s);
    for (const char* relay : {"r2", "r3", "r4", "r5", "r6", "r7"}) mesh.process(drawn[relay]).pause();
    trickle(mesh, 8s);
    EXPECT_FALSE(mesh.has_refused_or_doubted()) << seed;
    EXPECT_TRUE(mesh.drain(2s)) << seed;
  }
}

/// Dead cables and honest uplinks accuse each other alike, so the first guess at who is dead is often wrong.
TEST(WrongRefusal, EndsOnceAnUplinkReturnsWhicheverCablesAreDead) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random = Random::from_seed(seed);
    const auto draw = [&](std::vector<std::string> from, size_t count) {
      while (from.size() > count) from.erase(from.begin() + static_cast<ptrdiff_t>(random.below(from.size())));
      return from;
    };
    const auto uplinks = draw({"alder-london", "birch-london", "cedar-london"}, 2);
    const auto cables = draw({"alder-bude", "birch-bude", "cedar-bude", "elm-bude", "fir-bude", "oak-bude"}, 3);
    StreamMesh mesh(ocean(), *ocean().find_session(id("london"), id("newyork")), {}, seed);
    mesh.run_traffic(500ms, 1);
    for (const auto& relays : seed % 2 == 0 ? std::array{uplinks, cables} : std::array{cables, uplinks}) {
      for (const std::string& relay : relays) mesh.kill(id(relay));
      mesh.run_traffic(2s, 1);
    }
    mesh.start(id(uplinks[random.below(2)]));
    EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.report().state == SessionState::kProtected; }, 15s)) << seed;
    mesh.offer(1000);
    EXPECT_TRUE(mesh.drain()) << seed;
  }
}

TEST(RightRefusal, ARelayStaysClosedWhenItsAccusersFindASecondOneDead) {
  VirtualMesh mesh(ocean(), 1);
  VirtualNode& node = mesh.spawn(id("london"));
  const protocol::Keyring keyring(mesh.map(), mesh.credentials(id("london")));
  protocol::Health health(node, keyring, [] {});
  const auto accuse = [&](std::string_view relay, std::initializer_list<std::string_view> accusers) {
    mesh.time.run_for(1ms);
    for (std::string_view accuser : accusers)
      health.fail({id(accuser), id(relay)}, protocol::LinkFault::kDown, node.now());
  };
  accuse("birch-newyork", {"alder-shirley", "birch-shirley"});
  accuse("alder-newyork", {"elm-shirley", "fir-shirley"});
  accuse("alder-newyork", {"alder-shirley", "birch-shirley"});
  EXPECT_EQ(health.conditions().closed_relays, (std::set{id("alder-newyork"), id("birch-newyork")}));
}

TEST(WrongName, OneCarriersRelaysAreOneAccuserWhereZCountsCarriers) {
  for (const network::FailureUnit unit : {network::FailureUnit::kRelay, network::FailureUnit::kCarrier}) {
    std::vector<network::Node> nodes = ocean().nodes();
    nodes[index(id("birch-shirley"))].carrier = nodes[index(id("alder-shirley"))].carrier;
    VirtualMesh mesh({nodes, ocean().links(), {{id("london"), id("newyork"), 10, 1, unit}}});
    VirtualNode& node = mesh.spawn(id("london"));
    const protocol::Keyring keyring(mesh.map(), mesh.credentials(id("london")));
    protocol::Health health(node, keyring, [] {});
    const auto accuse = [&](std::string_view accuser) {
      health.on_report(id(accuser), id("cedar-newyork"), true);
      mesh.time.run_for(3s);
      return health.report().suspects.size();
    };
    EXPECT_EQ(accuse("alder-shirley"), 0U);
    EXPECT_EQ(accuse("birch-shirley"), unit == network::FailureUnit::kRelay ? 1U : 0U);
    EXPECT_EQ(accuse("elm-shirley"), 1U);
  }
}

TEST(WrongName, AnOutageInACongestedMeshMustOutlastAnyStarvation) {
  VirtualMesh mesh(ocean(), 1);
  VirtualNode& node = mesh.spawn(id("london"));
  const protocol::Keyring keyring(mesh.map(), mesh.credentials(id("london")));
  protocol::Health health(node, keyring, [] {});
  const auto suspects_after = [&](Duration time) {
    for (const Instant until = node.now() + time; node.now() < until; mesh.time.run_for(100ms)) {
      for (const std::string carrier : {"alder", "birch", "cedar", "elm", "fir"})
        health.answered_late({id(carrier + "-bude"), id(carrier + "-shirley")}, 500ms);
    }
    return health.report().suspects.size();
  };
  for (const char* accuser : {"alder-london", "birch-london", "cedar-london"})
    health.on_report(id(accuser), id("oak-bude"), true);
  EXPECT_EQ(suspects_after(10s), 0U);
  EXPECT_EQ(suspects_after(11s), 1U);
}

TEST(RightRefusal, LastsWhileTwoUplinksStaySilent) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    StreamMesh mesh(small_network(), small_session(1), {}, seed);
    const std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(mesh.session.to);
    for (uint64_t place : {seed, seed + 1}) {
      mesh.process(uplinks[place % uplinks.size()]).pause();
      mesh.run_traffic(900ms, 0);
    }
    mesh.run_traffic(18s, 0.5);
    const std::vector<SessionState>& states = mesh.sender().states;
    EXPECT_EQ(std::ranges::count(states, SessionState::kInfeasible), 1) << seed;
    EXPECT_EQ(mesh.report().state, SessionState::kInfeasible) << seed;
  }
}

TEST(WrongRefusal, ASenderThatWasPausedTestsAgainBeforeItRefuses) {
  StreamMesh mesh(ocean(), *ocean().find_session(id("london"), id("newyork")));
  const auto refuses = [&] { return mesh.sender().endpoint->state(mesh.session.to) == SessionState::kInfeasible; };
  const auto pause_sender = [&](const Task& meanwhile) {
    mesh.sender().node.pause();
    meanwhile();
    mesh.mesh.time.run_for(3s);
    mesh.sender().node.resume();
  };
  mesh.run_traffic(500ms, 1);
  for (const char* relay : {"alder-newyork", "birch-newyork"}) mesh.kill(id(relay));
  mesh.run_traffic(3s, 1);
  const uint64_t generations = mesh.report().generations;
  pause_sender([] {});
  mesh.run_traffic(1s, 1);
  EXPECT_TRUE(refuses());
  EXPECT_EQ(mesh.report().generations, generations);

  pause_sender([&] { mesh.start(id("alder-newyork")); });
  EXPECT_FALSE(refuses());
  mesh.run_traffic(2s, 1, [&] { EXPECT_FALSE(refuses()); });
  EXPECT_TRUE(mesh.drain());
}

TEST(WrongRefusal, ALinkThatAcknowledgesMayStillBeCatchingUpWhenTheAttackerMovesOn) {
  StreamMesh mesh(ocean(), *ocean().find_session(id("london"), id("newyork")));
  mesh.misbehave(id("alder-london"), adversary::Misbehaviour::kStall);
  mesh.run_traffic(3s, 5);
  mesh.kill(id("birch-london"));
  mesh.run_traffic(2s, 5);
  mesh.misbehave(id("alder-london"), std::nullopt);
  EXPECT_TRUE(mesh.drain());
  EXPECT_THAT(mesh.sender().states, ::testing::Not(::testing::Contains(SessionState::kInfeasible)));
}

TEST(RightRefusal, ComesTooWhenTheRelaysAcknowledgeAllAndPassNothingOn) {
  StreamMesh mesh(ocean(), *ocean().find_session(id("london"), id("newyork")));
  for (const char* relay : {"alder-london", "birch-london"}) mesh.misbehave(id(relay), adversary::Misbehaviour::kDrop);
  mesh.run_traffic(2s, 5);
  const uint64_t generations = mesh.report().generations;
  mesh.run_traffic(11s, 5);
  EXPECT_EQ(mesh.report().generations, generations);
  EXPECT_EQ(mesh.report().state, SessionState::kInfeasible);
}

}  // namespace
}  // namespace relaymesh::testing
