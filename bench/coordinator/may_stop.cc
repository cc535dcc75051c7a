// Times the coordinator's count of slack, and its choice of each wave of a rolling restart, on one thread.
// Usage: may_stop_bench NETWORK WHAT_IS_DARK RELAYS_IN_A_WAVE, such as: examples/close carrier:alder 60

#include <fmt/format.h>

#include <ctime>
#include <utility>

#include "network/network_files.h"
#include "planner/losses.h"
#include "planner/stopping.h"

namespace relaymesh::planner {
namespace {

/// Since the last call.
double cpu_seconds() {
  static std::clock_t last = 0;
  const std::clock_t before = std::exchange(last, std::clock());
  return static_cast<double>(last - before) / CLOCKS_PER_SEC;
}

void roll(const network::Network& network, const Trouble& trouble, size_t most) {
  const Allocation allocation = allocate(network, {.recoding = false});
  fmt::print("stripes for every session: {:.2f} CPU-s\n", cpu_seconds());
  SlackFinder finder(network, {});
  for (const Trouble& now : {Trouble(), trouble, trouble}) {
    const size_t banks = finder.find(now).at_risk.size();
    fmt::print("slack: {} banks at risk, {:.2f} CPU-s\n", banks, cpu_seconds());
  }
  std::vector<NodeId> left;
  for (size_t at = 0; at < network.nodes().size(); ++at) {
    const auto node = static_cast<NodeId>(at);
    if (network.is_relay(node) && !trouble.shared.closed_relays.contains(node)) left.push_back(node);
  }
  for (int number = 1;; ++number) {
    StopPlanner stops(network, {}, allocation, trouble, 1);
    const double to_begin = cpu_seconds();
    const std::vector<NodeId> wave = stops.choose(left, most).relays;
    fmt::print("wave {}: {} relays, {:.2f} + {:.2f} CPU-s\n", number, wave.size(), to_begin, cpu_seconds());
    if (wave.empty()) break;
    std::erase_if(left, [&](NodeId relay) { return std::ranges::count(wave, relay) > 0; });
  }
  fmt::print("{} must wait: {}\n", left.size(), fmt::join(network.names(left), " "));
}

}  // namespace
}  // namespace relaymesh::planner

int main(int argc, char** argv) {
  const auto network = argc == 4 ? relaymesh::network::load_network(argv[1]) : relaymesh::fail("give three arguments");
  relaymesh::planner::Trouble trouble;
  if (!network || !relaymesh::planner::close_named(*network, argv[2], trouble.shared)) {
    fmt::print(stderr, "{}\n", network ? "the network has nothing of that name" : network.error().message);
    return 1;
  }
  relaymesh::planner::roll(*network, trouble, std::strtoul(argv[3], nullptr, 10));
  return 0;
}
