#pragma once

#include <algorithm>
#include <cstddef>

namespace relaymesh::protocol {

/// What a gateway may pay to cut its sessions' waits short: a share of what they bill anyway.
class SpillAllowance {
 public:
  explicit SpillAllowance(double share) : share_(share) {}

  [[nodiscard]] bool has_some() const { return dollars_ > 0; }
  /// A generation of this size would cost this much on its session's own plan.
  void earn(double dollars, size_t bytes) {
    // The oldest savings lapse, or a quiet day would pay for a dear close.
    dollars_ += share_ * dollars - std::max(dollars_, 0.0) * static_cast<double>(bytes) / kMemoryBytes;
  }
  void spend(double dollars) { dollars_ -= std::max(dollars, 0.0); }

 private:
  static constexpr double kMemoryBytes = 2e9;

  double share_;
  double dollars_ = 0;
};

}  // namespace relaymesh::protocol
