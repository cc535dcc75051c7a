#pragma once

#include <vector>

#include "base/time.h"
#include "network/network.h"
#include "protocol/blame/link_ends.h"

namespace relaymesh::protocol {

/// How much longer than the map says links now take to answer, beyond what a few bad relays could explain. When
/// processors are starved, this gateway's own included, unrelated links lag together and none is to blame.
class LagGauge {
 public:
  /// `witnesses` is how many links with no relay in common must lag for it to count.
  void add(const network::Network& network, LinkEnds link, Duration lag, Instant now, size_t witnesses);
  [[nodiscard]] Duration at(Instant now) const { return now < valid_until_ ? general_ : Duration{}; }

 private:
  struct Sample {
    LinkEnds link;
    Duration lag{};
    Instant taken;
  };

  std::vector<Sample> worst_;  ///< Of each link lately, the longest first.
  Duration general_{};
  Instant valid_until_;
};

}  // namespace relaymesh::protocol
