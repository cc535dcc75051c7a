// Compares the two places that the recoding LP could run: at the coordinator, for all sessions together, or at each
// gateway, for its own sessions and knowing nothing of the others' load.
// Usage: refinement_site_bench NETWORK

#include <algorithm>
#include <chrono>
#include <ctime>

#include "network/network_files.h"
#include "planner/allocation.h"
#include "planner/refine.h"
#include "planner/room.h"

namespace relaymesh::planner {
namespace {

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void print_outcome(std::string_view name, const network::Network& network, const std::vector<Advice>& all) {
  Load load;
  double dollars = 0;
  double mbps = 0;
  for (const Advice& advice : all) {
    if (advice.plans.empty()) continue;
    const network::Session session = at_rate(*network.find_session(advice.from, advice.to), advice.reserved_mbps);
    for (const auto& [place, used] : load_of(network, session, advice.plans.front())) load[place] += used;
    dollars += session.mbps * cost_per_gb(network, advice.plans.front());
    mbps += session.mbps;
  }
  const Room capacity = idle_room(network);
  size_t overloaded = 0;
  double fullest = 0;
  for (const auto& [place, used] : load) {
    if (!fits(used, capacity[place])) ++overloaded;
    fullest = std::max(fullest, used / capacity[place]);
  }
  fmt::print("{}: ${:.5f}/GB, {} places overloaded, the fullest at {:.0f}%\n", name, dollars / mbps, overloaded,
             100 * fullest);
}

void at_the_coordinator(const network::Network& network) {
  const auto started = std::chrono::steady_clock::now();
  const double cpu_before = cpu_seconds();
  const Allocation allocation = allocate(network);
  const std::chrono::duration<double> wall = std::chrono::steady_clock::now() - started;
  std::vector<Advice> all;
  for (const Verdict& verdict : allocation.verdicts) {
    if (verdict.advice) all.push_back(*verdict.advice);
  }
  print_outcome("coordinator", network, all);
  fmt::print("  {:.1f} CPU-s, {:.1f} s\n", cpu_seconds() - cpu_before, wall.count());
}

void at_the_gateways(const network::Network& network) {
  std::map<NodeId, double> seconds;
  std::vector<Advice> all;
  const double cpu_before = cpu_seconds();
  for (const network::Session& session : network.sessions()) {
    const double started = cpu_seconds();
    all.push_back(refine(network, session));
    seconds[session.from] += cpu_seconds() - started;
  }
  print_outcome("gateways", network, all);
  double longest = 0;
  for (const auto& [bank, spent] : seconds) longest = std::max(longest, spent);
  fmt::print("  {:.1f} CPU-s, {:.1f} of them at the busiest bank\n", cpu_seconds() - cpu_before, longest);
}

}  // namespace
}  // namespace relaymesh::planner

int main(int argc, char** argv) {
  const auto network =
      argc == 2 ? relaymesh::network::load_network(argv[1]) : relaymesh::fail("give a network's folder");
  if (!network) {
    fmt::print(stderr, "{}\n", network.error().message);
    return 1;
  }
  relaymesh::planner::at_the_coordinator(*network);
  relaymesh::planner::at_the_gateways(*network);
  return 0;
}
