// Solves one LP both ways, cold: by cuts, and with one flow for each failure set. The links are those of each session's
// optimum, or with `whole` all of the network's, which also shows how near the search for detours comes.
// Usage: formulations_bench NETWORK EVERY_NTH_SESSION Z [whole]

#include <fmt/core.h>

#include <chrono>

#include "network/network_files.h"
#include "planner/recoding/optimum.h"
#include "planner/stripes.h"
#include "recoding/flow_lp.h"

namespace relaymesh::planner::recoding {
namespace {

template <typename Solve>
void time_solve(std::string_view name, Solve solve) {
  const auto start = std::chrono::steady_clock::now();
  const double cost = solve();
  const std::chrono::duration<double, std::milli> taken = std::chrono::steady_clock::now() - start;
  fmt::print("  {} {:.5f} in {:7.1f} ms", name, cost, taken.count());
}

void compare(const network::Network& network, const network::Session& session, bool whole) {
  const auto stripes = plan_stripes(network, session);
  if (!stripes) return;
  const Room room = idle_room(network);
  const Terrain terrain(network, session, {}, *stripes, room);
  Shares optimum;
  time_solve("search", [&] {
    optimum = find_optimum(terrain, *stripes, {}).value_or(shares_of(network, *stripes));
    double cost = 0;
    for (size_t i = 0; i < optimum.links.size(); ++i) cost += optimum.amounts[i] * terrain.price(optimum.links[i]);
    return cost;
  });
  const Subgraph graph(terrain, whole ? terrain.open_links() : optimum.links);
  std::vector<double> prices;
  for (LinkId link : graph.links()) prices.push_back(terrain.price(link));
  time_solve("cuts", [&] {
    CutLp lp(terrain, {graph.links(), std::vector(prices.size(), 0.5)});
    return lp.solve({}, UINT64_MAX) ? lp.cost() : kInfinite;
  });
  time_solve("flows", [&] {
    return solve_flow_lp(graph, prices, session.z).value_or(FlowOptimum{kInfinite, {}}).cost;
  });
  fmt::print("  on {} links\n", prices.size());
}

}  // namespace
}  // namespace relaymesh::planner::recoding

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const auto network = relaymesh::network::load_network(arguments.at(0));
  if (!network) {
    fmt::print(stderr, "{}\n", network.error().message);
    return 1;
  }
  for (size_t i = 0; i < network->sessions().size(); i += std::stoul(arguments.at(1))) {
    relaymesh::network::Session session = network->sessions()[i];
    session.z = std::stoul(arguments.at(2));
    session.mbps = 0;
    relaymesh::planner::recoding::compare(*network, session, arguments.size() > 3);
  }
}
