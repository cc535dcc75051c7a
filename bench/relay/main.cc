// One plain relay against one HAProxy hop with TLS on both sides, in turns, under the same offered load.
//
//   bench_relay [GBIT_PER_SECOND [SYMBOL_BYTES [ROUNDS [LINK_THREADS]]]] 2>/dev/null

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <vector>

#include "hop.h"

namespace relaymesh::bench {
namespace {

constexpr Duration kWarmUp = 700ms;
constexpr Duration kRound = 2s;

/// Offers bursts at random times, as independent sessions would. One that finds no room is tried again.
void offer_until(Hop& hop, Instant end, double bursts_per_second, Instant due, std::promise<void>& done) {
  io::EventLoop& loop = hop.source_loop();
  while (due <= loop.now() && loop.now() < end && hop.offer()) {
    due += from_seconds(-std::log(1 - loop.random().fraction()) / bursts_per_second);
  }
  if (loop.now() >= end) return done.set_value();
  loop.schedule(std::max(due, loop.now() + 50us),
                [&hop, end, bursts_per_second, due, &done] { offer_until(hop, end, bursts_per_second, due, done); });
}

double cpu_seconds_per_gb(std::string_view name, Hop& hop, double bursts_per_second) {
  io::EventLoop& loop = hop.source_loop();
  std::promise<void> done;
  loop.post([&] { offer_until(hop, loop.now() + kWarmUp + kRound + 100ms, bursts_per_second, loop.now(), done); });
  std::this_thread::sleep_for(kWarmUp);
  const Instant start = loop.now();
  const double cpu_before = hop.process().cpu_seconds();
  const uint64_t bytes_before = hop.carried_bytes;
  std::this_thread::sleep_for(kRound);
  const double seconds = to_seconds(loop.now() - start);
  const double cpu = hop.process().cpu_seconds() - cpu_before;
  const double gb = static_cast<double>(hop.carried_bytes - bytes_before) / 1e9;
  done.get_future().wait();
  fmt::print("{:8} {:5.2f} Gbit/s  {:.2f} cores  {:.3f} CPU-s/GB\n", name, 8 * gb / seconds, cpu / seconds, cpu / gb);
  return cpu / gb;
}

void compare(double gbit_per_second, size_t symbol_bytes, size_t rounds, size_t link_threads) {
  const double bursts_per_second = gbit_per_second * 1e9 / 8 / (2 * kSymbolsInABurst * symbol_bytes);
  const auto relay = start_relay(symbol_bytes, link_threads);
  const auto proxy = start_proxy(symbol_bytes);
  std::vector<double> ratios;
  for (size_t round = 0; round < rounds; ++round) {
    const double ours = cpu_seconds_per_gb("relay", *relay, bursts_per_second);
    ratios.push_back(ours / cpu_seconds_per_gb("haproxy", *proxy, bursts_per_second));
  }
  std::ranges::sort(ratios);
  fmt::print("the relay's CPU for each GB is {:.2f} of HAProxy's ({:.2f} to {:.2f})\n", ratios[rounds / 2],
             ratios.front(), ratios.back());
}

}  // namespace
}  // namespace relaymesh::bench

int main(int argc, char** argv) {
  relaymesh::bench::compare(argc > 1 ? std::stod(argv[1]) : 6, argc > 2 ? std::stoul(argv[2]) : 8192,
                            argc > 3 ? std::max(std::stoul(argv[3]), 1UL) : 5, argc > 4 ? std::stoul(argv[4]) : 0);
}
