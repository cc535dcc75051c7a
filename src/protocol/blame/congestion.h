#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace relaymesh::protocol {

/// Whether answers come later than z relays can make them, as when a machine that several nodes share is starved.
/// Silence then proves little, and the tests of forty gateways would keep that machine starved.
class Congestion {
 public:
  /// `culprits` is how many relays it takes to explain the links that are late just now.
  void on_late_answer(uint32_t culprits, uint32_t z, Instant now) {
    // An attacker who moves can leave late links at z more relays, but cannot make a generation queue.
    if (culprits <= (now < queued_ + kMemory ? z : 2 * z)) return;
    if (!is_on(now - kLasting)) began_ = now;
    seen_ = now;
  }

  /// A generation to this peer has been acknowledged, or is overdue in a congested mesh.
  void on_generation(NodeId peer, bool has_queued, Instant now) {
    if (!has_queued) return void(queued_since_.erase(peer));
    queued_since_.try_emplace(peer, now);
    queued_ = now;
  }

  /// One pause makes many answers late at once, so it stays on for only about as long again as it has lasted. But what
  /// falls far enough behind is not heard at all, so sessions that it has held up must also see a prompt generation.
  [[nodiscard]] bool is_on(Instant now) const {
    const Duration lasted = seen_ - began_;
    const Instant until = seen_ + std::clamp(lasted, kLasting / 2, kMemory / 4);
    const auto is_held_up = [&](const auto& entry) { return entry.second < until; };
    return now < until ||
           (lasted >= kLasting && now < seen_ + kMemory && std::ranges::any_of(queued_since_, is_held_up));
  }

 private:
  static constexpr Duration kLasting = 1s;
  /// A starved mesh may acknowledge nothing for this long.
  static constexpr Duration kMemory = 20s;

  Instant began_;
  Instant seen_;
  Instant queued_;
  std::map<NodeId, Instant> queued_since_;  ///< By peer, while no generation to it has been prompt.
};

}  // namespace relaymesh::protocol
