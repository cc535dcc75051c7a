#include "planner/allocation.h"

#include <gmock/gmock.h>

#include "network/network_files.h"
#include "planner/advice_codec.h"
#include "planner/brute_force.h"
#include "planner/by_name.h"
#include "planner/losses.h"
#include "planner/refine.h"
#include "planner/sharing/filling.h"
#include "support/enrolled_network.h"

namespace relaymesh::planner {
namespace {

using network::Network;
using network::Session;
using ::testing::HasSubstr;

Network busy_network(uint64_t seed) {
  Random random = Random::from_seed(seed);
  const Network network =
      random_network(random, {.sites = 4, .carriers = 6, .link_mbps = {20, 50, 200}, .node_mbps = {150, 900}});
  const double busiest_mbps = seed % 2 == 0 ? 20 : 60;
  std::vector<Session> sessions;
  for (size_t pair = 0; pair < 16; ++pair) {
    if (pair / 4 == pair % 4) continue;
    sessions.push_back({static_cast<NodeId>(pair / 4), static_cast<NodeId>(pair % 4),
                        random.below(8) == 0 ? 0 : busiest_mbps * random.fraction(),
                        static_cast<uint32_t>(random.below(3)),
                        random.below(8) == 0 ? network::FailureUnit::kCarrier : network::FailureUnit::kRelay,
                        random.below(8) == 0 ? network::Surplus::kStandby : network::Surplus::kFull});
  }
  return with_sessions(network, std::move(sessions));
}

/// Nothing is thin, and nothing is overloaded even if every session uses its heaviest plan at each place.
void expect_sound(const Network& network, const Allocation& allocation) {
  Load total;
  for (size_t at = 0; at < network.sessions().size(); ++at) {
    const Session& session = network.sessions()[at];
    const Verdict& verdict = allocation.verdicts[at];
    ASSERT_EQ(verdict.advice.has_value(), plan_stripes(network, session).has_value());
    if (!verdict.advice) continue;
    EXPECT_EQ(verdict.advice->reserved_mbps < session.mbps, verdict.slowed_by.has_value());
    EXPECT_LE(verdict.advice->optimum_per_gb, cost_per_gb(network, verdict.advice->plans.front()) + 1e-12);
    Load heaviest;
    for (const Plan& plan : verdict.advice->plans) {
      EXPECT_GE(fewest_symbols(network, session, plan), plan.source_symbols);
      cover(heaviest, load_of(network, at_rate(session, verdict.advice->reserved_mbps), plan));
    }
    for (const auto& [place, mbps] : heaviest) total[place] += mbps;
  }
  const Room capacity = idle_room(network);
  for (const auto& [place, mbps] : total) EXPECT_LE(mbps, capacity[place] * (1 + 1e-7)) << name_of(network, place);
  EXPECT_LE(allocation.stripes_bound_per_gb, allocation.stripes_per_gb + 1e-12);
}

/// The relays of `small`, with 48 new banks of falling size that all send to each other.
Network with_many_banks() {
  const Network small = network::load_network(RELAYMESH_SOURCE_DIR "/examples/small").value();
  std::vector<network::Node> nodes = small.nodes();
  std::vector<network::Link> links = small.links();
  std::vector<Session> sessions;
  constexpr size_t kBanks = 48;
  const auto bank = [&](size_t at) { return static_cast<NodeId>(small.nodes().size() + at); };
  for (size_t from = 0; from < kBanks; ++from) {
    const NodeId model = small.sessions()[from % small.sessions().size()].from;
    nodes.emplace_back(small.node(model)).name = "new-" + std::to_string(from);
    for (const LinkId uplink : small.links_from(model)) {
      links.push_back({bank(from), small.link(uplink).to, 0.004, 1000, 1});
      links.push_back({small.link(uplink).to, bank(from), 0.004, 1000, 1});
    }
    for (size_t to = 0; to < kBanks; ++to) {
      if (from != to) sessions.push_back({bank(from), bank(to), 1 / static_cast<double>((1 + from) * (1 + to)), 1});
    }
  }
  return {nodes, links, sessions};
}

TEST(Allocation, AmongManySessionsOnlyTheCheapestGoWithoutASearch) {
  const Network network = with_many_banks();
  Trails trails;
  const Allocation allocation = allocate(network, {.trails = &trails});
  double dollars = 0;
  double in_full = 0;
  double on_stripes = 0;
  size_t feasible = 0;
  for (size_t at = 0; at < network.sessions().size(); ++at) {
    const Session& session = network.sessions()[at];
    if (!allocation.verdicts[at].advice) continue;
    ++feasible;
    const Advice alone = refine(network, session);
    dollars += session.mbps * cost_per_gb(network, allocation.verdicts[at].advice->plans.front());
    in_full += session.mbps * cost_per_gb(network, alone.plans.front());
    on_stripes += session.mbps * cost_per_gb(network, alone.plans.back());
  }
  ASSERT_GT(on_stripes, 1.01 * in_full);
  EXPECT_LT(dollars, 1.003 * in_full);
  EXPECT_LT(trails.searched, feasible * 9 / 10);
}

TEST(Allocation, NeverOverloadsOrThinsOnRandomNetworks) {
  size_t slowed = 0;
  size_t recoded = 0;
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    const Network network = busy_network(seed);
    const auto on_stripes = [&](const Allocation& stripes) { expect_sound(network, stripes); };
    const Allocation allocation = allocate(network, {.threads = 1, .on_stripes = on_stripes});
    expect_sound(network, allocation);
    for (const Verdict& verdict : allocation.verdicts) {
      slowed += verdict.slowed_by ? 1 : 0;
      recoded += verdict.advice && verdict.advice->plans.size() > 1 ? 1 : 0;
    }
  }
  EXPECT_GT(slowed, 20);
  EXPECT_GT(recoded, 20);
}

TEST(Allocation, IsTheSameOnAnyNumberOfThreads) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const Network network = busy_network(seed);
    EXPECT_EQ(encode_allocation(allocate(network, {.threads = 1})),
              encode_allocation(allocate(network, {.threads = 4})));
  }
}

