#include <gtest/gtest.h>

#include <future>

#include "planner/budget.h"
#include "planner/refine.h"
#include "planner/stripes.h"
#include "protocol/hand_mesh.h"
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
    Candidate& candidate = book.pick({.bytes = bytes, .generations_so_far = 392});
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

class DelegatingBook : public Book {
 protected:
  DelegatingBook() {
    mesh.time.run_for(1ms);
    health.fail({stripes.links.front().from, stripes.links.front().to}, protocol::LinkFault::kLost, node.now());
    outlook.refresh();
    EXPECT_FALSE(review_apart());
    EXPECT_EQ(book.plainest(1).plan, stripes);
  }
  bool review_apart() {
    return book.review(node.now(), [&](const protocol::RepairSearch& search) {
      searches.push_back(search);
      return true;
    });
  }

  std::vector<protocol::RepairSearch> searches;
};

TEST_F(DelegatingBook, TakesWhatAnotherThreadFoundWithNoSearchOfItsOwn) {
  const protocol::Repair found = std::async(std::launch::async, [&] { return searches.at(0).run(); }).get();
  book.take_repair(found);
  const uint64_t steps = planner::steps_on_this_thread;
  EXPECT_TRUE(review_apart());
  EXPECT_EQ(planner::steps_on_this_thread, steps);
  EXPECT_EQ(&book.plainest(1), found.stripes.get());
}

TEST_F(DelegatingBook, SearchesItselfIfThatHasFailedMeanwhile) {
  const protocol::Repair found = searches.at(0).run();
  const planner::PlanLink link = found.stripes->plan.links.back();
  health.fail({link.from, link.to}, protocol::LinkFault::kLost, node.now());
  outlook.on_new_map();
  EXPECT_EQ(searches.at(0).run().stripes->plan, found.stripes->plan) << "the search has its own graph";
  book.take_repair(found);
  EXPECT_TRUE(review_apart());
  EXPECT_EQ(searches.size(), 1U);
  EXPECT_TRUE(outlook.exposure(book.plainest(1).plan));
}

