#include <gtest/gtest.h>

#include "planner/stripes.h"
#include "protocol/sending/plan_book.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

using protocol::Candidate;

/// One session's book on a mesh that carries nothing.
class Book : public ::testing::Test {
 protected:
  Book() { book.review(node.now()); }

  Candidate& send(size_t bytes) {
    Candidate& candidate = book.pick({.bytes = bytes, .uses = 100});
    book.note_sent(candidate, bytes);
    return candidate;
  }
  void fail(const planner::PlanLink& link) {
    mesh.time.run_for(1ms);
    health.fail({link.from, link.to}, protocol::LinkFault::kLost, node.now());
    review();
  }
  void recover(const planner::PlanLink& link) {
    mesh.time.run_for(1ms);
    health.pass({link.from, link.to}, node.now());
    review();
  }
  void review() {
    outlook.refresh();
    book.review(node.now());
  }

  network::Session session = small_session(1);
  VirtualMesh mesh{small_network(), 1};
  VirtualNode& node = mesh.spawn(session.from);
  protocol::Keyring keyring{mesh.map(), mesh.credentials(session.from)};
  protocol::Health health{node, keyring, [] {}};
  protocol::Outlook outlook{keyring, health, true};
  protocol::PlanBook book{outlook, session, true};
  planner::Plan stripes = book.plainest(1).plan;
};

TEST_F(Book, SendsASmallGenerationAmongLargeOnesOnFewerLinks) {
  EXPECT_EQ(send(1'000'000).plan, stripes);
  const planner::Plan copies = send(5'000).plan;
  EXPECT_EQ(copies.stripes.size(), session.z + 1);
  EXPECT_LT(copies.links.size(), stripes.links.size());
  EXPECT_EQ(send(100'000).plan, stripes);

  fail(copies.links.front());
  const planner::Plan repaired = send(5'000).plan;
  EXPECT_EQ(repaired.stripes.size(), session.z + 1);
  EXPECT_EQ(std::ranges::count(repaired.links, copies.links.front()), 0);
}

TEST_F(Book, SpendsAtMostAHundredthOfItsBillOnSavingFrames) {
  constexpr size_t kBytes = 3'000;
  constexpr int kGenerations = 2'000;
  double dollars = 0;
  int copied = 0;
  for (int generation = 0; generation < kGenerations; ++generation) {
    const Candidate& used = send(kBytes);
    dollars += used.tariff.dollars(kBytes);
    copied += used.plan == stripes ? 0 : 1;
  }
  EXPECT_LE(dollars, 1.01 * kGenerations * book.plainest(kBytes).tariff.dollars(kBytes));
  EXPECT_GT(copied, 0);
  EXPECT_LE(copied, planner::kHeadroom * kGenerations);
}

TEST_F(Book, AvoidsOneDoubtfulRelayButNotEveryRelayThatAnAttackerHasLeft) {
  const auto uplink = [&](size_t stripe) { return planner::PlanLink{session.from, stripes.stripes[stripe].route[1]}; };
  fail(uplink(0));
  recover(uplink(0));
  EXPECT_NE(book.choose(protocol::kMaxGenerationBytes).plan, stripes);
  EXPECT_TRUE(book.heeds_every_doubt());

  for (size_t stripe = 1; stripe < stripes.stripes.size(); ++stripe) {
    fail(uplink(stripe));
    recover(uplink(stripe));
  }
  const LinkId first = planner::link_id(mesh.network(), uplink(0));
  EXPECT_LT(book.conditions().link_surcharges.at(first),
            outlook.conditions(book.usual_cost()).link_surcharges.at(first) / 4);
}

TEST(Mending, ABusySessionRecodesAgainSoonAfterLosingAnUplink) {
  StreamMesh mesh(small_network(), small_session(1));
  mesh.run_traffic(2s, 60);
  const NodeId uplink = mesh.mesh.network().neighbours(mesh.session.to).front();
  mesh.kill(uplink);
  mesh.run_traffic(1s, 60);
  EXPECT_FALSE(mesh.plan_uses(uplink));
  EXPECT_EQ(mesh.report().plan.kind, planner::PlanKind::kRecoded);
  EXPECT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().resent_generations, 0U);
}

TEST(Mending, NeverRecodesWhereTheOperatorAdvisesStripesAlone) {
  StreamMesh mesh(small_network(), small_session(1));
  planner::Advice advice{mesh.session.from, mesh.session.to, mesh.session.mbps};
  advice.plans = {planner::plan_stripes(mesh.mesh.network(), mesh.session).value()};
  ASSERT_TRUE(mesh.sender().endpoint->advise(advice));
  mesh.kill(mesh.mesh.network().neighbours(mesh.session.to).front());
  mesh.run_traffic(10s, 30);
  EXPECT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().recoded_generations, 0U);
}

}  // namespace
}  // namespace relaymesh::testing
