#include "lab/running/priority.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>

namespace relaymesh::lab {
namespace {

constexpr int kRelayNiceness = 6;
/// A few relays are no crowd, and would only starve beside the machine's other programs.
constexpr size_t kLeastNodesToGiveWay = 32;
/// From these on, relays also leave a quarter of the cores alone.
constexpr size_t kLeastCoresToShareOut = 16;
constexpr size_t kCrowdedNodesPerCore = 8;
constexpr ptrdiff_t kCrowdOfBanks = 100;
constexpr double kMostNiceness = 12;
/// The kernel's, for each step of niceness.
constexpr double kWeightRatio = 1.25;

void add_niceness(int steps) { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + steps); }

/// What each bank declares, in and out, and each relay's even share of its banks'.
std::vector<double> declared_mbps(const network::Network& network) {
  std::vector<double> mbps(network.nodes().size());
  for (const network::Session& session : network.sessions()) {
    for (const NodeId bank : {session.from, session.to}) {
      mbps[index(bank)] += session.mbps;
      const std::span<const LinkId> uplinks = network.links_from(bank);
      for (const LinkId link : uplinks)
        mbps[index(network.link(link).to)] += session.mbps / static_cast<double>(uplinks.size());
    }
  }
  return mbps;
}

}  // namespace

void give_way_to_gateways(const Board& board) {
  if (board.nodes().size() < kLeastNodesToGiveWay) return;
  add_niceness(kRelayNiceness);
  cpu_set_t cores;
  if (!board.header().has_every_node || sched_getaffinity(0, sizeof cores, &cores) != 0) return;
  const size_t count = CPU_COUNT(&cores);
  if (count < kLeastCoresToShareOut || board.nodes().size() < kCrowdedNodesPerCore * count) return;
  for (int core = 0; static_cast<size_t>(CPU_COUNT(&cores)) > count - count / 4; ++core) CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
  const sched_param none{};
  sched_setscheduler(0, SCHED_BATCH, &none);
}

void give_way_to_hubs(const Board& board, const network::Network& network, NodeId self) {
  const ptrdiff_t banks = std::ranges::count(network.nodes(), network::NodeKind::kSite, &network::Node::kind);
  if (!board.header().has_every_node || banks < kCrowdOfBanks) return;
  const std::vector<double> mbps = declared_mbps(network);
  const double ratio = (1 + std::ranges::max(mbps)) / (1 + mbps[index(self)]);
  const auto niceness = static_cast<int>(std::min(kMostNiceness, std::log(ratio) / std::log(kWeightRatio)));
  add_niceness(std::max(0, niceness - (network.is_relay(self) ? kRelayNiceness : 0)));
}

}  // namespace relaymesh::lab
