#include "planner/stopping.h"

#include <gmock/gmock.h>

#include "planner/brute_force.h"
#include "planner/shortfall.h"

namespace relaymesh::planner {
namespace {

using network::Network;
using network::Session;
using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

/// Ford and Fulkerson's, on a matrix. Each relay carries one.
int plain_max_flow(const Network& network, const Session& session, const Conditions& closed) {
  const size_t vertices = 2 * network.nodes().size();
  std::vector spare(vertices, std::vector<int>(vertices));
  for (size_t at = 0; at < network.nodes().size(); ++at) {
    const auto node = static_cast<NodeId>(at);
    if (network.is_relay(node) && !closed.closed_relays.contains(node)) spare[2 * at][2 * at + 1] = 1;
  }
  for (size_t at = 0; at < network.links().size(); ++at) {
    const network::Link& link = network.links()[at];
    if ((network.is_relay(link.from) || network.is_relay(link.to)) &&
        !closed.closed_links.contains(static_cast<LinkId>(at)))
      spare[2 * index(link.from) + 1][2 * index(link.to)] = 1;
  }
  std::vector<bool> seen;
  const std::function<bool(size_t)> push = [&](size_t from) {
    if (from == 2 * index(session.to)) return true;
    seen[from] = true;
    for (size_t to = 0; to < vertices; ++to) {
      if (seen[to] || spare[from][to] == 0 || !push(to)) continue;
      --spare[from][to];
      ++spare[to][from];
      return true;
    }
    return false;
  };
  int flow = 0;
  while (seen.assign(vertices, false), push(2 * index(session.from) + 1)) ++flow;
  return flow;
}

/// The links that these close.
std::vector<LinkId> links_closed_by(const Network& network, const Conditions& closed) {
  std::vector<LinkId> links;
  for (size_t at = 0; at < network.links().size(); ++at) {
    const network::Link& link = network.links()[at];
    if (is_closed(network, closed, link.from, link.to)) links.push_back(static_cast<LinkId>(at));
  }
  return links;
}

/// Four banks and 16 relays, with failures that all see and some that one bank sees.
struct TroubledMap {
  explicit TroubledMap(uint64_t seed) : random(Random::from_seed(seed)) {
    std::vector<Session> sessions;
    for (uint16_t pair = 0; pair < 16; ++pair) {
      if (pair / 4 != pair % 4)
        sessions.push_back({NodeId(pair / 4), NodeId(pair % 4), 1, static_cast<uint32_t>(random.next() % 3)});
    }
    network = with_sessions(random_network(random, {.sites = 4, .relays = 16, .density = 0.2}), sessions);
    allocation = allocate(network, {.recoding = false, .threads = 1});
    break_some();
  }

  NodeId any_relay() { return static_cast<NodeId>(4 + random.next() % 16); }
  void break_some() {
    trouble = {};
    for (Conditions* closed : {&trouble.shared, &trouble.shared, &trouble.by_sender[kSender]}) {
      if (random.next() % 3 > 0) closed->closed_relays.insert(any_relay());
      closed->closed_links.insert(static_cast<LinkId>(random.next() % network.links().size()));
    }
  }
  [[nodiscard]] int flow(size_t session, const std::vector<NodeId>& stopped = {}) const {
    Conditions closed = trouble.for_sender(network.sessions()[session].from);
    closed.closed_relays.insert(stopped.begin(), stopped.end());
    return plain_max_flow(network, network.sessions()[session], closed);
  }
  /// One that is down has stopped already.
  [[nodiscard]] std::set<NodeId> running(const std::vector<NodeId>& stopped) const {
    std::set<NodeId> relays(stopped.begin(), stopped.end());
    std::erase_if(relays, [&](NodeId relay) { return trouble.shared.closed_relays.contains(relay); });
    return relays;
  }
  /// Whether the stop costs the session a route that it needs, for some choice of which failures are real.
  [[nodiscard]] bool may_lose_a_route(size_t at, const std::vector<NodeId>& stopped) const {
    const Session& session = network.sessions()[at];
    const Conditions all = trouble.for_sender(session.from);
    for (uint32_t choice = 0; choice < 1U << (all.closed_relays.size() + all.closed_links.size()); ++choice) {
      Conditions real = all;
      uint32_t bits = choice;
      const auto is_left_out = [&](auto) { return std::exchange(bits, bits / 2) % 2 == 0; };
      std::erase_if(real.closed_relays, is_left_out);
      std::erase_if(real.closed_links, is_left_out);
      const int needed = std::min(static_cast<int>(session.z) + 1, plain_max_flow(network, session, real));
      real.closed_relays.merge(running(stopped));
      if (plain_max_flow(network, session, real) < needed) return true;
    }
    return false;
  }
  [[nodiscard]] std::set<size_t> harmed_by(const std::vector<NodeId>& stopped) const {
    std::set<size_t> harmed;
    for (size_t at = 0; at < network.sessions().size(); ++at) {
      const int needed = static_cast<int>(network.sessions()[at].z) + 1;
      if (flow(at, stopped) < needed && plain_max_flow(network, network.sessions()[at], {}) >= needed &&
          may_lose_a_route(at, stopped))
        harmed.insert(at);
    }
    return harmed;
  }
  /// Those that are short of routes, on a map so thin that they may still take batches. For them a stop is a failure
  /// beyond z, and no count of routes says what their gateways make of it.
  [[nodiscard]] std::set<size_t> degraded() const {
    std::set<size_t> sessions;
    for (size_t at = 0; at < network.sessions().size(); ++at) {
      const int z = static_cast<int>(network.sessions()[at].z);
      const int whole = plain_max_flow(network, network.sessions()[at], {});
      if (whole > z && whole <= 2 * z && flow(at) <= z) sessions.insert(at);
    }
    return sessions;
  }

