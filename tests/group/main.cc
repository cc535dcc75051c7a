#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "group/storm.h"

int main(int argc, char** argv) {
  uint64_t first = 1;
  uint64_t count = 1;
  unsigned jobs = std::max(1U, std::thread::hardware_concurrency());
  bool verbose = false;
  std::string expected;
  CLI::App app("Runs the real members of a group on virtual time, under faults drawn from each seed.");
  app.add_option("first", first, "The first seed")->required();
  app.add_option("count", count, "How many seeds")->check(CLI::PositiveNumber);
  app.add_option("-j,--jobs", jobs, "How many seeds at a time")->check(CLI::PositiveNumber);
  app.add_flag("-v,--verbose", verbose, "Print every fault and term");
  app.add_option("--expect", expected, "Succeed as soon as this checker fails, and only then");
  CLI11_PARSE(app, argc, argv);

  std::atomic<uint64_t> begun = 0;
  std::atomic<uint64_t> failures = 0;
  std::atomic<bool> caught = false;
  const auto work = [&] {
    for (uint64_t taken = begun++; taken < count && !caught; taken = begun++) {
      const auto violation = relaymesh::testing::run_storm(first + taken, verbose);
      if (!violation) continue;
      fmt::print("seed {} broke {}\n", first + taken, *violation);
      ++failures;
      if (!expected.empty() && violation->starts_with(expected)) caught = true;
    }
  };
  {
    std::vector<std::jthread> workers;
    for (unsigned job = 0; job < jobs; ++job) workers.emplace_back(work);
  }
  fmt::print("{} of {} seeds failed\n", failures.load(), std::min(count, begun.load()));
  return (expected.empty() ? failures == 0 : caught.load()) ? 0 : 1;
}
