#pragma once

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <string>
#include <vector>

namespace relaymesh {

/// Percentiles of the waits, and all the CPU and memory that this process has used in so many seconds.
inline std::string describe_run(std::vector<double> waits_ms, double seconds) {
  std::ranges::sort(waits_ms);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto cores = [&](timeval time) { return (time.tv_sec + time.tv_usec / 1e6) / seconds; };
  return fmt::format("{:.0f} batches/s, p50 {:.1f} ms, p99 {:.1f} ms, {:.2f} user + {:.2f} system cores, peak {} MB",
                     waits_ms.size() / seconds, waits_ms[waits_ms.size() / 2], waits_ms[waits_ms.size() * 99 / 100],
                     cores(usage.ru_utime), cores(usage.ru_stime), usage.ru_maxrss / 1000);
}

}  // namespace relaymesh