  Random random;
  Network network;
  Allocation allocation;
  Trouble trouble;
};

TEST(StopPlanner, NamesTheSameSessionsAsAPlainMaxFlowOn200RandomMaps) {
  std::array<int, 2> answers{};
  for (uint64_t seed = 0; seed < 200; ++seed) {
    TroubledMap map(seed);
    for (const size_t count : {1, 2, 4, 7}) {
      std::vector<NodeId> stopped(count);
      std::ranges::generate(stopped, [&] { return map.any_relay(); });
      std::set<size_t> harmed;
      for (const Harm& harm : StopPlanner(map.network, {}, map.allocation, map.trouble, 1).try_stop(stopped)) {
        EXPECT_NE(harm.kind, Harm::Kind::kSlowed) << seed;
        harmed.insert(harm.session);
      }
      std::set<size_t> expected = map.harmed_by(stopped);
      std::ranges::set_intersection(std::set(harmed), map.degraded(), std::inserter(expected, expected.end()));
      ASSERT_EQ(harmed, expected) << seed;
      ++answers.at(harmed.empty() ? 1 : 0);
    }
  }
  EXPECT_THAT(answers, ::testing::Each(::testing::Gt(100)));
}

TEST(StopPlanner, ChoosesAWaveThatHarmsNoneAndThatNoRelayCouldJoin) {
  for (uint64_t seed = 200; seed < 400; ++seed) {
    const TroubledMap map(seed);
    std::vector<NodeId> relays(16);
    std::ranges::generate(relays, [next = 4]() mutable { return static_cast<NodeId>(next++); });
    const StopPlanner::Wave wave = StopPlanner(map.network, {}, map.allocation, map.trouble, 2).choose(relays, 16);
    ASSERT_THAT(map.harmed_by(wave.relays), IsEmpty()) << seed;
    for (const NodeId relay : relays) {
      if (std::ranges::count(wave.relays, relay) > 0) continue;
      std::vector<NodeId> more = wave.relays;
      more.push_back(relay);
      if (!map.harmed_by(more).empty()) continue;
      const std::vector<Harm> harms = StopPlanner(map.network, {}, map.allocation, map.trouble, 1).try_stop(more);
      ASSERT_FALSE(harms.empty()) << seed;
      for (const Harm& harm : harms) ASSERT_TRUE(map.degraded().contains(harm.session)) << seed;
    }
  }
}

/// The judge is the search by which a gateway refuses. It may have seen any part of the failures' links fail.
TEST(StopPlanner, AllowsNoStopForWhichAGatewayWouldRefuseWhateverItHasSeen) {
  int yeses_beside_a_shortfall = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    Random random = Random::from_seed(seed);
    Session session{NodeId{0}, NodeId{1}, 1, static_cast<uint32_t>(1 + seed / 2 % 2)};
    if (seed % 2 == 1) session.unit = network::FailureUnit::kCarrier;
    const Network network =
        with_sessions(random_network(random, {.sites = 2, .relays = 12, .density = 0.2}), {session});
    const Allocation allocation = allocate(network, {.recoding = false, .threads = 1});
    const PricedGraph whole(network, {});
    const auto refuses = [&](const std::set<LinkId>& seen) {
      return find_shortfall(whole, session, {.closed_links = seen}).exceeds_surplus;
    };
    for (uint16_t pair = 0; pair < 144 && allocation.verdicts[0].advice; ++pair) {
      const auto dead = static_cast<NodeId>(2 + pair / 12);
      const auto stopped = static_cast<NodeId>(2 + pair % 12);
      if (dead == stopped || connectivity(whole, session, {{dead}}, session.z + 1).units > session.z ||
          !StopPlanner(network, {}, allocation, {{{dead}}}, 1).try_stop({&stopped, 1}).empty())
        continue;
      ++yeses_beside_a_shortfall;
      const std::vector<LinkId> links = links_closed_by(network, {{dead, stopped}});
      for (int view = 0; view < 20; ++view) {
        std::set<LinkId> seen;
        std::ranges::copy_if(links, std::inserter(seen, seen.end()), [&](LinkId) { return random.below(4) > 0; });
        ASSERT_FALSE(refuses(seen)) << seed;
      }
    }
  }
  EXPECT_GT(yeses_beside_a_shortfall, 50);
}

TEST(StopPlanner, TurnsNoNoIntoAYesForMoreDoubt) {
  for (uint64_t seed = 400; seed < 600; ++seed) {
    TroubledMap map(seed);
    const std::vector stopped{map.any_relay(), map.any_relay()};
    bool was_no = false;
    for (int doubts = 0; doubts < 8; ++doubts) {
      const bool is_no = !StopPlanner(map.network, {}, map.allocation, map.trouble, 1).try_stop(stopped).empty();
      ASSERT_GE(is_no, was_no) << seed;
      was_no = is_no;
      const NodeId relay = map.any_relay();
      if (map.trouble.shared.closed_relays.insert(relay).second) map.trouble.suspects.insert(relay);
      map.trouble.shared.closed_links.insert(static_cast<LinkId>(map.random.next() % map.network.links().size()));
    }
  }
}

TEST(StopPlanner, LetsNoWaveBreakAnotherCutOfADegradedSession) {
  std::vector<NamedLink> links{{"ash-1>bank-b"}, {"ash-2>bank-b"}, {"oak-1>ash-2"}};
  for (const std::string near : {"oak-1", "oak-2", "oak-3"})
    links.insert(links.end(), {{"bank-a>" + near}, {near + ">ash-1"}});
  const Network bare = network_of(links);
  const Network network = with_sessions(bare, {{id_of(bare, "bank-a"), id_of(bare, "bank-b"), 1, 1}});
  const Trouble trouble{{{id_of(bare, "ash-2")}}};
  StopPlanner stops(network, {}, allocate(network, {.recoding = false}), trouble, 1);
  EXPECT_THAT(stops.try_stop(std::array{id_of(bare, "oak-2")}), IsEmpty());
  EXPECT_THAT(stops.try_stop(std::array{id_of(bare, "oak-3")}), ElementsAre(FieldsAre(Harm::Kind::kRefused, 0)));
}

TEST(StopPlanner, KeepsEachRelayThroughWhichTheSenderTestsADeadOne) {
  const Network bare = network_of({{"bank-a>oak-1"},
                                   {"oak-1>bank-b"},
                                   {"bank-a>elm-1"},
                                   {"elm-1>bank-b"},
                                   {"bank-a>fir-1"},
                                   {"fir-1>elm-1"},
                                   {"bank-a>ash-1"},
                                   {"ash-1>oak-1"}});
  const Network network = with_sessions(bare, {{id_of(bare, "bank-a"), id_of(bare, "bank-b"), 1, 1}});
  StopPlanner stops(network, {}, allocate(network, {.recoding = false}), {{{id_of(bare, "elm-1")}}}, 1);
  EXPECT_THAT(stops.try_stop(std::array{id_of(bare, "ash-1")}), IsEmpty());
  EXPECT_THAT(stops.try_stop(std::array{id_of(bare, "fir-1")}), ElementsAre(FieldsAre(Harm::Kind::kRefused, 0)));
}

TEST(SlackFinder, FollowsAPlainMaxFlowAsFailuresComeAndGo) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    TroubledMap map(seed);
    SlackFinder finder(map.network, {});
    for (int change = 0; change < 3; ++change, map.break_some()) {
      const Slack slack = finder.find(map.trouble);
      for (size_t at = 0; at < map.network.sessions().size(); ++at) {
        const int z = static_cast<int>(map.network.sessions()[at].z);
        const int whole = plain_max_flow(map.network, map.network.sessions()[at], {});
        int spare = -1;
        for (int left = map.flow(at); whole > z && (left > z || whole - left <= z) && left > 0; --left) ++spare;
        ASSERT_EQ(std::max<int64_t>(slack.spare_failures[at], -1), std::min(spare, 8)) << seed;
      }
    }
  }
}

