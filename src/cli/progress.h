#pragma once

#include <chrono>
#include <string>

namespace relaymesh::cli {

/// Such as `512 B` or `1.50 GB`, in powers of ten.
std::string format_bytes(double bytes);

/// Tells on stderr how a job is going, once it has taken a second: in place on a terminal, and otherwise as a line
/// every ten seconds.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { clear(); }

  void show(std::string_view text);
  /// With the rate since `done_bytes` last went back.
  void show_transfer(std::string_view what, uint64_t done_bytes, uint64_t total_bytes);
  /// Call it before printing anything else.
  void clear();

 private:
  using Clock = std::chrono::steady_clock;

  bool terminal_;
  bool shown_ = false;
  Clock::time_point next_show_;
  Clock::time_point transfer_start_;
  uint64_t done_bytes_ = 0;
};

}  // namespace relaymesh::cli
