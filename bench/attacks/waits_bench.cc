// Plays a whole workload on virtual time, and prints the waits that the lab would report if no processor were busy.

#include <CLI/CLI.hpp>

#include "base/files.h"
#include "lab/judging/timings.h"
#include "planner/baselines.h"
#include "support/virtual_lab.h"

namespace relaymesh {
namespace {

double three_copies_dollars(const lab::Workload& workload) {
  const planner::PricedGraph graph(workload.network, {});
  double dollars = 0;
  for (lab::SessionIndex session = 0; session < workload.by_session.size(); ++session) {
    const double per_gb = planner::baselines(graph, workload.network.sessions()[session]).three_copies_per_gb;
    for (const lab::BatchIndex batch : workload.by_session[session])
      dollars += per_gb * static_cast<double>(workload.batches[batch].bytes) / 1e9;
  }
  return dollars;
}

void print_waits(std::string_view name, const lab::Waits& waits) {
  fmt::print("{}: p99 {:.0f} {:.0f} {:.0f} ms, stall {:.0f} ms; ", name, waits.under_64kb.p99, waits.under_1mb.p99,
             waits.larger.p99, waits.longest_stall_ms);
}

int run(int argc, char** argv) {
  CLI::App app("Plays a whole workload on virtual time.");
  std::string folder;
  std::string record_path;
  coordinator::PlanningSettings settings;
  uint64_t seed = 1;
  protocol::EndpointOptions options;
  app.add_option("WORKLOAD", folder)->required();
  app.add_option("--allocation-cache", settings.cache_dir, "One that a lab run has filled");
  app.add_option("--record", record_path, "Write each batch's times to this file");
  app.add_option("--seed", seed);
  app.add_option("--spill-share", options.spill_share, "Of the bill, for bursts on dearer links");
  CLI11_PARSE(app, argc, argv);

  const auto workload = lab::load_workload(folder, std::nullopt);
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error().message);
    return 1;
  }
  // Channels change no advice, so a workload shares the cache with its copies that have some.
  const network::Network& network = workload->network;
  std::vector<network::Session> plain = network.sessions();
  for (network::Session& session : plain) session.channels = session.stoppable = session.instant = {};
  const planner::Allocation allocation =
      testing::allocation_for({network.nodes(), network.links(), plain, network.contracts()}, settings);
  testing::VirtualLab lab(*workload, allocation, seed, options);
  const lab::Record record = lab.run();
  const lab::Timings timings = lab::measure_timings(*workload, record);
  uint64_t generations = 0;
  uint64_t resent = 0;
  for (const protocol::SessionReport& report : lab.reports()) {
    generations += report.generations;
    resent += report.resent_generations;
  }
  fmt::print("p99 {:.0f} ms; ", timings.waits.all.p99);
  print_waits("within z", timings.waits_within_z);
  print_waits("all", timings.waits);
  fmt::print("resent {} of {}; {} frames; bill {:.4f}\n", resent, generations, lab.frames,
             lab.dollars / three_copies_dollars(*workload));
  return record_path.empty() || replace_file(record_path, as_bytes(lab::encode(record))) ? 0 : 1;
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) { return relaymesh::run(argc, argv); }
