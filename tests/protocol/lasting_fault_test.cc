// What a session pays while a fault lasts, on maps where recoding matters. All times are virtual.

#include <gtest/gtest.h>

#include "planner/advice_codec.h"
#include "planner/refine.h"
#include "protocol/drawn_network.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

constexpr double kPromised = 1.15;
constexpr double kWithPacketHeaders = 1.03;

/// Each bank has a few cheap uplinks, and dear cables lie between those. So may some cheap routes.
network::Network crossing(int uplinks, int cheap_routes = 0, int cables = 6) {
  std::string drawing;
  for (int up = 0; up < uplinks; ++up) {
    drawing += fmt::format(" a-ua{0} b-ub{0}", up);
    for (int cable = 0; cable < cables; ++cable) drawing += fmt::format(" ua{0}-w{1} ub{0}-e{1}", up, cable);
    if (up < cheap_routes) drawing += fmt::format(" ua{0}-cheap{0} cheap{0}-ub{0}", up);
  }
  for (int cable = 0; cable < cables; ++cable) drawing += fmt::format(" w{0}-e{0}$", cable);
  const network::Network drawn = DrawnNetwork(drawing).network();
  std::vector<network::Link> links = drawn.links();
  for (network::Link& link : links) {
    const bool is_cable = link.price_per_gb > drawn.links().front().price_per_gb;
    link.price_per_gb = is_cable ? 0.08 : 0.001;
    link.latency_ms = is_cable ? 20 : 1;
  }
  return {drawn.nodes(), links, {}};
}

network::Session session_on(const network::Network& network, uint32_t z) {
  return {*network.find_node("a"), *network.find_node("b"), 50, z};
}

