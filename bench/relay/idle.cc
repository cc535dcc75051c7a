// What an idle relay holds and uses: the one with the most neighbours in a network, with all its links up.
//
//   bench_idle_relay NETWORK 2>/dev/null

#include <fstream>

#include "network/network_files.h"
#include "relay_process.h"

namespace relaymesh::bench {
namespace {

constexpr Duration kSettle = 12s;
constexpr Duration kWatch = 10s;

NodeId best_connected_relay(const network::Network& network) {
  std::pair<size_t, NodeId> best;
  for (size_t i = 0; i < network.nodes().size(); ++i) {
    const auto id = static_cast<NodeId>(i);
    if (network.is_relay(id)) best = std::max(best, {network.neighbours(id).size(), id});
  }
  return best.second;
}

void measure(const network::Network& network) {
  const LoopbackMap mesh(network);
  const NodeId id = best_connected_relay(network);
  const RelayProcess relay(mesh, id);

  // The neighbours' own map has no other links, so that they dial only the relay.
  std::vector<network::Link> links = network.links();
  std::erase_if(links, [id](const network::Link& link) { return link.from != id && link.to != id; });
  const auto map = std::make_shared<network::Map>(mesh.map);
  map->network = {network.nodes(), links, {}};
  io::EventLoop loop;
  const std::vector<NodeId> ids = network.neighbours(id);
  std::vector<Neighbour> neighbours(ids.size());
  for (size_t i = 0; i < ids.size(); ++i) neighbours[i].connect(loop, map, mesh.credentials(ids[i]));

  double cpu_before = 0;
  loop.schedule(loop.now() + kSettle, [&] { cpu_before = relay.child().cpu_seconds(); });
  loop.schedule(loop.now() + kSettle + kWatch, [&] { loop.stop(); });
  loop.run();

  const auto up = std::ranges::count_if(neighbours, [](auto& one) { return one.links->statistics().up == 1; });
  fmt::print("{} of {} links up, {:.4f}% of a core\n", up, ids.size(),
             100 * (relay.child().cpu_seconds() - cpu_before) / to_seconds(kWatch));
  std::ifstream status(fmt::format("/proc/{}/status", relay.child().pid()));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmRSS") || line.starts_with("Rss") || line.starts_with("Threads")) fmt::print("{}\n", line);
  }
}

}  // namespace
}  // namespace relaymesh::bench

int main(int argc, char** argv) {
  const auto network =
      argc == 2 ? relaymesh::network::load_network(argv[1]) : relaymesh::fail("give a network's folder");
  if (!network) {
    fmt::print(stderr, "{}\n", network.error().message);
    return 2;
  }
  relaymesh::bench::measure(*network);
}
