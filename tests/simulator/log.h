#pragma once

#include <fmt/core.h>

#include <algorithm>

#include "base/runtime.h"

namespace relaymesh::simulator {

/// One for each checker.
enum class Property : uint8_t {
  kExactness,
  kDurability,
  kOrder,
  kFence,
  kContainment,
  kBlame,
  kStall,
  kSurplus,
  kRestraint,
  kProgress,
  kRefusal,
  kSight,
  kCutTiming,
  kBystander,
  kCarriage,
  kMemory,
  kReserve,
  kThroughput
};
inline constexpr std::array<std::string_view, 18> kPropertyNames{
    "exactness", "durability", "order", "fence",      "containment", "blame",    "stall",  "surplus", "restraint",
    "progress",  "refusal",    "sight", "cut_timing", "bystander",   "carriage", "memory", "reserve", "throughput"};

struct Violation {
  Property property;
  std::string message;
};

/// What is wanted of a run's log.
struct Reading {
  bool verbose = false;
  /// If not empty, the only checkers that count.
  std::vector<std::string> only;
  /// Whether a relay that is far behind counts among the faults that allow a `503`.
  bool counts_delays = true;
  /// Whether a bank that hurries also repeats a refused batch promptly. Otherwise each of a long chain waits up to 1.5
  /// s for its bank, and `progress` counts that against the gateway.
  bool prompt_chains = false;
  /// An overload begins this much later. That keeps its map, traffic and hardships, and changes its luck.
  Duration delay{};
  /// If set, the trial of a cut is a loss of power that lasts this long.
  std::optional<Duration> blackout;
};

/// The story of one run, and the first thing that went wrong in it.
class Log {
 public:
  Log(const Runtime& time, Reading reading) : time_(time), start_(time.now()), reading_(std::move(reading)) {}

  [[nodiscard]] const Reading& reading() const { return reading_; }

  [[nodiscard]] Instant now() const { return time_.now(); }
  [[nodiscard]] bool is_verbose() const { return reading_.verbose; }
  [[nodiscard]] bool counts_delays() const { return reading_.counts_delays; }
  [[nodiscard]] bool prompt_chains() const { return reading_.prompt_chains; }
  [[nodiscard]] const std::optional<Violation>& violation() const { return violation_; }

  template <typename... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) const {
    if (reading_.verbose)
      fmt::print("{:9.4f} {}\n", to_seconds(now() - start_), fmt::format(format, std::forward<Args>(args)...));
  }

  template <typename... Args>
  void demand(bool holds, Property property, fmt::format_string<Args...> format, Args&&... args) {
    if (holds || violation_) return;
    if (!reading_.only.empty() && std::ranges::count(reading_.only, kPropertyNames[static_cast<size_t>(property)]) == 0)
      return;
    const std::string what = fmt::format(format, std::forward<Args>(args)...);
    violation_ = {property, fmt::format("at {:.3f} s, {}", to_seconds(now() - start_), what)};
  }

 private:
  const Runtime& time_;
  Instant start_;
  Reading reading_;
  std::optional<Violation> violation_;
};

}  // namespace relaymesh::simulator