/// One change: a link's price up or down, its capacity, the link itself, or a session's rate.
Network changed(const Network& network, Random& random) {
  std::vector<network::Link> links = network.links();
  std::vector<Session> sessions = network.sessions();
  const auto link = links.begin() + static_cast<ptrdiff_t>(random.below(links.size()));
  const uint64_t kind = random.below(8);
  if (kind < 5) link->price_per_gb *= kind % 2 == 0 ? 0.2 : 1.3;
  if (kind == 5) link->capacity_mbps /= 20;
  if (kind == 6) links.erase(link);
  if (kind == 7) sessions[random.below(sessions.size())].mbps *= 1.5;
  return {network.nodes(), links, sessions};
}

TEST(Allocation, SearchesAgainOnlyWhatAChangeTouchesAndEndsAsIfAfresh) {
  Network network = network::load_network(RELAYMESH_SOURCE_DIR "/examples/ocean").value();
  Random random = Random::from_seed(1);
  size_t searched = 0;
  size_t retraced = 0;
  for (uint64_t seed = 0; seed < 6; network = busy_network(seed++)) {
    Trails trails;
    std::ignore = allocate(network, {.threads = 2, .trails = &trails});
    std::ignore = allocate(network, {.threads = 2, .trails = &trails});
    EXPECT_EQ(trails.searched, 0);
    for (int change = 0; change < 12; ++change) {
      network = changed(network, random);
      ASSERT_EQ(encode_allocation(allocate(network, {.threads = 2, .trails = &trails})),
                encode_allocation(allocate(network, {.threads = 2})))
          << seed << " " << change;
      searched += trails.searched;
      retraced += trails.retraced;
    }
  }
  EXPECT_GT(searched, 20);
  EXPECT_GT(retraced, searched / 2);
}

/// Each node takes the name of the next.
Network renamed(const Network& network) {
  std::vector<network::Node> nodes = network.nodes();
  for (size_t at = 1; at < nodes.size(); ++at) std::swap(nodes[at - 1].name, nodes[at].name);
  return {nodes, network.links(), network.sessions()};
}

TEST(Allocation, ByNameIsSoundInTheNetworksOwnPlacesWhateverTheTrailsKnew) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    Trails trails;
    std::ignore = allocate_by_name(busy_network(seed), {.threads = 1, .trails = &trails});
    const Network network = renamed(busy_network(seed));
    const auto on_stripes = [&](const Allocation& stripes) { expect_sound(network, stripes); };
    const Allocation allocation =
        allocate_by_name(network, {.threads = 1, .on_stripes = on_stripes, .trails = &trails});
    expect_sound(network, allocation);
    EXPECT_EQ(encode_allocation(allocation), encode_allocation(allocate_by_name(network, {.threads = 1})));
  }
}

TEST(Allocation, GivesNothingOnceItIsStopped) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Network network = busy_network(seed);
    const std::stop_source stop;
    size_t tiers = 0;
    const auto on_stripes = [&](const Allocation& stripes) {
      expect_sound(network, stripes);
      ++tiers;
      stop.request_stop();
    };
    for (int run = 0; run < 2; ++run) {
      EXPECT_TRUE(allocate(network, {.on_stripes = on_stripes, .stop = stop.get_token()}).verdicts.empty());
    }
    EXPECT_EQ(tiers, 1);
  }
}