/// Two banks joined through each of these relays, with one session.
struct ParallelRelays {
  ParallelRelays(const std::vector<std::string>& relays, Session session, double link_mbps = 1e6) {
    std::vector<NamedLink> links;
    for (const std::string& relay : relays)
      links.insert(links.end(), {{"bank-a>" + relay, 1, link_mbps}, {relay + ">bank-b", 1, link_mbps}});
    network = network_of(links);
    session.from = id_of(network, "bank-a");
    session.to = id_of(network, "bank-b");
    network = with_sessions(network, {session});
  }

  [[nodiscard]] std::vector<Harm> stop(const std::vector<std::string>& names, const std::string& dead = "") const {
    Trouble trouble;
    if (!dead.empty()) trouble.shared.closed_relays = {id_of(network, dead)};
    std::vector<NodeId> relays(names.size());
    std::ranges::transform(names, relays.begin(), [&](const std::string& name) { return id_of(network, name); });
    return StopPlanner(network, {}, allocate(network, {.recoding = false}), trouble, 1).try_stop(relays);
  }

  Network network;
};

auto only(Harm::Kind kind) { return ElementsAre(FieldsAre(kind, 0)); }

TEST(StopPlanner, CallsASessionUnprotectedWhileZFailuresExplainItsBrokenCut) {
  const ParallelRelays two({"oak-1", "elm-1"}, {.mbps = 1, .z = 1});
  EXPECT_THAT(two.stop({"oak-1"}), only(Harm::Kind::kUnprotected));
  EXPECT_THAT(two.stop({"oak-1"}, "elm-1"), only(Harm::Kind::kRefused));
  EXPECT_THAT(two.stop({"elm-1"}, "elm-1"), IsEmpty());
}

