#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <thread>
#include <utility>

#include "simulator/simulation.h"
#include "support/stream_pattern.h"

namespace relaymesh::simulator {
namespace {

/// A sweep may excuse one shortfall by chance, and one more for this many recoded generations in runs without
/// re-planning.
constexpr uint64_t kGenerationsPerShortfall = 20'000;

struct Options {
  uint64_t first = 1;
  uint64_t count = 1;
  unsigned jobs = std::max(1U, std::thread::hardware_concurrency());
  Reading reading;
  bool twice = false;
  bool cut = false;
  std::string scenario;
  std::string expected;
  double noted_stall_s = 2;
  double noted_refusal_s = 3;
};

/// How near the runs come to a limit on some time. Any change reshuffles the seeds, so this shows more than a pass
/// does.
class Margin {
 public:
  explicit Margin(Duration limit, Duration step = 250ms) : limit_(limit), step_(step) {}

  void add(Duration time) {
    for (size_t step = 0; step < over_.size(); ++step) over_[step] += time > threshold(step) ? 1 : 0;
  }
  void print(std::string_view what) const {
    fmt::print("seeds with {} over", what);
    for (size_t step = 0; step < over_.size(); ++step)
      fmt::print(" {} ms: {};", threshold(step) / 1ms, over_[step].load());
    fmt::print("\n");
  }

 private:
  [[nodiscard]] Duration threshold(size_t step) const {
    return limit_ - step_ * static_cast<int>(over_.size() - 1 - step);
  }

  Duration limit_;
  Duration step_;
  std::array<std::atomic<uint64_t>, 8> over_{};
};

/// In memory that every run's process shares.
struct Tally {
  std::atomic<uint64_t> batches;
  std::atomic<uint64_t> generations;
  std::atomic<uint64_t> recoded_generations;
  std::atomic<uint64_t> resent_generations;
  Margin stalls{2s};
  Margin refusals{3s};
  Margin waits{16s, 2s};
  Margin arrears{3s};
  std::atomic<uint64_t> overloads;
  std::atomic<double> shares_carried;
  std::atomic<uint64_t> unlucky;
  std::atomic<uint64_t> chances;
  std::atomic<uint64_t> failures;
  std::atomic<bool> caught;
};

std::string_view scenario_name(uint64_t seed) { return kScenarioNames[static_cast<size_t>(scenario_of(seed))]; }

void run_seed(uint64_t seed, const Options& options, Tally& tally) {
  constexpr rlimit kCpuSeconds{120, 121};
  setrlimit(RLIMIT_CPU, &kCpuSeconds);
  const Outcome outcome = simulate(seed, options.cut, options.reading);
  tally.batches += outcome.totals.batches;
  tally.generations += outcome.totals.generations;
  tally.recoded_generations += outcome.totals.recoded_generations;
  tally.resent_generations += outcome.totals.resent_generations;
  tally.stalls.add(outcome.longest_stall);
  tally.refusals.add(outcome.time_to_refuse);
  tally.waits.add(outcome.longest_wait);
  tally.arrears.add(outcome.most_behind);
  tally.overloads += outcome.share_carried ? 1 : 0;
  tally.shares_carried += outcome.share_carried.value_or(0);
  if (to_seconds(outcome.time_to_refuse) > options.noted_refusal_s) {
    fmt::print("seed {} ({}) refused after {} ms\n", seed, scenario_name(seed), outcome.time_to_refuse / 1ms);
  }
  if (to_seconds(outcome.longest_stall) > options.noted_stall_s) {
    fmt::print("seed {} ({}) stalled for {} ms\n", seed, scenario_name(seed), outcome.longest_stall / 1ms);
  }
  tally.chances += outcome.chances;
  if (outcome.was_unlucky) {
    fmt::print("seed {} ({}) resent a generation that fell short by chance\n", seed, scenario_name(seed));
    ++tally.unlucky;
  }
  if (outcome.violation) {
    const std::string_view property = kPropertyNames[static_cast<size_t>(outcome.violation->property)];
    fmt::print("seed {} ({}) broke {}: {}\n", seed, scenario_name(seed), property, outcome.violation->message);
    ++tally.failures;
    if (property == options.expected) tally.caught = true;
  } else if (options.twice &&
             simulate(seed, options.cut, {.only = options.reading.only}).fingerprint != outcome.fingerprint) {
    fmt::print("seed {} ran differently the second time\n", seed);
    ++tally.failures;
  }
}

/// Each seed has a process of its own, so a crash or an endless loop is one more failure with a seed.
uint64_t run_seeds(const Options& options, Tally& tally) {
  std::map<pid_t, uint64_t> running;
  uint64_t begun = 0;
  for (uint64_t next = options.first;;) {
    for (; next - options.first < options.count && running.size() < options.jobs && !tally.caught; ++next) {
      if (!options.scenario.empty() && options.scenario != scenario_name(next)) continue;
      const pid_t child = fork();
      RM_CHECK(child >= 0);
      if (child == 0) {
        run_seed(next, options, tally);
        std::exit(0);
      }
      running[child] = next;
      ++begun;
    }
    if (running.empty()) return begun;
    int status = 0;
    const uint64_t seed = running.extract(wait(&status)).mapped();
    if (status == 0) continue;
    fmt::print("seed {} crashed: {}\n", seed, WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "see above");
    ++tally.failures;
  }
}

}  // namespace
}  // namespace relaymesh::simulator

