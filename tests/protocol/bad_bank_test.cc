// What an enrolled bank can make a relay do, and what that leaves for another bank.

#include <gmock/gmock.h>

#include "protocol/hand_mesh.h"
#include "protocol/plans/meter.h"

namespace relaymesh::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr NodeId kBad{0};
constexpr NodeId kFirst{1};
constexpr NodeId kSecond{2};
constexpr NodeId kThird{3};
constexpr NodeId kReceiver{4};
constexpr NodeId kBystander{5};

/// Both banks declare 100 Mbit/s to the receiver, and share the link from the first relay to the second.
network::Network shared_link() {
  const network::Network links = hand_network({"bad", "first", "second", "third", "receiver", "bystander"}, kReceiver,
                                              {{kBad, kFirst},
                                               {kBad, kThird},
                                               {kBystander, kFirst},
                                               {kFirst, kSecond},
                                               {kSecond, kFirst},
                                               {kThird, kFirst},
                                               {kFirst, kBystander},
                                               {kSecond, kReceiver}});
  return {links.nodes(), links.links(), {{kBad, kReceiver, 100}, {kBystander, kReceiver, 100}}};
}

wire::Plan chain(const wire::Route& route, uint8_t symbols = 1) {
  wire::Plan plan{.source_symbols = 1, .vertices = route};
  for (size_t to = 1; to < route.size(); ++to)
    plan.edges.push_back({static_cast<uint8_t>(to - 1), static_cast<uint8_t>(to), symbols});
  return plan;
}

/// As many stripes as a plan can have, all on one route.
wire::Plan many_stripes() {
  wire::Plan plan{.source_symbols = 1, .vertices = {kBad}};
  constexpr uint8_t kLast = 253;
  for (uint8_t first = 1; first < kLast; first += 2) {
    const auto second = static_cast<uint8_t>(first + 1);
    plan.vertices.insert(plan.vertices.end(), {kFirst, kSecond});
    plan.edges.insert(plan.edges.end(), {{0, first, 1}, {first, second, 1}, {second, kLast, 1}});
  }
  plan.vertices.push_back(kReceiver);
  return plan;
}

class BadBank : public ::testing::Test {
 protected:
  bool is_installed(const wire::Plan& laid) {
    const HandPlan plan(bad, laid);
    bad.pass_to(first);
    return first.exchange.plans.find(plan.id()) != nullptr;
  }
  /// The bytes of symbols of this plan among the next frames that the shared link takes, and of all frames.
  std::pair<double, double> share_of(wire::PlanId plan, int frames) {
    first.take(kSecond);
    first.make_room(kSecond, frames);
    std::pair<double, double> bytes;
    for (const wire::Frame& frame : first.take(kSecond)) {
      const auto symbols = wire::summarise(frame.head);
      if (symbols && symbols->plan == plan) bytes.first += static_cast<double>(frame.size());
      bytes.second += static_cast<double>(frame.size());
    }
    return bytes;
  }
  void send_from_bystander(int generations, size_t bytes) {
    for (int generation = 0; generation < generations; ++generation) modest.send(sent++, bytes);
    bystander.pass_to(first);
  }
  /// Past its sender's own checks.
  void inject(wire::Route route, size_t place, size_t bytes = 1) {
    wire::Envelope envelope{{}, std::move(route), {bad.exchange.context.clock.read(), ++sent}, {}, Bytes(bytes)};
    envelope.macs.resize(envelope.route.size() - place);
    protocol::write_macs(bad.exchange.context.keyring, envelope);
    first.hear(kBad, wire::encode(envelope));
  }

  VirtualMesh mesh{shared_link()};
  HandNode bad{mesh, kBad};
  HandNode first{mesh, kFirst};
  HandNode second{mesh, kSecond};
  HandNode bystander{mesh, kBystander};
  HandPlan modest{bystander, chain({kBystander, kFirst, kSecond, kReceiver})};
  uint64_t sent = 0;
};