TEST_F(Book, KeepsItsOwnPlansOffLinksThatOthersHaveFilled) {
  const planner::PlanLink broken = stripes.links[1];
  const planner::Plan cheapest =
      planner::plan_stripes(mesh.network(), session, {.closed_links = {planner::link_id(mesh.network(), broken)}})
          .value();
  const auto is_new = [&](const planner::PlanLink& link) {
    return std::ranges::none_of(stripes.links, [&](auto& old) { return old.from == link.from && old.to == link.to; });
  };
  const planner::PlanLink filled = *std::ranges::find_if(cheapest.links, is_new);
  // Another session's link, one of its own, and one from a larger map.
  const planner::Load unreserved{{planner::link_id(mesh.network(), filled), 0},
                                 {planner::link_id(mesh.network(), stripes.links.back()), 0},
                                 {LinkId{network::kMaxLinks - 1}, 0}};
  ASSERT_TRUE(book.advise(
      {session.from, session.to, session.mbps, 0, 0, {stripes}, std::make_shared<planner::Load>(unreserved)}));
  EXPECT_EQ(book.room()[planner::link_id(mesh.network(), filled)], 0);
  EXPECT_TRUE(planner::fits(planner::load_of(mesh.network(), session, stripes), book.room()));

  Candidate crowding(mesh.network(), cheapest);
  EXPECT_EQ(book.floor_mbps(crowding), 0);

  fail(broken);
  for (const size_t bytes : {1'000'000, 5'000}) {
    EXPECT_TRUE(planner::fits(planner::load_of(mesh.network(), session, send(bytes).plan), book.room())) << bytes;
    EXPECT_EQ(book.floor_mbps(send(bytes)), session.mbps);
  }
}

TEST_F(Book, ARepairTakesOnlyItsShareOfTheSpare) {
  const planner::PlanLink broken = stripes.links[1];
  const LinkId closed = planner::link_id(mesh.network(), broken);
  const planner::Load held = planner::load_of(mesh.network(), session, stripes);
  const planner::Load wanted = planner::load_of(
      mesh.network(), session, planner::plan_stripes(mesh.network(), session, {.closed_links = {closed}}).value());
  const auto [place, mbps] = *std::ranges::find_if(wanted, [&](auto& at) { return !held.contains(at.first); });
  const LinkId detour = std::get<LinkId>(place);
  // The detour has room for this session, but the failure displaces three more like it.
  planner::Load unreserved{{detour, 1.5 * mbps + planner::kHeadroom * mesh.network().link(detour).capacity_mbps}};
  for (const NodeId relay : {broken.from, broken.to})
    unreserved[relay] = mesh.network().node(relay).capacity_mbps - 4 * held.at(relay);
  ASSERT_TRUE(book.advise(
      {session.from, session.to, session.mbps, 0, 0, {stripes}, std::make_shared<planner::Load>(unreserved)}));
  EXPECT_EQ(book.assured_mbps(detour), 0);

  fail(broken);
  EXPECT_NEAR(book.assured_mbps(detour), 1.5 * mbps / 4, 1e-6);
  EXPECT_LE(planner::load_of(mesh.network(), session, send(1'000'000).plan)[detour], book.assured_mbps(detour));
}

TEST_F(Book, ADearRepairIsPlannedAgainAsSoonAsItHasCostMoreThanThat) {
  const auto uplink = [&](size_t stripe) { return planner::PlanLink{session.from, stripes.stripes[stripe].route[1]}; };
  const auto per_gb = [&] { return planner::cost_per_gb(mesh.network(), book.plainest(1'000'000).plan); };
  fail(stripes.links[1]);
  const double usual = per_gb();
  fail(uplink(1));
  fail(uplink(2));
  const double dear = per_gb();
  ASSERT_GT(dear, usual);
  recover(uplink(1));
  recover(uplink(2));
  mesh.time.run_for(300ms);
  review();
  EXPECT_EQ(per_gb(), dear);
  send(1'000'000);
  review();
  EXPECT_LT(per_gb(), dear);
}

TEST_F(Book, KeepsItsAdviceWhileABacklogNeedsARateThatNoRepairHasRoomFor) {
  planner::Load unreserved;
  for (const LinkId uplink : mesh.network().links_from(session.from)) unreserved[uplink] = 0;
  ASSERT_TRUE(book.advise(
      {session.from, session.to, session.mbps, 0, 0, {stripes}, std::make_shared<planner::Load>(unreserved)}));
  const auto keeps_it_for = [&](size_t bytes) {
    send(bytes);
    mesh.time.run_for(100ms);
    review();
    EXPECT_EQ(book.falls_short(), !outlook.exposure(book.plainest(1).plan));
    return book.falls_short();
  };
  fail({session.from, stripes.stripes[0].route[1]});
  EXPECT_FALSE(keeps_it_for(10'000));
  EXPECT_TRUE(keeps_it_for(100'000'000));
  EXPECT_TRUE(keeps_it_for(10'000));
  mesh.time.run_for(10s);
  fail({session.from, stripes.stripes[0].route[1]});
  EXPECT_FALSE(keeps_it_for(10'000));

  EXPECT_TRUE(keeps_it_for(100'000'000));
  recover({session.from, stripes.stripes[0].route[1]});
  EXPECT_FALSE(keeps_it_for(100'000'000));
}

TEST_F(Book, AvoidsOneDoubtfulRelayButNotEveryRelayThatAnAttackerHasLeft) {
  const auto uplink = [&](size_t stripe) { return planner::PlanLink{session.from, stripes.stripes[stripe].route[1]}; };
  fail(uplink(0));
  recover(uplink(0));
  EXPECT_NE(book.choose(protocol::kMaxGenerationBytes).plan, stripes);
  EXPECT_TRUE(book.conditions() == outlook.conditions(book.usual_cost()));

  for (size_t stripe = 1; stripe < stripes.stripes.size(); ++stripe) {
    fail(uplink(stripe));
    recover(uplink(stripe));
  }
  const LinkId first = planner::link_id(mesh.network(), uplink(0));
  EXPECT_LT(book.conditions().link_surcharges.at(first),
            outlook.conditions(book.usual_cost()).link_surcharges.at(first) / 4);
}

TEST_F(Book, ReturnsToItsSignedPlanAfterAFailureUnlessTheHandshakeEnded) {
  HandNode sender(mesh, session.from);
  const planner::PlanLink link = stripes.links.back();
  Candidate& usual = book.plainest(1);
  usual.live = std::make_shared<protocol::LivePlan>(sender.exchange, session, stripes, nullptr);
  fail(link);
  EXPECT_NE(&book.plainest(1), &usual);
  EXPECT_NE(usual.live, nullptr);
  book.renew_all();
  EXPECT_EQ(usual.live, nullptr);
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

TEST(Mending, AQuietSessionsOneLargeBatchWaitsForItsPlanAndASmallOneDoesNot) {
  StreamMesh mesh(small_network(), small_session(1));
  mesh.offer(1'000'000);
  ASSERT_TRUE(mesh.drain());
  mesh.kill(mesh.mesh.network().neighbours(mesh.session.to).front());
  mesh.mesh.time.run_for(2s);

  const protocol::SessionReport before = mesh.report();
  mesh.offer(2'000);
  mesh.mesh.time.run_for(1ms);
  EXPECT_EQ(mesh.report().generations, before.generations + 1);
  ASSERT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().plan.kind, planner::PlanKind::kStripes);

  mesh.offer(1'000'000);
  ASSERT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().recoded_generations - before.recoded_generations,
            mesh.report().generations - before.generations - 1);
}

TEST(Mending, HelpsASessionThatIsUsuallyBestOnStripes) {
  StreamMesh mesh(small_network(), small_session(1));
  planner::Advice advice = planner::refine(mesh.mesh.network(), mesh.session);
  advice.plans.insert(advice.plans.begin(), advice.plans.back());
  ASSERT_TRUE(mesh.sender().endpoint->advise(advice));
  mesh.kill(mesh.mesh.network().neighbours(mesh.session.to).front());
  mesh.run_traffic(2s, 60);
  EXPECT_EQ(mesh.report().plan.kind, planner::PlanKind::kRecoded);
}

TEST(Mending, KeepsUpWithAnAttackerWhoMovesEverySecond) {
  StreamMesh mesh(small_network(), small_session(1));
  const auto uplinks = mesh.mesh.network().neighbours(mesh.session.from);
  for (size_t second = 0; second < 10; ++second) {
    mesh.misbehave(uplinks[second % uplinks.size()], adversary::Misbehaviour::kDrop);
    mesh.run_traffic(1s, 200);
    mesh.misbehave(uplinks[second % uplinks.size()], std::nullopt);
  }
  EXPECT_TRUE(mesh.drain());
  EXPECT_GT(mesh.report().recoded_generations, mesh.report().generations * 4 / 5);
}

TEST(Mending, NeverRecodesWhereTheOperatorAdvisesStripesAlone) {
  StreamMesh mesh(small_network(), small_session(1));
  planner::Advice advice{mesh.session.from, mesh.session.to, mesh.session.mbps};
  advice.plans = {planner::plan_stripes(mesh.mesh.network(), mesh.session).value()};
  advice.may_recode = false;
  ASSERT_TRUE(mesh.sender().endpoint->advise(advice));
  mesh.kill(mesh.mesh.network().neighbours(mesh.session.to).front());
  mesh.run_traffic(10s, 30);
  EXPECT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().recoded_generations, 0U);
}

}  // namespace
}  // namespace relaymesh::testing
