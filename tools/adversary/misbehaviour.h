#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace relaymesh::adversary {

enum class Misbehaviour : uint8_t {
  kFlip,
  kForge,
  kReplay,
  kDrop,
  kSelectiveDrop,
  kDelay,
  kStall,
  kFlood,
  kLie,
  kTopUp,
  kHoard,
  kRumour,
  kMark,
  kLag,
  kTrickle,
  kWithhold,
  // Only a bank can do these.
  kExhaust,
  kHog,
  kPester,
  kForgeHistory,
};

/// As a fault file spells them, in the order above.
inline constexpr std::array<std::string_view, 20> kAllMisbehaviourNames{
    "flip",  "forge",  "replay", "drop", "selective-drop", "delay",    "stall",   "flood", "lie",    "top-up",
    "hoard", "rumour", "mark",   "lag",  "trickle",        "withhold", "exhaust", "hog",   "pester", "forge-history"};
/// Those that act on the frames of data. Seeded tests draw from these, so one more would change what each seed means.
inline constexpr auto kMisbehaviourNames = std::span(kAllMisbehaviourNames).first<10>();

constexpr bool is_of_a_bank(Misbehaviour misbehaviour) { return misbehaviour >= Misbehaviour::kExhaust; }

constexpr std::string_view name(Misbehaviour misbehaviour) {
  return kAllMisbehaviourNames[static_cast<size_t>(misbehaviour)];
}

constexpr std::optional<Misbehaviour> parse_misbehaviour(std::string_view text) {
  for (size_t i = 0; i < kAllMisbehaviourNames.size(); ++i) {
    if (kAllMisbehaviourNames[i] == text) return static_cast<Misbehaviour>(i);
  }
  return std::nullopt;
}

}  // namespace relaymesh::adversary
