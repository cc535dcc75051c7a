// bench_sharing_methods NETWORK: the allocator's way of sharing capacity beside simpler ones, on stripes alone.

#include <algorithm>
#include <cmath>
#include <ctime>

#include "network/network_files.h"
#include "planner/allocation.h"
#include "planner/sharing/filling.h"

namespace relaymesh::planner {
namespace {

using network::Network;
using network::Session;

struct Outcome {
  double dollars = 0;
  double mbps = 0;
  double least_share = 1;  ///< Of its declared rate, among the sessions carried.

  void add(const Network& network, const Plan& plan, double rate_mbps, const Session& session) {
    if (session.mbps > 0) least_share = std::min(least_share, rate_mbps / session.mbps);
    dollars += rate_mbps * cost_per_gb(network, plan);
    mbps += rate_mbps;
  }
};

/// Each session in turn takes its cheapest stripes at the given prices in what is left, or goes without.
Outcome greedy(const Network& network, const std::vector<Session>& sessions, const Prices& prices) {
  const PricedGraph graph = graph_at(network, {}, prices);
  Reservations reservations(network, sessions.size());
  Outcome outcome;
  for (size_t at = 0; at < sessions.size(); ++at) {
    const auto plan = plan_stripes(graph, sessions[at], reservations.room_for(at, 0));
    if (!plan) continue;
    reservations.hold(at, load_of(network, sessions[at], *plan));
    outcome.add(network, *plan, sessions[at].mbps, sessions[at]);
  }
  return outcome;
}

/// Raises the price of each place by its overload when every session chooses freely, in shrinking steps.
Prices subgradient_prices(const Network& network, const std::vector<Session>& sessions, int rounds, double first_step) {
  Prices prices;
  for (int round = 1; round <= rounds; ++round) {
    const PricedGraph graph = graph_at(network, {}, prices);
    Load load;
    for (const auto& [place, price] : prices) load[place] = 0;
    for (const Session& session : sessions) {
      const auto plan = plan_stripes(graph, at_rate(session, 0));
      for (const auto& [place, mbps] : plan ? load_of(network, session, *plan) : Load()) load[place] += mbps;
    }
    for (const auto& [place, mbps] : load) {
      const double overload = std::min(1.0, mbps / graph.capacity()[place] - 1);
      prices[place] = std::max(0.0, prices[place] + first_step / std::sqrt(round) * overload);
    }
  }
  return prices;
}

void compare(const Network& network) {
  std::vector<Session> sessions = network.sessions();
  std::ranges::stable_sort(sessions, std::greater(), &Session::mbps);
  const auto run = [&](std::string_view name, const auto& method) {
    const std::clock_t start = std::clock();
    const Outcome outcome = method();
    fmt::print("{:28} ${:.6f}/GB, {:.0f} Mbit/s, least share {:.3f}, {:.2f} s of CPU\n", name,
               outcome.dollars / outcome.mbps, outcome.mbps, outcome.least_share,
               static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  };
  run("greedy, largest first", [&] { return greedy(network, sessions, {}); });
  run("greedy, smallest first", [&] { return greedy(network, {sessions.rbegin(), sessions.rend()}, {}); });
  for (const int rounds : {20, 200}) {
    run(fmt::format("{} price steps, then greedy", rounds), [&] {
      const Prices prices = subgradient_prices(network, sessions, rounds, 0.001);
      fmt::print("  bound on the declared rates: {:.2f}\n", stripes_bound(network, {}, sessions, prices, 1));
      return greedy(network, sessions, prices);
    });
  }
  run("filling in steps", [&] {
    std::vector<Demand> demands;
    const PricedGraph graph(network);
    for (const Session& session : sessions) {
      if (plan_stripes(graph, session)) demands.push_back({session, plan_stripes(graph, at_rate(session, 0)).value()});
    }
    Reservations reservations(network, demands.size());
    const std::vector<PacedPlan> shares = fill_in_steps(network, {}, demands, reservations, 1);
    Outcome outcome;
    for (size_t at = 0; at < shares.size(); ++at)
      outcome.add(network, shares[at].plan, shares[at].mbps, demands[at].session);
    return outcome;
  });
  run("the allocator", [&] {
    const Allocation allocation = allocate(network, {.recoding = false, .threads = 1});
    Outcome outcome;
    for (size_t at = 0; at < allocation.verdicts.size(); ++at) {
      const auto& advice = allocation.verdicts[at].advice;
      if (advice) outcome.add(network, advice->plans.front(), advice->reserved_mbps, network.sessions()[at]);
    }
    fmt::print("  bound on the reserved rates: {:.2f}\n", allocation.stripes_bound_per_gb * outcome.mbps);
    return outcome;
  });
}

}  // namespace
}  // namespace relaymesh::planner

int main(int argc, char** argv) {
  const auto network = relaymesh::network::load_network(argc > 1 ? argv[1] : "NETWORK");
  if (!network) return fmt::print(stderr, "{}\n", network.error().message), 1;
  relaymesh::planner::compare(*network);
  return 0;
}
