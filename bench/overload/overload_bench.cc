// Plays a workload on virtual time with some nodes on one machine of few cores, and prints each second.

#include <CLI/CLI.hpp>

#include "lab/judging/timings.h"
#include "support/virtual_lab.h"

namespace relaymesh {
namespace {

void print_second(testing::VirtualLab& lab) {
  using enum protocol::SessionState;
  uint64_t resent = 0;
  uint64_t in_flight_bytes = 0;
  std::map<protocol::SessionState, size_t> states;
  for (const protocol::SessionReport& session : lab.reports()) {
    resent += session.resent_generations;
    in_flight_bytes += session.in_flight_bytes;
    ++states[session.state];
  }
  fmt::print("{:6}{:14}{:16}{:10}{:12}{:11}{:8}{:7}{:7}\n", std::exchange(lab.delivered_bytes, 0) / 125'000,
             in_flight_bytes / 1'000'000, std::exchange(lab.crowded_control_frames, 0), states[kDegraded],
             states[kInfeasible], states[kPeerDown], resent, lab.shed_frames(), lab.honest_relays_named.size());
  std::fflush(stdout);
}

int run(int argc, char** argv) {
  CLI::App app("Plays a workload with some nodes on one crowded machine.");
  std::string folder;
  coordinator::PlanningSettings settings;
  std::vector<std::string> places;
  bool only_relays = false;
  double cores = 1;
  double patience_seconds = 10;
  uint64_t seed = 1;
  app.add_option("WORKLOAD", folder)->required();
  app.add_option("--crowd", places, "Regions or nodes to put on the machine")->delimiter(',');
  app.add_flag("--only-relays", only_relays, "Leave the banks off it");
  app.add_option("--cores", cores);
  app.add_option("--patience", patience_seconds);
  app.add_option("--allocation-cache", settings.cache_dir, "One that a lab run has filled");
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);

  const auto workload = lab::load_workload(folder, std::nullopt);
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error().message);
    return 1;
  }
  testing::VirtualLab lab(*workload, testing::allocation_for(workload->network, settings), seed);
  lab.crowd(places, cores, only_relays);
  lab.on_second = [&] { print_second(lab); };
  fmt::print("Mbit/s  MB in flight  control frames  degraded  infeasible  peer down  resent   shed  named\n");
  const lab::Record record = lab.run(from_seconds(patience_seconds));
  const lab::Timings timings = lab::measure_timings(*workload, record);
  fmt::print("{} batches had no receipt; the last came at {:.1f} s; longest stall {:.1f} s\n",
             std::ranges::count(record.submissions, lab::kNever, &lab::Submission::receipt_ms),
             timings.last_receipt_ms / 1e3, timings.waits.longest_stall_ms / 1e3);
  return 0;
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) { return relaymesh::run(argc, argv); }