TEST(Stalls, AgreeWithTheLeastCutOfWhatIsLeft) {
  size_t stalled = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Network network = busy_network(seed);
    const Allocation allocation = allocate(network, {.threads = 1});
    for (size_t at = 0; at < network.sessions().size(); ++at) {
      const auto& advice = allocation.verdicts[at].advice;
      if (!advice) continue;
      const Session& session = network.sessions()[at];
      const Plan& plan = advice->plans.front();
      for (const std::set<NodeId>& lost : failure_sets(network, {.z = 1, .unit = network::FailureUnit::kCarrier})) {
        const bool is_thin = symbols_without(session, plan, lost) < plan.source_symbols;
        EXPECT_EQ(stalls(network, session, plan, {lost}), is_thin);
        stalled += is_thin ? 1 : 0;
      }
    }
  }
  EXPECT_GT(stalled, 20);
}

TEST(Stalls, AreListedForAnyOfASessionsPlans) {
  size_t only_in_later_plans = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Network network = busy_network(seed);
    Allocation allocation = allocate(network, {.threads = 1});
    for (Verdict& verdict : allocation.verdicts) {
      if (!verdict.advice) continue;
      std::vector<Plan>& plans = verdict.advice->plans;
      plans.push_back(plan_of_stripes(1, {{standby_route(network, plans.back()), 1}}));
    }
    for (const Loss& loss : each_loss(network, {.threads = 1}, allocation, LossKind::kCarrier)) {
      Conditions lost;
      ASSERT_TRUE(close_named(network, loss.name, lost));
      for (size_t at = 0; at < allocation.verdicts.size(); ++at) {
        if (!allocation.verdicts[at].advice) continue;
        const std::vector<Plan>& plans = allocation.verdicts[at].advice->plans;
        const auto thin = std::ranges::find_if(plans, [&](const Plan& plan) {
          return symbols_without(network.sessions()[at], plan, lost.closed_relays) < plan.source_symbols;
        });
        EXPECT_EQ(std::ranges::count(loss.stalled, at), thin != plans.end() ? 1 : 0) << seed;
        only_in_later_plans += thin != plans.begin() && thin != plans.end() ? 1 : 0;
      }
    }
  }
  EXPECT_GT(only_in_later_plans, 0);
}

TEST(FillingInSteps, IsSoundAndNearlyAsFairAsTheLp) {
  double least_shares = 0;
  double least_shares_of_lp = 0;
  for (uint64_t seed = 1; seed < 80; seed += 2) {
    SCOPED_TRACE(seed);
    const Network network = busy_network(seed);
    Allocation allocation = allocate(network, {.recoding = false, .threads = 1});
    std::vector<Demand> demands;
    std::vector<Verdict*> verdicts;
    for (size_t at = 0; at < network.sessions().size(); ++at) {
      if (!allocation.verdicts[at].advice) continue;
      demands.push_back({network.sessions()[at], plan_stripes(network, at_rate(network.sessions()[at], 0)).value()});
      verdicts.push_back(&allocation.verdicts[at]);
    }
    const auto least_share = [&] {
      double least = 1;
      for (size_t at = 0; at < demands.size(); ++at) {
        if (verdicts[at]->slowed_by)
          least = std::min(least, verdicts[at]->advice->reserved_mbps / demands[at].session.mbps);
      }
      return least;
    };
    least_shares_of_lp += least_share();
    Reservations reservations(network, demands.size());
    const std::vector<PacedPlan> shares = fill_in_steps(network, {}, demands, reservations, 1);
    for (size_t at = 0; at < shares.size(); ++at) {
      *verdicts[at] = {Advice{.reserved_mbps = shares[at].mbps, .plans = {shares[at].plan}}, shares[at].slowed_by};
    }
    expect_sound(network, allocation);
    least_shares += least_share();
  }
  EXPECT_LT(least_shares_of_lp, 39) << "too few of the 40 networks are overloaded";
  EXPECT_GT(least_shares, 0.95 * least_shares_of_lp);
}

Session session_of(const Network& network, std::string_view from, std::string_view to, double mbps, uint32_t z = 0) {
  return {id_of(network, from), id_of(network, to), mbps, z};
}

double reserved_mbps(const Allocation& allocation, size_t session) {
  return allocation.verdicts[session].advice.value().reserved_mbps;
}

