// What one link carries and costs on many kinds of path, in virtual time. Usage: bench_paths [PART_OF_A_NAME [SEED]]

#include <fmt/core.h>

#include "links/two_ends.h"

namespace relaymesh::io {
namespace {

struct Trial {
  std::string_view name;
  double rented_mbps;
  Duration latency;
  /// What the path turns into after two seconds. Its latency is added to the map's.
  Way way;
  size_t downloads = 0;
  double offered_mbps = 1e5;
  Duration waits_for_processor{};
};

std::vector<Trial> trials() {
  return {
      {"long, 0.1% loss", 500, 118ms, {0ms, 500, 50ms, false, 0.001}},
      {"long, 1% loss", 200, 118ms, {0ms, 200, 50ms, false, 0.01}},
      {"5% loss", 100, 20ms, {0ms, 100, 50ms, false, 0.05}},
      {"15% loss", 100, 20ms, {0ms, 100, 50ms, false, 0.15}},
      {"30 ms longer", 20, 10ms, {30ms, 1000}},
      {"30 ms longer, 1% loss", 100, 10ms, {30ms, 100, 50ms, false, 0.01}},
      {"jitter of 30 ms, 0.1% loss", 100, 10ms, {.latency = 0ms, .loss = 0.001, .jitter = 30ms}},
      {"jitter, 1% loss, offered 30", 100, 10ms, {.latency = 0ms, .loss = 0.01, .jitter = 30ms}, 0, 30},
      {"half 30 ms late", 20, 10ms, {.latency = 0ms, .reordered = 0.5, .late = 30ms}},
      {"half 80 ms late, 0.1% loss", 100, 10ms, {.latency = 0ms, .loss = 0.001, .reordered = 0.5, .late = 80ms}, 0, 60},
      {"processor waits of 100 ms", 1000, 1ms, {0ms, 1000, 25ms, false, 0.001}, 0, 1e5, 100ms},
      {"narrow", 400, 20ms, {0ms, 100}},
      {"narrow, long, 1% loss", 400, 100ms, {0ms, 100, 100ms, false, 0.01}},
      {"narrow, jitter, 1% loss", 400, 20ms, {.latency = 0ms, .mbps = 100, .loss = 0.01, .jitter = 20ms}},
      {"narrow, queue of 3 ms", 400, 20ms, {0ms, 100, 3ms}},
      {"narrow, queue of 1 s", 100, 10ms, {0ms, 20, 1s}},
      {"narrow by a tenth", 110, 20ms, {0ms, 100}},
      {"policed", 500, 20ms, {0ms, 50, 5ms, true}},
      {"policed, long", 200, 100ms, {0ms, 50, 20ms, true}},
      {"policed, near, at 2", 20, 100us, {0ms, 2, 80ms, true}},
      {"policed, near, at 0.5", 20, 100us, {0ms, 0.5, 80ms, true}},
      {"policed, near, at 100", 1000, 100us, {0ms, 100, 5ms, true}},
      {"policed, bucket of 1 s", 20, 10ms, {0ms, 2, 1s, true}},
      {"narrow, near, at 1", 20, 100us, {0ms, 1}},
      {"narrow, near, at 8", 1000, 100us, {0ms, 8, 10ms}},
      {"TCP, rented 30", 30, 1ms, {0ms, 100}, 1},
      {"TCP, near", 1000, 1ms, {0ms, 100}, 1},
      {"TCP, 20 ms", 1000, 20ms, {0ms, 100}, 1},
      {"TCP, rented 100", 100, 10ms, {0ms, 100}, 1},
      {"TCP, offered 80", 1000, 10ms, {0ms, 100}, 1, 80},
      {"TCP, queue of 10 ms", 400, 20ms, {0ms, 100, 10ms}, 1},
      {"TCP, queue of 3 ms", 400, 10ms, {0ms, 100, 3ms}, 1},
      {"TCP, queue of 200 ms", 400, 10ms, {0ms, 100, 200ms}, 1},
      {"TCP, four", 400, 10ms, {0ms, 100}, 4},
      {"TCP, nineteen", 400, 10ms, {0ms, 100}, 19},
  };
}

void run(const Trial& trial, uint64_t seed) {
  constexpr Duration kTime = 40s;
  constexpr size_t kFrameBytes = 125'000;
  TwoEnds link(trial.rented_mbps, trial.latency);
  link.random = Random::from_seed(seed);
  link.run(2s, 1);
  link.ways[0] = trial.way;
  link.ways[0].latency += trial.latency;
  link.waits_for_processor = trial.waits_for_processor;
  link.downloads.resize(trial.downloads);
  if (trial.downloads > 0) link.run(3s);
  const double early_mbps = link.carried_mbps(10s, trial.offered_mbps, kFrameBytes);
  for (TcpFlow& download : link.downloads) download.bytes = 0;
  const double mbps = link.carried_mbps(kTime, trial.offered_mbps, kFrameBytes);
  double each_mbps = 0;
  for (const TcpFlow& download : link.downloads)
    each_mbps += download.bytes * 8e-6 / to_seconds(kTime) / trial.downloads;
  fmt::print("{:30} {:10.1f} {:9.1f} {:8.1f} {:6.3f} {:13.0f}{}\n", trial.name, early_mbps, mbps, each_mbps,
             link.bill(), to_ms(link.measures().round_trip.value_or(0s)), link.end(0).ending() ? " closed" : "");
}

}  // namespace
}  // namespace relaymesh::io

int main(int argc, char** argv) {
  fmt::print("{:30} first 10 s next 40 s each TCP   bill round trip ms\n", "Mbit/s");
  for (const auto& trial : relaymesh::io::trials()) {
    if (argc < 2 || trial.name.find(argv[1]) != std::string_view::npos) run(trial, argc > 2 ? std::atoi(argv[2]) : 1);
  }
}
