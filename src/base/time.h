#pragma once

#include <chrono>

namespace relaymesh {

using Duration = std::chrono::microseconds;
/// Never steps, and means nothing outside its process.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
/// May step either way, and may differ between nodes by hours.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

using namespace std::chrono_literals;

constexpr double to_seconds(Duration duration) { return static_cast<double>(duration.count()) / 1e6; }
constexpr double to_ms(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }
constexpr Duration from_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e6)); }
constexpr Duration from_ms(double ms) { return from_seconds(ms / 1e3); }

}  // namespace relaymesh