/// Sends 40 Mbit/s. Gives the dollars after the first 5 s, as a share of the optimum without those relays.
double share_of_optimum(StreamMesh& mesh, const std::set<NodeId>& without, Duration time = 10s) {
  const auto send_for = [&](Duration duration) {
    for (Duration done{}; done < duration; done += 100ms) {
      mesh.offer(500'000);
      mesh.mesh.time.run_for(100ms);
    }
    EXPECT_TRUE(mesh.drain());
  };
  send_for(5s);
  const uint64_t before = mesh.offered_bytes;
  mesh.dollars = 0;
  send_for(time);
  const double per_gb = mesh.dollars / static_cast<double>(mesh.offered_bytes - before) * 1e9;
  return per_gb / planner::refine(mesh.mesh.network(), mesh.session, {without}).optimum_per_gb;
}

TEST(LinkBytes, StayNearTheOptimumsThoughFewerLinksWouldCostAsFewDollars) {
  for (const auto& [uplinks, has_fault] : {std::pair{4, false}, {5, false}, {5, true}}) {
    const network::Network network = crossing(uplinks, 0, 2 * uplinks);
    StreamMesh mesh(network, session_on(network, 1));
    const std::set dead = has_fault ? std::set{*network.find_node("e0")} : std::set<NodeId>{};
    for (const NodeId relay : dead) mesh.kill(relay);
    EXPECT_LT(share_of_optimum(mesh, dead), kPromised);
    const double link_bytes = static_cast<double>(mesh.billed_bytes) / static_cast<double>(mesh.offered_bytes);
    EXPECT_LT(link_bytes * kWithPacketHeaders / planner::refine(network, mesh.session, {dead}).optimum_link_bytes,
              kPromised)
        << uplinks << has_fault;
  }
}

TEST(LinkBytes, StayNearTheOptimumsThoughOneLinkIsCut) {
  const network::Network network = crossing(3);
  const NodeId uplink = *network.find_node("ua0");
  const NodeId cable = *network.find_node("w3");
  StreamMesh mesh(network, session_on(network, 1));
  mesh.mesh.cut(uplink, cable);
  share_of_optimum(mesh, {}, 1s);
  const uint64_t before = mesh.offered_bytes;
  mesh.billed_bytes = 0;
  share_of_optimum(mesh, {});
  const planner::Conditions cut{{}, {*network.find_link(uplink, cable), *network.find_link(cable, uplink)}};
  const double share = kWithPacketHeaders * static_cast<double>(mesh.billed_bytes) /
                       static_cast<double>(mesh.offered_bytes - before) /
                       planner::refine(network, mesh.session, cut).optimum_link_bytes;
  known_bug("too dear", [&] { EXPECT_LT(share, kPromised) << "too dear"; });
}

TEST(LastingFault, ADegradedSessionKeepsItsRecodedPlan) {
  const network::Network network = crossing(2);
  for (const char* uplink : {"ua0", "ub0"}) {
    StreamMesh mesh(network, session_on(network, 1));
    mesh.kill(*network.find_node(uplink));
    EXPECT_LT(share_of_optimum(mesh, {}), kPromised) << uplink;
    EXPECT_EQ(mesh.report().state, protocol::SessionState::kDegraded);
  }
}

TEST(LastingFault, ADegradedSessionMendsItsRecodedPlanAroundWhatItCanAvoid) {
  const network::Network network = crossing(3);
  const NodeId cable = *network.find_node("e0");
  StreamMesh mesh(network, session_on(network, 2));
  mesh.kill(*network.find_node("ub0"));
  mesh.kill(cable);
  EXPECT_LT(share_of_optimum(mesh, {cable}), kPromised);
  EXPECT_FALSE(mesh.plan_uses(cable)) << "it must survive one more failure, as its stripes would";
}

TEST(LastingFault, ASessionThatWasAdvisedStripesRecodesOnceThatPays) {
  const network::Network network = crossing(3, 3);
  const std::set dead{*network.find_node("cheap0"), *network.find_node("cheap1")};
  StreamMesh mesh(network, session_on(network, 2));
  ASSERT_EQ(mesh.report().plan.kind, planner::PlanKind::kStripes);
  for (const NodeId relay : dead) mesh.kill(relay);
  EXPECT_LT(share_of_optimum(mesh, dead), kPromised);
}

TEST(LastingFault, ASessionDoesNotRecodeIfItsAdviceSaysThatTheOperatorWantsStripes) {
  const network::Network network = crossing(3, 3);
  StreamMesh mesh(network, session_on(network, 2));
  planner::Advice advice = planner::refine(network, mesh.session);
  advice.may_recode = false;
  ASSERT_TRUE(mesh.sender().endpoint->advise(planner::decode_advice(planner::encode_advice({&advice, 1}))->front()));
  for (const char* relay : {"cheap0", "cheap1"}) mesh.kill(*network.find_node(relay));
  mesh.run_traffic(10s, 40);
  EXPECT_EQ(mesh.report().recoded_generations, 0U);
}

/// A coordinator up to 0.4.0 writes the same whatever its `recoding`.
bool old_advice_allows_recoding(const std::vector<planner::Advice>& sessions) {
  Writer out;
  out.fixed(uint8_t{2}).fixed(uint8_t{'A'}).varint(sessions.size());
  for (const planner::Advice& advice : sessions) {
    out.varint(index(advice.from)).varint(index(advice.to)).real(advice.reserved_mbps);
    out.real(advice.optimum_per_gb).real(advice.optimum_link_bytes).varint(advice.plans.size());
    for (const planner::Plan& plan : advice.plans) planner::write_plan(out, plan);
  }
  return planner::decode_advice(out.varint(0).take()).value().front().may_recode;
}

TEST(LastingFault, ASessionDoesNotRecodeIfACoordinatorThatIsNotUpgradedHasAdvisedOnlyStripes) {
  const auto advice_on = [](const network::Network& network) {
    return planner::refine(network, session_on(network, 2));
  };
  EXPECT_FALSE(old_advice_allows_recoding({advice_on(crossing(3, 3))}));
  EXPECT_TRUE(old_advice_allows_recoding({advice_on(crossing(3, 3)), advice_on(crossing(3))}));
}

TEST(LastingFault, ASessionLeavesARelayThatKeepsPromisingTopUps) {
  const network::Network network = crossing(3);
  for (const char* relay : {"w0", "e0"}) {
    const NodeId bad = *network.find_node(relay);
    StreamMesh mesh(network, session_on(network, 1));
    mesh.misbehave(bad, adversary::Misbehaviour::kTopUp);
    EXPECT_LT(share_of_optimum(mesh, {bad}, 25s), kPromised) << relay;
  }
}

TEST(LastingFault, AnUnavoidableRelayThatKeepsPromisingTopUpsDoesNotHoldASessionOnStripes) {
  const network::Network network = crossing(2);
  StreamMesh mesh(network, session_on(network, 1));
  mesh.misbehave(*network.find_node("ua0"), adversary::Misbehaviour::kTopUp);
  EXPECT_LT(share_of_optimum(mesh, {}), kPromised);
}

TEST(LastingFault, ADeadUplinkAtEachBankDoesNotHoldASessionOnStripes) {
  const network::Network network = crossing(3);
  StreamMesh mesh(network, session_on(network, 2));
  for (const char* uplink : {"ua0", "ub1"}) mesh.kill(*network.find_node(uplink));
  EXPECT_LT(share_of_optimum(mesh, {}), kPromised);
}

TEST(LastingFault, TopUpsThatCostLessThanStripesWouldDoNotMoveASessionToStripes) {
  const network::Network network = crossing(3);
  StreamMesh mesh(network, session_on(network, 2));
  mesh.misbehave(*network.find_node("ub0"), adversary::Misbehaviour::kTopUp);
  EXPECT_LT(share_of_optimum(mesh, {}), kPromised);
}

TEST(LastingFault, ADegradedSessionPaysForNoDetourToTheRelayThatHasFailed) {
  const network::Network network = crossing(2, 2);
  StreamMesh mesh(network, session_on(network, 1));
  mesh.misbehave(*network.find_node("ub1"), adversary::Misbehaviour::kForge);
  EXPECT_LT(share_of_optimum(mesh, {}), kPromised);
}

TEST(LastingFault, TwoBadRelaysOfFourCostLittleMoreThanNone) {
  const network::Network network = DrawnNetwork("a-r1 r1-b a-r2 r2-b a-r3 r3-b a-r4 r4-b").network();
  StreamMesh mesh(network, session_on(network, 2));
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(*network.find_node(relay), adversary::Misbehaviour::kReplay);
  const double share = share_of_optimum(mesh, {});
  known_bug("too dear", [&] { EXPECT_LT(share, kPromised) << "too dear"; });
}

TEST(LastingFault, AnUplinkThatIsAlwaysLateCostsLittleThoughItCannotBeAvoided) {
  const network::Network network = crossing(2);
  StreamMesh mesh(network, session_on(network, 1));
  mesh.misbehave(*network.find_node("ua0"), adversary::Misbehaviour::kDelay);
  const double share = share_of_optimum(mesh, {});
  known_bug("too dear", [&] { EXPECT_LT(share, kPromised) << "too dear"; });
}

TEST(LastingFault, UplinksThatFailNowAndThenCostLittle) {
  const network::Network network = crossing(4, 0, 8);
  const NodeId liar = *network.find_node("ua2");
  known_bug("too dear", 40, [&](uint64_t run) {
    StreamMesh mesh(network, session_on(network, 2), {}, 1 + run);
    mesh.misbehave(liar, adversary::Misbehaviour::kLie);
    mesh.misbehave(*network.find_node("ua3"), adversary::Misbehaviour::kStall);
    const double share = share_of_optimum(mesh, {liar});
    ASSERT_LT(share, 1.7);
    EXPECT_LT(share, kPromised) << "too dear";
  });
}

TEST(EndedFault, TopUpsAreSoonForgotten) {
  const network::Network network = crossing(2, 0, 3);
  const NodeId bad = *network.find_node("w0");
  StreamMesh mesh(network, session_on(network, 1));
  mesh.misbehave(bad, adversary::Misbehaviour::kTopUp);
  EXPECT_LT(share_of_optimum(mesh, {bad}, 25s), kPromised);
  mesh.misbehave(bad, std::nullopt);
  EXPECT_LT(share_of_optimum(mesh, {}), kPromised);
}

TEST(EndedFault, SpoiltSymbolsAreSoonForgotten) {
  const network::Network network = crossing(2, 0, 3);
  const NodeId relay = *network.find_node("w0");
  StreamMesh mesh(network, session_on(network, 1));
  for (int spell = 0; spell < 6; ++spell) {
    mesh.misbehave(relay, adversary::Misbehaviour::kFlip);
    for (int wait = 0; wait < 70 && mesh.sender().endpoint->health().failing_links.empty(); ++wait)
      mesh.run_traffic(1s, 10);
    mesh.misbehave(relay, std::nullopt);
    if (spell < 5) mesh.run_traffic(2s, 10);
  }
  EXPECT_LT(share_of_optimum(mesh, {}), kPromised);
}

TEST(EndedFault, ManyRestartsAreSoonForgotten) {
  const network::Network network = crossing(2, 0, 3);
  const NodeId relay = *network.find_node("w0");
  StreamMesh mesh(network, session_on(network, 1));
  for (int restart = 0; restart < 10; ++restart) {
    mesh.kill(relay);
    mesh.run_traffic(1500ms, 10);
    mesh.start(relay);
    mesh.run_traffic(1500ms, 10);
  }
  EXPECT_LT(share_of_optimum(mesh, {}), kPromised);
}

}  // namespace
}  // namespace relaymesh::testing