TEST_F(BadBank, GetsNoPlanInstalledThatTheMapDoesNotAllow) {
  const wire::Route route{kBad, kFirst, kSecond, kReceiver};
  EXPECT_TRUE(is_installed(chain(route)));
  EXPECT_TRUE(is_installed(chain({kBad, kFirst, kSecond}))) << "a probe needs no session";
  EXPECT_FALSE(is_installed(chain({kBad, kFirst, kSecond, kFirst, kSecond, kReceiver}))) << "a loop";
  EXPECT_FALSE(is_installed(chain({kBad, kFirst, kThird}))) << "against a link's direction";
  EXPECT_FALSE(is_installed(chain({kBad, kFirst, kBystander, kReceiver}))) << "through a bank";
  for (const bool recoded : {false, true}) {
    wire::Plan parallel = chain(route);
    parallel.recoded = recoded;
    parallel.edges.resize(400, parallel.edges[1]);
    EXPECT_FALSE(is_installed(parallel)) << "one frame would become hundreds";

    wire::Plan repeated = chain({kBad, kFirst, kSecond, kFirst, kReceiver});
    repeated.recoded = recoded;
    repeated.edges = {{0, 1, 1}, {1, 2, 1}, {2, 4, 1}};
    EXPECT_FALSE(is_installed(repeated)) << "a station that does nothing";
  }
  wire::Plan forking{.source_symbols = 1,
                     .recoded = true,
                     .vertices = {kBad, kThird, kFirst, kBystander},
                     .edges = {{0, 1, 1}, {0, 2, 1}, {1, 2, 1}, {2, 3, 1}}};
  EXPECT_FALSE(is_installed(forking)) << "it has no such session";
  forking.session_entry = network::session_entry(*mesh.map(), *mesh.network().find_session(kBad, kReceiver));
  EXPECT_FALSE(is_installed(forking)) << "that is another session's entry";
}

TEST_F(BadBank, LosesItsPlansWithItsSession) {
  const HandPlan plan(bad, many_stripes());
  bad.pass_to(first);
  ASSERT_NE(first.exchange.plans.find(plan.id()), nullptr);
  network::Map map = *mesh.map();
  map.network = {map.network.nodes(), map.network.links(), {}};
  first.exchange.set_keyring({std::make_shared<network::Map>(map), mesh.credentials(kFirst)});
  EXPECT_EQ(first.exchange.plans.find(plan.id()), nullptr);
}

TEST_F(BadBank, FillsOnlyItsOwnShareOfPlansOnALink) {
  bystander.pass_to(first);
  first.pass_to(second);
  for (int count = 0; count < 100; ++count) {
    is_installed(many_stripes());
    first.pass_to(second);
  }
  EXPECT_LT(second.exchange.counters().plans, 25U) << "each is 126 stations";
  EXPECT_NE(second.exchange.plans.find(modest.id()), nullptr);
}

