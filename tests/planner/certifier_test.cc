#include "planner/certifier.h"

#include <gmock/gmock.h>

#include "planner/brute_force.h"
#include "planner/thinnest_cut.h"
#include "support/enrolled_network.h"

namespace relaymesh::planner {
namespace {

using network::FailureUnit;
using network::Network;
using network::Session;
using relaymesh::testing::fault_of;
using ::testing::HasSubstr;

/// Routes that overlap, and rise by id so that they form no cycle. A recoded plan has any count on each link.
Plan random_plan(Random& random, const Network& network) {
  std::vector<Stripe> stripes;
  for (const PricedRoute& route : all_routes(network, kSender, kReceiver)) {
    if (!std::is_sorted(route.nodes.begin(), route.nodes.end() - 1) || random.below(3) == 0) continue;
    stripes.push_back({route.nodes, static_cast<uint32_t>(1 + random.below(3))});
  }
  Plan plan = plan_of_stripes(1, std::move(stripes));
  if (random.below(2) == 0) return plan;
  plan.kind = PlanKind::kRecoded;
  plan.stripes.clear();
  for (PlanLink& link : plan.links) link.symbols = 1 + random.below(12);
  return plan;
}

TEST(Certifier, AcceptsExactlyWhatSurvivesEveryFailureSet) {
  size_t accepted = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    Random random = Random::from_seed(seed);
    const Network network = random_network(random, {.sites = 2, .relays = 8, .carriers = 5});
    const Session session{kSender, kReceiver, 1, static_cast<uint32_t>(random.below(4)),
                          random.below(3) == 0 ? FailureUnit::kCarrier : FailureUnit::kRelay};
    Plan plan = random_plan(random, network);
    if (plan.links.empty()) continue;
    const uint32_t fewest = fewest_symbols(network, session, plan);
    const ThinnestCut cut = thinnest_cut(network, session, plan);
    ASSERT_EQ(cut.symbols_left, fewest);
    ASSERT_EQ(symbols_without(session, plan, {cut.relays.begin(), cut.relays.end()}), fewest);

    plan.source_symbols = fewest + 1;
    ASSERT_THAT(fault_of(certify(network, session, plan)), HasSubstr("the plan is thin"));
    if (--plan.source_symbols == 0) continue;
    ASSERT_EQ(fault_of(certify(network, session, plan)), "no error");
    ++accepted;
  }
  EXPECT_GT(accepted, 150);
}

class CertifierOfAFixedPlan : public ::testing::Test {
 protected:
  [[nodiscard]] NodeId id(std::string_view name) const { return id_of(network_, name); }
  [[nodiscard]] Stripe via(std::string_view relay, uint32_t symbols) const {
    return {{id("bank1"), id(relay), id("bank2")}, symbols};
  }

  Network network_ = network_of({{"bank1>c"},
                                 {"c>bank2"},
                                 {"bank1>b"},
                                 {"b>bank2"},
                                 {"bank1>a"},
                                 {"a>bank2"},
                                 {"a>b"},
                                 {"b>a"},
                                 {"a>d"},
                                 {"d>a"},
                                 {"a>bank3"},
                                 {"bank1>bank2"},
                                 {"a>bank1"},
                                 {"bank2>a"}});
  Session session_{id("bank1"), id("bank2"), 1, 1};
};

TEST_F(CertifierOfAFixedPlan, RefusesEveryMalformedPlan) {
  const Plan stripes = plan_of_stripes(2, {via("a", 3), via("b", 3)});
  const Plan recoded{PlanKind::kRecoded, 2, stripes.links};
  ASSERT_TRUE(certify(network_, session_, stripes));
  ASSERT_TRUE(certify(network_, session_, recoded));
  const auto fault = [&](Plan plan, const auto& change) {
    change(plan);
    return fault_of(certify(network_, session_, plan));
  };
  const auto with_links = [&](std::initializer_list<PlanLink> links) {
    return fault(recoded, [&](Plan& plan) { plan.links.insert(plan.links.end(), links); });
  };
  EXPECT_THAT(with_links({{id("a"), id("c"), 1}}), HasSubstr("the map has no link"));
  EXPECT_THAT(with_links({{NodeId{999}, id("a"), 1}}), HasSubstr("the map has no link"));
  EXPECT_THAT(with_links({{id("a"), NodeId{999}, 1}}), HasSubstr("the map has no link"));
  EXPECT_THAT(with_links({{id("a"), id("bank3"), 1}}), HasSubstr("crosses a site"));
  EXPECT_THAT(with_links({{id("a"), id("bank1"), 1}}), HasSubstr("crosses a site"));
  EXPECT_THAT(with_links({{id("bank2"), id("a"), 1}}), HasSubstr("crosses a site"));
  EXPECT_THAT(with_links({{id("bank1"), id("bank2"), 1}}), HasSubstr("with no relay"));
  EXPECT_THAT(with_links({{id("a"), id("b"), 0}}), HasSubstr("no symbols, or too many"));
  EXPECT_THAT(with_links({{id("a"), id("b"), 256}}), HasSubstr("no symbols, or too many"));
  EXPECT_THAT(with_links({recoded.links[0]}), HasSubstr("twice"));
  EXPECT_THAT(with_links({{id("a"), id("b"), 1}, {id("b"), id("a"), 1}}), HasSubstr("cycle"));
  EXPECT_THAT(with_links({{id("d"), id("a"), 1}}), HasSubstr("nothing reaches"));
  EXPECT_THAT(with_links({{id("a"), id("d"), 1}}), HasSubstr("ends at d"));
  EXPECT_THAT(fault(recoded, [](Plan& plan) { plan.links.clear(); }), HasSubstr("0 links"));
  EXPECT_THAT(fault(recoded, [](Plan& plan) { plan.source_symbols = 0; }), HasSubstr("source symbols"));
  EXPECT_THAT(fault(recoded, [](Plan& plan) { plan.source_symbols = UINT32_MAX; }), HasSubstr("source symbols"));
  EXPECT_THAT(fault(recoded, [&](Plan& plan) { plan.stripes = stripes.stripes; }), HasSubstr("neither"));
  EXPECT_THAT(fault(stripes, [](Plan& plan) { ++plan.stripes[0].symbols; }), HasSubstr("not the sum"));
  EXPECT_THAT(fault(stripes, [](Plan& plan) { plan.stripes.clear(); }), HasSubstr("not the sum"));
  EXPECT_THAT(fault(stripes, [](Plan& plan) { plan.stripes[0].route.clear(); }), HasSubstr("does not run"));
  EXPECT_THAT(fault_of(certify(network_, session_, plan_of_stripes(2, {via("a", 128), via("b", 128)}))),
              HasSubstr("over 255 symbols"));
}

TEST_F(CertifierOfAFixedPlan, BreaksTiesForTheThinnestCutByLoadAndThenByName) {
  const auto cut_of = [&](const Plan& plan) { return network_.names(thinnest_cut(network_, session_, plan).relays); };
  EXPECT_THAT(cut_of(plan_of_stripes(2, {via("c", 1), via("b", 1), via("a", 1)})), ::testing::ElementsAre("a"));
  Plan recoded{PlanKind::kRecoded, 1, plan_of_stripes(1, {via("a", 2), via("b", 2)}).links};
  recoded.links[2].symbols = 3;
  EXPECT_THAT(cut_of(recoded), ::testing::ElementsAre("b"));
}

}  // namespace
}  // namespace relaymesh::planner
