// A session's instant channel, with the real transport on virtual time.

#include "planner/instant.h"

#include <gtest/gtest.h>

#include "planner/stripes.h"
#include "protocol/small_mesh.h"
#include "support/virtual_lab.h"

namespace relaymesh::testing {
namespace {

constexpr double kRoundTripMs = 80;

/// Two banks, and routes of one relay each. The first are the cheapest.
class InstantChannel : public ::testing::Test {
 protected:
  static NodeId relay(size_t route) { return static_cast<NodeId>(2 + route); }

  [[nodiscard]] network::Network make_network() const {
    std::vector<network::Node> nodes{{"a", network::NodeKind::kSite, "", "", 1e5},
                                     {"b", network::NodeKind::kSite, "", "", 1e5}};
    std::vector<network::Link> links;
    for (size_t route = 0; route < routes; ++route) {
      nodes.push_back({fmt::format("r{}", route), network::NodeKind::kRelay, fmt::format("c{}", route), "", 1e5});
      const double price = route < 3 ? 0.01 : 0.03;
      for (const NodeId bank : {NodeId{0}, NodeId{1}}) {
        links.push_back({bank, relay(route), price, 100, kRoundTripMs / 4});
        links.push_back({relay(route), bank, price, 100, kRoundTripMs / 4});
      }
    }
    // With so many banks, an idle session's turn to be checked comes too seldom to keep its lease.
    for (int bank = 0; bank < 200; ++bank) nodes.push_back({fmt::format("other-{}", bank), network::NodeKind::kSite});
    network::Session session{.from = NodeId{0}, .to = NodeId{1}, .mbps = 20, .z = 1, .channels = {"pay"}};
    if (is_marked) session.instant = session.stoppable = session.channels;
    return {nodes, links, {session}};
  }

  void pay(int count, double from_ms, double gap_ms, uint64_t bytes = 2000) {
    for (int made = 0; made < count; ++made) batches.push_back({from_ms + made * gap_ms, 0, bytes, "pay"});
  }
  void drop_from(double at_ms, std::vector<NodeId> relays) {
    faults.emplace(at_ms, lab::Fault{lab::Action::kMisbehave, std::move(relays), adversary::Misbehaviour::kDrop});
  }

  void run() {
    std::ranges::stable_sort(batches, {}, &lab::Batch::due_ms);
    const lab::Workload workload(make_network(), batches, faults);
    VirtualLab lab(workload, planner::allocate(workload.network), 1);
    billed = {};
    lab.on_billed = [&](const network::Link& link, const wire::Frame& frame) {
      billed.add({link.price_per_gb / 1e9, 1}, static_cast<double>(wire::ip_bytes(frame.size())));
    };
    const lab::Record record = lab.run();
    longest_ms.clear();
    for (const lab::Submission& sent : record.submissions) {
      const lab::Batch& batch = batches[sent.batch];
      longest_ms[batch.channel] = std::max(longest_ms[batch.channel], sent.receipt_ms - batch.due_ms);
    }
    report = lab.reports().front();
  }

  size_t routes = 4;
  bool is_marked = true;
  std::vector<lab::Batch> batches;
  lab::Schedule faults;

  std::map<std::string, double> longest_ms;  ///< To a receipt, by channel.
  protocol::SessionReport report;
  planner::LinkCost billed;
};

TEST_F(InstantChannel, TakesOneRoundTripAfterASilence) {
  pay(12, 60'000, 60'170);
  run();
  EXPECT_LT(longest_ms["pay"], 1.1 * kRoundTripMs);
  is_marked = false;
  run();
  EXPECT_GT(longest_ms["pay"], 2 * kRoundTripMs);
}

TEST_F(InstantChannel, HasNoBatchingDelayAndLeavesOtherChannelsTheirs) {
  pay(500, 0, 20);
  for (int made = 0; made < 500; ++made) batches.push_back({7.0 + 20 * made, 0, 2000, ""});
  run();
  EXPECT_LT(longest_ms["pay"], 1.1 * kRoundTripMs);
  EXPECT_GE(report.generations, 500U);
  EXPECT_LT(report.generations, 600U);
}

TEST_F(InstantChannel, SurvivesOneRelayMoreThanZWithNoResend) {
  pay(20, 0, 50);
  drop_from(500, {relay(0), relay(1)});
  routes = 5;
  run();
  EXPECT_EQ(report.resent_generations, 0U);
}

TEST_F(InstantChannel, IsAsQuickOnAMapWithNoRouteToSpare) {
  routes = 2;
  pay(50, 0, 20);
  run();
  EXPECT_LT(longest_ms["pay"], 1.1 * kRoundTripMs);
}

TEST_F(InstantChannel, PassesALargeFileThatWaitsForItsSlots) {
  batches.push_back({0, 0, 100'000'000, ""});
  pay(40, 100, 97);
  run();
  EXPECT_GT(longest_ms[""], 4000);
  // A generation of the file may be on the links, for 60 ms at most.
  EXPECT_LT(longest_ms["pay"], kRoundTripMs + 90);
}

TEST_F(InstantChannel, PassesAGenerationThatMustBeResent) {
  routes = 5;
  batches.push_back({1000, 0, 300'000, ""});
  drop_from(990, {relay(1), relay(2)});
  pay(1, 1030, 0);
  run();
  EXPECT_GT(longest_ms[""], 3 * kRoundTripMs);
  EXPECT_LT(longest_ms["pay"], 1.1 * kRoundTripMs);
}

TEST_F(InstantChannel, WithABacklogTakesTurnsWithOtherChannels) {
  pay(2000, 0, 1, 60'000);
  batches.push_back({100, 0, 5'000'000, ""});
  run();
  EXPECT_GT(longest_ms["pay"], 2500);
  EXPECT_LT(longest_ms[""], 2000);
}

TEST_F(InstantChannel, CostsWhatThePlannerSays) {
  const network::Network network = make_network();
  const planner::InstantPrice price = *planner::instant_price(planner::PricedGraph(network), network.sessions()[0]);
  EXPECT_TRUE(price.survives_one_more);
  pay(1, 600'000, 0);
  run();
  EXPECT_NEAR(billed.link_bytes / (600 * price.each_second.link_bytes), 1, 0.07);

  for (const uint64_t bytes : {2'000, 60'000}) {
    batches.clear();
    // This lab has no custody, which adds a record and a signature.
    pay(1000, 0, 20, bytes + 130);
    run();
    planner::LinkCost expected;
    expected.add(price.each_batch, 1000);
    expected.add(price.each_byte, 1000 * static_cast<double>(bytes));
    EXPECT_NEAR(billed.link_bytes / expected.link_bytes, 1, 0.07) << bytes;
    EXPECT_NEAR(billed.dollars / expected.dollars, 1, 0.07) << bytes;
  }
}

TEST(SessionWithMaxMs, TakesQuickStripesAndGoesOnUnrecodedWhenARelayFails) {
  network::Session session = small_session(1);
  const planner::PricedGraph graph(small_network());
  session.max_ms = planner::quickest_ms(graph, session);
  ASSERT_FALSE(is_in_time(small_network(), session, planner::plan_stripes(graph, small_session(1))->stripes));
  StreamMesh mesh(small_network(), session);
  mesh.run_traffic(2s, 20);
  EXPECT_TRUE(is_in_time(small_network(), session, mesh.report().plan.stripes));
  mesh.kill(mesh.thinnest_cut().front());
  mesh.run_traffic(5s, 20);
  EXPECT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.report().recoded_generations, 0U);
}

}  // namespace
}  // namespace relaymesh::testing
