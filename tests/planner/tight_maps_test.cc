#include <gmock/gmock.h>

#include "planner/brute_force.h"
#include "planner/exact_lp.h"
#include "planner/study.h"

// Random maps whose rates come near to their cuts, against an LP that shares nothing with the planner.
// RELAYMESH_TIGHT_MAPS sets how many of each kind.

namespace relaymesh::planner {
namespace {

using network::FailureUnit;
using network::Network;
using network::Session;

class TightMaps : public ::testing::TestWithParam<FailureUnit> {
 protected:
  /// Calls `check` with maps on which each of the first `sessions` banks can send to the next, at the most that it
  /// could alone.
  template <typename Check>
  void for_each_map(size_t sessions, Check check) {
    size_t made = 0;
    for (uint64_t seed = 0; made < maps_; ++seed) {
      SCOPED_TRACE(seed);
      Random random = Random::from_seed(seed);
      const Network network = random_network(random, {.relays = 6 + random.below(4),
                                                      .carriers = 4 + random.below(5),
                                                      .link_mbps = {20, 30, 50, 100, 100},
                                                      .node_mbps = {150, 300, 1000}});
      std::vector<Session> at_most;
      for (size_t from = 0; from < sessions; ++from) {
        Session session{static_cast<NodeId>(from), static_cast<NodeId>((from + 1) % 3), 0,
                        random.below(3) == 0 ? 2U : 1U, GetParam()};
        session.mbps = exact_most_mbps(network, session);
        if (session.mbps > 1e-6) at_most.push_back(session);
      }
      if (at_most.empty()) continue;
      check(network, std::move(at_most), random);
      ++made;
    }
  }

  const char* wanted_ = std::getenv("RELAYMESH_TIGHT_MAPS");
  size_t maps_ = wanted_ != nullptr ? std::stoul(wanted_) : 100;
};

TEST_P(TightMaps, RefuseNoSessionThatFitsAndMostThatDoNot) {
  size_t slowed = 0;
  size_t unproven = 0;
  for_each_map(1, [&](const Network& network, const std::vector<Session>& at_most, Random& random) {
    const Session& most = at_most.front();
    const Session session = at_rate(most, most.mbps * std::min(1.0, 0.6 + 0.45 * random.fraction()));
    const Verdict verdict = allocate(with_sessions(network, {session}), {.threads = 1}).verdicts.front();
    ASSERT_TRUE(verdict.advice) << name_of(verdict.advice.error().reason);
    for (const Plan& plan : verdict.advice->plans) {
      EXPECT_GE(fewest_symbols(network, session, plan), plan.source_symbols);
      EXPECT_TRUE(fits(verdict.advice->reserved_mbps, bottleneck_mbps(network, plan)));
    }
    EXPECT_GE(verdict.advice->reserved_mbps, session.mbps / 2);
    slowed += verdict.slowed_by ? 1 : 0;

    const auto too_fast = plan_stripes(network, at_rate(most, most.mbps * 1.05));
    EXPECT_TRUE(too_fast || too_fast.error().most_mbps >= most.mbps * (1 - 1e-6));
    unproven += too_fast ? 1 : 0;
  });
  fmt::print("Of {} maps, {} are slowed though they fit, and {} are slowed and not refused at 105%.\n", maps_, slowed,
             unproven);
  EXPECT_LE(slowed, maps_ * 15 / 100);
  EXPECT_LE(unproven, maps_ / 10);
}

TEST_P(TightMaps, HaveAnOptimumWithinOnePercentOfTheExactOneOrSayThatItMayNotBe) {
  size_t proven = 0;
  for_each_map(3, [&](const Network& network, std::vector<Session> sessions, Random& random) {
    for (Session& session : sessions) session.mbps *= 0.3 + 0.6 * random.fraction();
    const Study answer = study(with_sessions(network, sessions), {.threads = 1}).value();
    for (size_t at = 0; at < sessions.size(); ++at) {
      ASSERT_TRUE(answer.findings[at].verdict.advice);
      sessions[at].mbps = answer.findings[at].verdict.advice->reserved_mbps * (1 - 1e-8);
    }
    const double exact = exact_least_per_gb(network, sessions).value();
    EXPECT_NEAR(answer.lower_bound_per_gb, exact, exact * 1e-3);
    EXPECT_LE(answer.lower_bound_per_gb, exact * (1 + 1e-5));
    EXPECT_GE(answer.totals.optimum_per_gb, exact * (1 - 1e-5));
    EXPECT_TRUE(answer.totals.optimum_per_gb <= 1.01 * exact || !answer.optimum_is_proven());
    proven += answer.optimum_is_proven() ? 1 : 0;
  });
  fmt::print("Of {} optima, {} are proven within 1%.\n", maps_, proven);
  EXPECT_GE(proven, maps_ * 8 / 10);
}

INSTANTIATE_TEST_SUITE_P(, TightMaps, ::testing::Values(FailureUnit::kRelay, FailureUnit::kCarrier));

}  // namespace
}  // namespace relaymesh::planner