int main(int argc, char** argv) {
  using namespace relaymesh::simulator;
  Options options;
  CLI::App app("Runs the real gateway and relay cores on virtual time, under faults drawn from each seed.");
  app.add_option("first", options.first, "The first seed")->required();
  app.add_option("count", options.count, "How many seeds")->check(CLI::PositiveNumber);
  app.add_option("-j,--jobs", options.jobs, "How many seeds at a time")->check(CLI::PositiveNumber);
  app.add_flag("-v,--verbose", options.reading.verbose, "Print every fault and answer");
  app.add_flag("--cut", options.cut, "End each run by breaking and healing the cut");
  app.add_flag("--twice", options.twice, "Run each seed twice, and demand the same frames at the same times");
  app.add_option("--scenario", options.scenario, "Skip the seeds of other scenarios")
      ->check(CLI::IsMember(std::vector<std::string>(kScenarioNames.begin(), kScenarioNames.end())));
  app.add_option("--only", options.reading.only, "Heed no other checkers")
      ->delimiter(',')
      ->check(CLI::IsMember(std::vector<std::string>(kPropertyNames.begin(), kPropertyNames.end())));
  app.add_option("--expect", options.expected, "Succeed as soon as this checker fails, and only then");
  app.add_option("--note-stalls", options.noted_stall_s, "Name the seeds that stall for more seconds than this");
  app.add_option("--note-refusals", options.noted_refusal_s, "And those that take longer than this to notice the cut");
  CLI11_PARSE(app, argc, argv);

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  // Each run inherits these.
  if (scenario_of(options.first) < Scenario::kFull) worlds();
  relaymesh::testing::stream_at(0, 1);
  void* shared = mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  RM_CHECK(shared != MAP_FAILED);
  Tally& tally = *new (shared) Tally{};
  const uint64_t seeds = run_seeds(options, tally);
  if (tally.unlucky > 1 + tally.chances / kGenerationsPerShortfall) {
    fmt::print("{} shortfalls in {} generations are too many to be chance\n", tally.unlucky.load(),
               tally.chances.load());
    tally.failures += tally.unlucky;
  }
  tally.stalls.print("a stall within z of");
  if (scenario_of(options.first) >= Scenario::kFull) {
    tally.waits.print("symbols that waited at a node for");
    tally.arrears.print("a session behind its reserve by");
  }
  if (tally.overloads > 0)
    fmt::print("overloaded meshes carried {:.3f} of what they could\n",
               tally.shares_carried / static_cast<double>(tally.overloads));
  if (options.cut) tally.refusals.print("a cut noticed after");
  fmt::print("{} of {} seeds failed; {} batches; {} generations, {} recoded, {} resent\n", tally.failures.load(), seeds,
             tally.batches.load(), tally.generations.load(), tally.recoded_generations.load(),
             tally.resent_generations.load());
  return (options.expected.empty() ? tally.failures == 0 : tally.caught.load()) ? 0 : 1;
}