TEST_F(BadBank, UsesUpOnlyItsOwnChecksOfPlans) {
  const wire::Frame genuine = bystander.take(kFirst).at(0);
  wire::SignedPlan plan{chain({kBad, kFirst, kSecond})};
  for (int count = 0; count < 17'000; ++count) second.hear(kFirst, wire::encode(plan));
  EXPECT_GT(second.dropped("over_budget"), 0U);
  second.hear(kFirst, genuine);
  EXPECT_NE(second.exchange.plans.find(modest.id()), nullptr);
}

TEST_F(BadBank, CannotPassTheCapOnGenerationsByCountingDown) {
  HandPlan plan(bad, chain({kBad, kFirst, kSecond, kReceiver}));
  size_t forwarded = 0;
  for (uint64_t generation = 20'000; generation > 0; --generation) {
    plan.send(generation, 1);
    bad.pass_to(first);
    forwarded += first.take(kSecond).size();
  }
  EXPECT_LT(forwarded, 17'000U);
}

TEST_F(BadBank, GetsNoMoreOfABusyLinkThanTheMapDeclares) {
  HandPlan greedy(bad, chain({kBad, kFirst, kSecond, kReceiver}, 20));
  first.make_room(kSecond, 0);
  for (uint64_t generation = 0; generation < 100; ++generation) greedy.send(generation, 500);
  bad.pass_to(first);
  send_from_bystander(100, 10'000);
  const auto [own, all] = share_of(modest.id(), 100);
  EXPECT_GT(own / all, 0.45);
}

TEST_F(BadBank, ThatFloodsMessagesNeitherStarvesSymbolsNorCrowdsOutOtherMessages) {
  first.make_room(kSecond, 0);
  for (int count = 0; count < 60; ++count) inject({kBad, kFirst, kSecond, kReceiver}, 1, 30'000);
  for (int count = 0; count < 60; ++count) inject({kBad, kFirst, kSecond}, 1, 30'000);
  bystander.exchange.courier.send({kBystander, kFirst, kSecond, kReceiver}, Bytes(30'000, 1));
  send_from_bystander(100, 30'000);
  first.make_room(kSecond, 8);
  const auto is_bystanders = [](const wire::Frame& frame) {
    return frame.head.size() > 30'000 && frame.head.back() == 1;
  };
  EXPECT_EQ(std::ranges::count_if(first.take(kSecond), is_bystanders), 1);
  const auto [own, all] = share_of(modest.id(), 80);
  EXPECT_GT(own / all, 0.9);
}

TEST_F(BadBank, ThatDrawsLargeAnswersLeavesItsPeerRoomForOtherBanks) {
  for (int count = 0; count < 600; ++count) bystander.exchange.courier.send({kBystander, kFirst, kBad}, Bytes(30'000));
  bystander.exchange.courier.send({kBystander, kFirst, kSecond, kReceiver}, Bytes(30'000));
  bystander.pass_to(first);
  EXPECT_THAT(first.take(kSecond), SizeIs(2)) << "its plan, and the message";
}

TEST_F(BadBank, GetsNoOddRouteCarried) {
  inject({kBad, kThird, kFirst, kThird, kBad, kFirst, kSecond, kReceiver}, 5);
  inject({kBad, kFirst, kSecond, kFirst, kSecond, kReceiver}, 1);
  inject({kBystander, kThird, kBad, kFirst, kSecond}, 3);
  inject({kBad, kFirst, kSecond, kReceiver, kThird}, 1);
  EXPECT_THAT(first.take(kSecond), IsEmpty());
}

TEST_F(BadBank, ChargesItsPeerOnlyOnRoutesThatThePeerNamedAndOnlyALittle) {
  const protocol::Keyring& keyring = bystander.exchange.context.keyring;
  const protocol::Health health(mesh.time, keyring, [] {});
  protocol::Meter meter(keyring, health);
  const auto charge = [&](const wire::Route& route) {
    for (int copy = 0; copy < 1000; ++copy) meter.count_envelope(kBad, {{}, route, {}, {{}}, Bytes(30'000)});
    uint64_t bytes = 0;
    for (const protocol::LinkUsage& usage : meter.take_usage()) bytes += usage.bytes;
    return bytes;
  };
  meter.name_route({kBystander, kFirst, kBad});
  EXPECT_EQ(charge({kBad, kFirst, kBystander}), 0U) << "nothing was asked for";
  meter.expect(kBad, 60'000'000);
  EXPECT_EQ(charge({kBad, kThird, kFirst, kBystander}), 0U);
  const uint64_t named = charge({kBad, kFirst, kBystander});
  EXPECT_GT(named, 0U);
  EXPECT_LT(named, 3'000'000U) << "of 60 MB";
}

TEST_F(BadBank, CannotSpeakAsAnotherWithARelaysWithdrawnKey) {
  network::Map map = *mesh.map();
  network::Credentials credentials = mesh.credentials(kFirst);
  credentials.keys.push_back(crypto::Identity::generate(mesh.time.random()));
  map.enrolments[index(kFirst)].keys = {credentials.keys.back().public_key()};
  first.exchange.set_keyring({std::make_shared<network::Map>(map), credentials});

  protocol::Keyring stolen(mesh.map(), mesh.credentials(kFirst));
  wire::Envelope forged{{}, {kBystander, kThird, kFirst, kSecond}, {{1}, 1}, {{}, {}}};
  forged.macs[0] = stolen.mac(kBystander, wire::authenticated_bytes(forged, 0));
  first.hear(kThird, wire::encode(forged));
  EXPECT_EQ(first.dropped("bad_mac"), 1U);
}

}  // namespace
}  // namespace relaymesh::testing
