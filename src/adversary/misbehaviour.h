#pragma once

#include <array>
#include <cstdint>
#include <optional>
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
  kTopUp
};

/// As a fault file spells them, in the order above.
inline constexpr std::array<std::string_view, 10> kMisbehaviourNames{
    "flip", "forge", "replay", "drop", "selective-drop", "delay", "stall", "flood", "lie", "top-up"};

constexpr std::string_view name(Misbehaviour misbehaviour) {
  return kMisbehaviourNames[static_cast<size_t>(misbehaviour)];
}

constexpr std::optional<Misbehaviour> parse_misbehaviour(std::string_view text) {
  for (size_t i = 0; i < kMisbehaviourNames.size(); ++i) {
    if (kMisbehaviourNames[i] == text) return static_cast<Misbehaviour>(i);
  }
  return std::nullopt;
}

}  // namespace relaymesh::adversary
