// bench_planner_times NETWORK [--no-recoding]: how long the failover calls and each tier of the allocator take.

#include <chrono>
#include <ctime>

#include "network/network_files.h"
#include "planner/allocation.h"
#include "planner/certifier.h"
#include "planner/routes.h"

namespace relaymesh::planner {
namespace {

using network::Session;
using Clock = std::chrono::steady_clock;

double seconds_since(Clock::time_point start) { return std::chrono::duration<double>(Clock::now() - start).count(); }

void time_calls(const network::Network& network) {
  const auto time = [&](std::string_view name, const auto& call) {
    const Clock::time_point start = Clock::now();
    size_t answered = 0;
    for (const Session& session : network.sessions()) answered += call(session) ? 1 : 0;
    const double each_us = 1e6 * seconds_since(start) / static_cast<double>(network.sessions().size());
    fmt::print("{:36} {:7.1f} us each, {} answered\n", name, each_us, answered);
  };
  const PricedGraph graph(network);
  time("stripes, with a graph of their own", [&](const Session& session) { return plan_stripes(network, session); });
  time("stripes, on a shared graph", [&](const Session& session) { return plan_stripes(graph, session); });
  time("the same, and certified", [&](const Session& session) {
    const auto plan = plan_stripes(graph, session);
    return plan && certify(network, session, *plan);
  });
  time("z + 1 routes", [&](const Session& session) {
    return disjoint_routes(graph, {session.from, session.to, session.z + 1}).size() > session.z;
  });
  time("stripes by carrier", [&](Session session) {
    session.unit = network::FailureUnit::kCarrier;
    return plan_stripes(graph, session);
  });
}

void time_tiers(const network::Network& network, bool recoding) {
  const Clock::time_point start = Clock::now();
  const std::clock_t cpu_start = std::clock();
  const auto report = [&](std::string_view tier) {
    fmt::print("{:36} {:7.3f} s, {:.2f} s of CPU\n", tier, seconds_since(start),
               static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC);
  };
  allocate(network, {.recoding = recoding, .on_stripes = [&](const Allocation&) { report("all stripes, certified"); }});
  if (recoding) report("all final plans");
}

}  // namespace
}  // namespace relaymesh::planner

int main(int argc, char** argv) {
  const auto network = relaymesh::network::load_network(argc > 1 ? argv[1] : "NETWORK");
  if (!network) return fmt::print(stderr, "{}\n", network.error().message), 1;
  relaymesh::planner::time_tiers(*network, argc == 2);
  relaymesh::planner::time_calls(*network);
  return 0;
}
