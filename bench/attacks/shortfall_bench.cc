// Carries coefficients alone through a session's recoded plan, with each relay in turn silent, and counts how often
// the receiver falls short by chance.

#include <CLI/CLI.hpp>
#include <map>

#include "coding/decoder.h"
#include "coding/encoder.h"
#include "coding/recoder.h"
#include "network/network_files.h"
#include "planner/refine.h"

namespace relaymesh {
namespace {

bool falls_short(const planner::Plan& plan, std::span<const planner::PlanNode> nodes, NodeId silent, Random& random) {
  const coding::Geometry geometry{plan.source_symbols, 2, true};
  const std::array checkers{coding::Checker{coding::TagKey(crypto::Key{})}};
  std::map<NodeId, std::vector<coding::Symbols>> inputs;
  for (const planner::PlanNode& node : nodes.first(nodes.size() - 1)) {
    if (node.id == silent) continue;
    std::vector<coding::Output> outputs;
    std::vector<NodeId> neighbours;
    for (const planner::PlanLink& link : plan.links) {
      if (link.from != node.id) continue;
      outputs.push_back({link.symbols, {0}});
      neighbours.push_back(link.to);
    }
    const std::vector<coding::Symbols> sent =
        node.depth == 0
            ? coding::encode(Buffer::copy_of(Bytes(geometry.source_bytes())), geometry, {}, checkers, outputs, random)
            : coding::recode(inputs[node.id], outputs, random);
    for (size_t link = 0; link < sent.size(); ++link) {
      if (sent[link].count > 0) inputs[neighbours[link]].push_back(sent[link]);
    }
  }
  return coding::rank(inputs[nodes.back().id]) < plan.source_symbols;
}

void print_row(const network::Network& network, const network::Session& session, uint64_t generations) {
  const planner::Advice advice = planner::refine(network, session);
  if (advice.plans.empty() || advice.plans.front().kind != planner::PlanKind::kRecoded) return;
  const planner::Plan& plan = advice.plans.front();
  const std::vector<planner::PlanNode> nodes = planner::nodes_of(plan);
  const auto relays = std::span(nodes).subspan(1, nodes.size() - 2);
  Random random = Random::from_seed(1);
  uint64_t all = 0;
  uint64_t worst = 0;
  for (const planner::PlanNode& relay : relays) {
    uint64_t short_of_rank = 0;
    for (uint64_t sent = 0; sent < generations; ++sent) short_of_rank += falls_short(plan, nodes, relay.id, random);
    all += short_of_rank;
    worst = std::max(worst, short_of_rank);
  }
  fmt::print("{} to {}, {} relays: of {} generations {:.1f} fall short on average, and {} behind the worst relay\n",
             network.node(session.from).name, network.node(session.to).name, relays.size(), generations,
             static_cast<double>(all) / static_cast<double>(relays.size()), worst);
  std::fflush(stdout);
}

int run(int argc, char** argv) {
  CLI::App app("Counts the generations of recoded plans that fall short by chance while one relay is silent.");
  std::string folder;
  std::vector<std::string> banks;
  uint64_t generations = 10'000;
  app.add_option("NETWORK", folder)->required();
  app.add_option("BANKS", banks, "A sender, and perhaps a receiver")->expected(0, 2);
  app.add_option("--generations", generations, "For each relay");
  CLI11_PARSE(app, argc, argv);

  const auto network = network::load_network(folder);
  if (!network) {
    fmt::print(stderr, "{}\n", network.error().message);
    return 1;
  }
  for (const network::Session& session : network->sessions()) {
    const std::array names{network->node(session.from).name, network->node(session.to).name};
    if (std::equal(banks.begin(), banks.end(), names.begin())) print_row(*network, session, generations);
  }
  return 0;
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) { return relaymesh::run(argc, argv); }
