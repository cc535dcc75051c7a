// Plays a workload on virtual time while some relays and banks limp: they answer, but carry less than they did.

#include <CLI/CLI.hpp>

#include "lab/judging/notes.h"
#include "lab/judging/timings.h"
#include "support/virtual_lab.h"

namespace relaymesh {
namespace {

std::vector<NodeId> draw(const network::Network& network, bool relays, size_t count, Random& random) {
  std::vector<NodeId> nodes;
  while (nodes.size() < count) {
    const auto node = static_cast<NodeId>(random.below(network.nodes().size()));
    if (network.is_relay(node) == relays && std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  return nodes;
}

/// The waits of the batches that do, or do not, begin or end at one of these banks.
void print_waits(const lab::Workload& workload, const lab::Record& record, std::span<const NodeId> banks, bool theirs) {
  const lab::Notes holds(workload.network, record.seen.holds);
  std::vector<double> waits;
  std::map<std::string, double> held_ms;
  for (const lab::Submission& submission : record.submissions) {
    const auto& batch = workload.batches[submission.batch];
    const network::Session& session = workload.network.sessions()[batch.session];
    if ((std::ranges::count(banks, session.from) + std::ranges::count(banks, session.to) > 0) != theirs) continue;
    const double until_ms = std::min(submission.receipt_ms, record.hosts.front().closed_ms);
    waits.push_back(until_ms - batch.due_ms);
    for (const auto& [by, ms] :
         lab::divide_time(holds.in_force(batch.session, batch.due_ms, until_ms), batch.due_ms, until_ms))
      held_ms[by] += ms;
  }
  if (waits.empty()) return;
  const lab::Spread spread = lab::Spread::of(waits);
  fmt::print("{}: p50 {:.0f} p99 {:.0f} max {:.0f} ms, mean", theirs ? "limping banks" : "sound banks", spread.p50,
             spread.p99, spread.max);
  for (const auto& [by, ms] : held_ms) fmt::print(" {} {:.0f}", by, ms / static_cast<double>(waits.size()));
  fmt::print("\n");
}

int run(int argc, char** argv) {
  CLI::App app("Plays a workload on virtual time while some nodes limp.");
  std::string folder;
  coordinator::PlanningSettings settings;
  size_t narrow_relays = 0;
  size_t starved_relays = 0;
  size_t starved_banks = 0;
  double share = 0.4;
  int from_s = 2;
  int until_s = 20;
  uint64_t seed = 1;
  app.add_option("WORKLOAD", folder)->required();
  app.add_option("--narrow-relays", narrow_relays, "How many send slowly, so that their own queues grow");
  app.add_option("--starved-relays", starved_relays, "How many read slowly too, so that their neighbours' do");
  app.add_option("--starved-banks", starved_banks);
  app.add_option("--share", share, "Of what each carried until then");
  app.add_option("--from", from_s, "Seconds into the trace");
  app.add_option("--until", until_s);
  app.add_option("--allocation-cache", settings.cache_dir, "One that a lab run has filled");
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);

  const auto workload = lab::load_workload(folder, std::nullopt);
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error().message);
    return 1;
  }
  testing::VirtualTime chance(seed);
  const std::vector<NodeId> relays = draw(workload->network, true, narrow_relays + starved_relays, chance.random());
  const std::vector<NodeId> banks = draw(workload->network, false, starved_banks, chance.random());
  testing::VirtualLab lab(*workload, testing::allocation_for(workload->network, settings), seed);
  lab.on_second = [&, second = 0]() mutable {
    if (++second != from_s && second != until_s) return;
    const double left = second == from_s ? share : 1;
    for (size_t i = 0; i < relays.size(); ++i)
      i < narrow_relays ? lab.narrow(relays[i], left) : lab.starve(relays[i], left);
    for (const NodeId bank : banks) lab.starve(bank, left);
  };
  const lab::Record record = lab.run();
  const lab::Timings timings = lab::measure_timings(*workload, record);
  for (const lab::Episode& batch : timings.slowest_batches) fmt::print("Slow batch: {}\n", lab::describe(batch));
  for (const bool theirs : {false, true}) print_waits(*workload, record, banks, theirs);
  uint64_t resent = 0;
  for (const protocol::SessionReport& report : lab.reports()) resent += report.resent_generations;
  fmt::print("stall {:.0f} ms, last receipt {:.0f} ms, resent {}, shed {}, named {}, dollars {:.5f}\n",
             timings.waits.longest_stall_ms, timings.last_receipt_ms, resent, lab.shed_frames(),
             lab.honest_relays_named.size(), lab.dollars);
  return 0;
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) { return relaymesh::run(argc, argv); }