TEST(Allocation, GivesAFullLinkToTheSessionThatGainsMostFromIt) {
  // The larger session would take the cheap link first, but its own way round is hardly dearer.
  const Network links = network_of({{"bank1>x", 0},
                                    {"bank2>x", 0},
                                    {"x>bank3", 1, 100},
                                    {"bank1>near", 0},
                                    {"near>bank3", 2},
                                    {"bank2>far", 0},
                                    {"far>bank3", 9}});
  const Network network =
      with_sessions(links, {session_of(links, "bank1", "bank3", 100), session_of(links, "bank2", "bank3", 60)});
  const Allocation allocation = allocate(network);
  const double optimum = (60 * 1 + 40 * 1 + 60 * 2) / 160.0;
  expect_sound(network, allocation);
  EXPECT_NEAR(allocation.stripes_per_gb, optimum, 0.01 * optimum);
  EXPECT_NEAR(allocation.stripes_bound_per_gb, optimum, 1e-6);
  EXPECT_DOUBLE_EQ(allocate(network, {.alone = true}).stripes_per_gb, 1);
}

TEST(Allocation, LeavesHeadroomOnlyWhereItCostsNextToNothing) {
  for (const auto& [other_price, most_mbps] : {std::pair(1.001, 95.0), std::pair(1.5, 100.0)}) {
    const Network links =
        network_of({{"bank1>a", 0}, {"a>bank3", 1, 100}, {"bank2>a", 0}, {"bank2>b", 0}, {"b>bank3", other_price}});
    const Network network =
        with_sessions(links, {session_of(links, "bank1", "bank3", 95), session_of(links, "bank2", "bank3", 5)});
    const Allocation allocation = allocate(network);
    Load second = load_of(network, network.sessions()[1], allocation.verdicts[1].advice.value().plans.front());
    EXPECT_NEAR(95 + second[LinkId{1}], most_mbps, 1e-6);
  }
}

TEST(Allocation, SlowsSessionsMaxMinFairlyAndNamesTheLink) {
  const Network links =
      network_of({{"bank1>x"}, {"bank2>x"}, {"x>y", 1, 60}, {"y>w"}, {"bank3>w"}, {"w>bank4", 1, 150}, {"w>bank5"}});
  const Network network =
      with_sessions(links, {session_of(links, "bank1", "bank4", 50), session_of(links, "bank2", "bank4", 25),
                            session_of(links, "bank3", "bank4", 100), session_of(links, "bank3", "bank5", 70)});
  const Allocation allocation = allocate(network);
  expect_sound(network, allocation);
  const std::vector<std::pair<double, std::string>> expected{{40, "x>y"}, {20, "x>y"}, {90, "w>bank4"}, {70, ""}};
  for (size_t at = 0; at < expected.size(); ++at) {
    const auto& place = allocation.verdicts[at].slowed_by;
    EXPECT_NEAR(reserved_mbps(allocation, at), expected[at].first, 1e-5);
    EXPECT_EQ(place ? name_of(network, *place) : "", expected[at].second);
  }
}

TEST(Allocation, ReservesTheWholeRateOnAStandbyRoute) {
  const Network links =
      network_of({{"bank1>a", 1, 60}, {"a>bank2"}, {"bank1>b", 2, 60}, {"b>bank2"}, {"bank1>c", 3, 60}, {"c>bank2"}});
  Session session = session_of(links, "bank1", "bank2", 100, 1);
  EXPECT_EQ(reserved_mbps(allocate(with_sessions(links, {session})), 0), 100);
  session.surplus = network::Surplus::kStandby;
  EXPECT_NEAR(reserved_mbps(allocate(with_sessions(links, {session})), 0), 60, 1e-5);
}

TEST(AdviceCodec, KeepsEverythingAndRefusesOtherBytes) {
  const Network network = busy_network(1);
  const Allocation allocation = allocate(network);
  Bytes bytes = encode_allocation(allocation);
  const Allocation decoded = decode_allocation(bytes).value();
  EXPECT_EQ(encode_allocation(decoded), bytes);
  EXPECT_EQ(decoded.stripes_bound_per_gb, allocation.stripes_bound_per_gb);
  expect_sound(network, decoded);
  for (const Verdict& verdict : allocation.verdicts) {
    if (!verdict.advice) continue;
    EXPECT_EQ(decode_advice(encode_advice({&*verdict.advice, 1})).value().at(0).plans, verdict.advice->plans);
  }

  const Advice& first =
      *std::ranges::find_if(allocation.verdicts, [](auto& any) { return any.advice.has_value(); })->advice;
  ASSERT_TRUE(first.unreserved);
  EXPECT_EQ(*decode_advice(encode_advice({&first, 1})).value().at(0).unreserved, *first.unreserved);

  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode_allocation(ByteView(bytes).first(size)));
  EXPECT_FALSE(decode_advice(bytes));
  bytes[0] = 3;
  EXPECT_THAT(testing::fault_of(decode_allocation(bytes)), HasSubstr("format 3"));
}

}  // namespace
}  // namespace relaymesh::planner
