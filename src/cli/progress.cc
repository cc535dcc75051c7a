#include "cli/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <array>

namespace relaymesh::cli {

using namespace std::chrono_literals;

std::string format_bytes(double bytes) {
  static constexpr std::array<std::string_view, 5> kUnits{"B", "kB", "MB", "GB", "TB"};
  size_t unit = 0;
  for (; bytes >= 1000 && unit + 1 < kUnits.size(); ++unit) bytes /= 1000;
  return fmt::format("{:.{}f} {}", bytes, unit == 0 ? 0 : 2, kUnits[unit]);
}

ProgressLine::ProgressLine()
    : terminal_(::isatty(STDERR_FILENO) == 1), next_show_(Clock::now() + 1s), transfer_start_(Clock::now()) {}

void ProgressLine::show(std::string_view text) {
  if (Clock::now() < next_show_) return;
  next_show_ = Clock::now() + (terminal_ ? 200ms : 10s);
  shown_ = terminal_;
  fmt::print(stderr, fmt::runtime(terminal_ ? "\r{}\033[K" : "{}\n"), text);
}

void ProgressLine::show_transfer(std::string_view what, uint64_t done_bytes, uint64_t total_bytes) {
  if (done_bytes <= done_bytes_ || done_bytes_ == 0) transfer_start_ = Clock::now();
  done_bytes_ = done_bytes;
  const double seconds = std::chrono::duration<double>(Clock::now() - transfer_start_).count();
  if (total_bytes == 0 || seconds < 0.1) return;
  show(fmt::format("{}: {} of {} ({}%), {}/s", what, format_bytes(done_bytes), format_bytes(total_bytes),
                   done_bytes * 100 / total_bytes, format_bytes(static_cast<double>(done_bytes) / seconds)));
}

void ProgressLine::clear() {
  if (shown_) fmt::print(stderr, "\r\033[K");
  shown_ = false;
}

}  // namespace relaymesh::cli
