// Refines sessions one at a time, and prints what the plans cost and how long they took.
// Usage: recoding_bench NETWORK [EVERY_NTH_SESSION [Z [carrier]]]

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <ctime>
#include <thread>

#include "network/network_files.h"
#include "planner/baselines.h"
#include "planner/billing.h"
#include "planner/refine.h"

namespace relaymesh::planner {
namespace {

constexpr std::array<size_t, 5> kGenerationBytes{2'000'000, 1'000'000, 400'000, 100'000, 20'000};

struct Run {
  network::Session session;
  Advice advice;
  double cpu_seconds = 0;
};

double thread_seconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

void refine_all(const network::Network& network, std::vector<Run>& runs) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(std::thread::hardware_concurrency());
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = next++; i < runs.size(); i = next++) {
        const double start = thread_seconds();
        runs[i].advice = refine(network, runs[i].session);
        runs[i].cpu_seconds = thread_seconds() - start;
      }
    });
  }
}

template <typename Figure>
double mean_by_traffic(const std::vector<Run>& runs, Figure figure) {
  double sum = 0;
  double mbps = 0;
  for (const Run& run : runs) {
    sum += run.session.mbps * static_cast<double>(figure(run));
    mbps += run.session.mbps;
  }
  return sum / mbps;
}

void report(const network::Network& network, const std::vector<Run>& runs) {
  const auto mean = [&](auto figure) { return mean_by_traffic(runs, figure); };
  const double copies = mean([&](const Run& run) { return baselines(network, run.session).three_copies_per_gb; });
  fmt::print("of three copies: stripes {:.5f}, optimum {:.5f}, first plan {:.5f}\n",
             mean([&](const Run& run) { return cost_per_gb(network, run.advice.plans.back()); }) / copies,
             mean([&](const Run& run) { return run.advice.optimum_per_gb; }) / copies,
             mean([&](const Run& run) { return cost_per_gb(network, run.advice.plans.front()); }) / copies);
  fmt::print("link bytes: optimum {:.3f}, first plan {:.3f}; {:.1f} plans, the first with {:.0f} links, k = {:.0f}\n",
             mean([](const Run& run) { return run.advice.optimum_link_bytes; }),
             mean([](const Run& run) { return link_bytes(run.advice.plans.front()); }),
             mean([](const Run& run) { return run.advice.plans.size(); }),
             mean([](const Run& run) { return run.advice.plans.front().links.size(); }),
             mean([](const Run& run) { return run.advice.plans.front().source_symbols; }));
  for (size_t bytes : kGenerationBytes) {
    const auto per_gb = [&](const Plan& plan) {
      return Tariff(network, plan).dollars(bytes) * 1e9 / static_cast<double>(bytes);
    };
    fmt::print("billed for {:>7} bytes: best plan {:.5f}, stripes {:.5f}\n", bytes,
               mean([&](const Run& run) { return per_gb(std::ranges::min(run.advice.plans, {}, per_gb)); }) / copies,
               mean([&](const Run& run) { return per_gb(run.advice.plans.back()); }) / copies);
  }
}

int run(const std::vector<std::string>& arguments) {
  const auto network = network::load_network(arguments.at(0));
  if (!network) {
    fmt::print(stderr, "{}\n", network.error().message);
    return 1;
  }
  std::vector<Run> runs;
  const size_t step = arguments.size() > 1 ? std::stoul(arguments[1]) : 1;
  for (size_t i = 0; i < network->sessions().size(); i += step) {
    network::Session& session = runs.emplace_back(Run{network->sessions()[i]}).session;
    if (arguments.size() > 2) session.z = std::stoul(arguments[2]);
    if (arguments.size() > 3) session.unit = network::FailureUnit::kCarrier;
  }
  std::ranges::stable_sort(runs, std::greater<>(), [](const Run& run) { return run.session.mbps; });

  const auto start = std::chrono::steady_clock::now();
  refine_all(*network, runs);
  const std::chrono::duration<double> wall = std::chrono::steady_clock::now() - start;
  std::erase_if(runs, [](const Run& run) { return run.advice.plans.empty(); });
  if (runs.empty()) return 1;
  double cpu_seconds = 0;
  for (const Run& run : runs) cpu_seconds += run.cpu_seconds;
  fmt::print("{} feasible sessions, {} recoded: {:.1f} s, {:.1f} CPU-s, the slowest {:.2f}\n", runs.size(),
             std::ranges::count_if(runs, [](const Run& run) { return run.advice.plans.size() > 1; }), wall.count(),
             cpu_seconds, std::ranges::max(runs, {}, &Run::cpu_seconds).cpu_seconds);
  report(*network, runs);
  return 0;
}

}  // namespace
}  // namespace relaymesh::planner

int main(int argc, char** argv) { return relaymesh::planner::run({argv + 1, argv + argc}); }
