#pragma once

#include <fmt/core.h>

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
  kBystander
};
inline constexpr std::array<std::string_view, 14> kPropertyNames{
    "exactness", "durability", "order",    "fence",   "containment", "blame",      "stall",
    "surplus",   "restraint",  "progress", "refusal", "sight",       "cut_timing", "bystander"};

struct Violation {
  Property property;
  std::string message;
};

/// The story of one run, and the first thing that went wrong in it.
class Log {
 public:
  Log(const Runtime& time, bool verbose) : time_(time), start_(time.now()), verbose_(verbose) {}

  [[nodiscard]] Instant now() const { return time_.now(); }
  [[nodiscard]] const std::optional<Violation>& violation() const { return violation_; }

  template <typename... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) const {
    if (verbose_)
      fmt::print("{:9.4f} {}\n", to_seconds(now() - start_), fmt::format(format, std::forward<Args>(args)...));
  }

  template <typename... Args>
  void demand(bool holds, Property property, fmt::format_string<Args...> format, Args&&... args) {
    if (holds || violation_) return;
    const std::string what = fmt::format(format, std::forward<Args>(args)...);
    violation_ = {property, fmt::format("at {:.3f} s, {}", to_seconds(now() - start_), what)};
  }

 private:
  const Runtime& time_;
  Instant start_;
  bool verbose_;
  std::optional<Violation> violation_;
};

}  // namespace relaymesh::simulator
