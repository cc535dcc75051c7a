// bench_sharing_methods NETWORK: the allocator's way of sharing capacity beside simpler ones, on stripes alone.

#include <algorithm>
#include <chrono>
#include <cmath>

#include "network/network_files.h"
#include "planner/allocation.h"
#include "planner/sharing/reservations.h"
#include "planner/sharing/shares.h"

namespace relaymesh::planner {
namespace {

using network::Network;
using network::Session;

struct Outcome {
  double dollars = 0;
  double mbps = 0;

  void add(const Network& network, const Plan& plan, double rate_mbps) {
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
    outcome.add(network, *plan, sessions[at].mbps);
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
    const auto start = std::chrono::steady_clock::now();
    const Outcome outcome = method();
    fmt::print("{:32} ${:.6f}/GB, {:.0f} Mbit/s carried, {:.2f} s on one core\n", name, outcome.dollars / outcome.mbps,
               outcome.mbps, std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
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
  run("column generation", [&] {
    const Allocation allocation = allocate(network, {.recoding = false, .threads = 1});
    Outcome outcome;
    for (const Verdict& verdict : allocation.verdicts) {
      if (verdict.advice) outcome.add(network, verdict.advice->plans.front(), verdict.advice->reserved_mbps);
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