TEST(StopPlanner, NamesASessionThatTheRemainingLinksWouldSlow) {
  const ParallelRelays four({"oak-1", "elm-1", "fir-1", "ash-1"}, {.mbps = 18, .z = 1}, 10);
  EXPECT_THAT(four.stop({"oak-1"}), IsEmpty());
  EXPECT_THAT(four.stop({"oak-1", "elm-1"}), only(Harm::Kind::kSlowed));
  EXPECT_THAT(four.stop({"oak-1"}, "elm-1"), only(Harm::Kind::kSlowed));
}

TEST(StopPlanner, HoldsASlowedSessionToTheRateThatItStillHas) {
  const ParallelRelays four({"oak-1", "elm-1", "fir-1", "ash-1"}, {.mbps = 28, .z = 1}, 10);
  EXPECT_THAT(four.stop({"elm-1"}, "elm-1"), IsEmpty());
  EXPECT_THAT(four.stop({"oak-1"}, "elm-1"), only(Harm::Kind::kSlowed));
}

TEST(StopPlanner, CountsCarriersAndHeedsAPolicy) {
  const std::vector<std::string> relays{"oak-1", "oak-2", "elm-1", "fir-1"};
  const ParallelRelays by_carrier(relays, {.mbps = 1, .z = 1, .unit = network::FailureUnit::kCarrier});
  EXPECT_THAT(by_carrier.stop({"oak-1", "elm-1"}), IsEmpty());
  EXPECT_THAT(by_carrier.stop({"fir-1"}, "elm-1"), only(Harm::Kind::kRefused));
  const ParallelRelays off_fir(relays, {.mbps = 1, .z = 1, .policy = {.avoid = {"carrier:fir"}}});
  EXPECT_THAT(off_fir.stop({"oak-1", "fir-1"}), IsEmpty());
  EXPECT_THAT(off_fir.stop({"oak-1"}, "elm-1"), only(Harm::Kind::kRefused));
}

TEST(SlackFinder, NamesTheBankWhoseOwnRelaysAreTooFew) {
  const Network bare = network_of({{"bank-a>oak-1"},
                                   {"bank-a>elm-1"},
                                   {"bank-a>fir-1"},
                                   {"oak-1>bank-b"},
                                   {"elm-1>bank-b"},
                                   {"fir-1>bank-b"},
                                   {"oak-1>ash-1"},
                                   {"ash-1>bank-b"}});
  const Network network = with_sessions(bare, {{id_of(bare, "bank-a"), id_of(bare, "bank-b"), 1, 1}});
  SlackFinder finder(network, {});
  EXPECT_THAT(finder.find({}).at_risk, IsEmpty());
  EXPECT_THAT(finder.find({{{id_of(bare, "fir-1")}}}).at_risk, ElementsAre(Pair(id_of(bare, "bank-a"), 1)));
}

}  // namespace
}  // namespace relaymesh::planner
