#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <vector>

#include "base/buffer.h"
#include "base/random.h"

namespace relaymesh::bench {

/// The median seconds for one call of each job. They take turns, so a busy machine slows them alike.
inline std::vector<double> median_seconds(const std::vector<std::function<void()>>& jobs) {
  using Clock = std::chrono::steady_clock;
  constexpr size_t kRounds = 15;
  constexpr std::chrono::milliseconds kRound(8);
  std::vector<std::vector<double>> samples(jobs.size());
  for (size_t turn = 0; turn < kRounds * jobs.size(); ++turn) {
    const auto& job = jobs[turn % jobs.size()];
    job();
    const auto start = Clock::now();
    size_t calls = 0;
    for (; Clock::now() - start < kRound; ++calls) job();
    samples[turn % jobs.size()].push_back(std::chrono::duration<double>(Clock::now() - start).count() /
                                          static_cast<double>(calls));
  }
  std::vector<double> medians;
  for (auto& times : samples) {
    std::ranges::sort(times);
    medians.push_back(times[kRounds / 2]);
  }
  return medians;
}

inline Buffer noise(size_t size, Random& random) {
  Buffer buffer = Buffer::allocate(size);
  random.fill(buffer.writable());
  return buffer;
}

}  // namespace relaymesh::bench
