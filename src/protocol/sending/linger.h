#pragma once

#include "base/ids.h"
#include "protocol/back_off.h"

namespace relaymesh::protocol {

/// The batching delay: how long a small generation waits for more batches. Each generation costs its frames, two
/// signatures and an acknowledgement, whatever it holds. It waits only where batches come without regard to receipts,
/// since a bank that sends the next once the last has a receipt would only be slowed.
class Linger {
 public:
  /// The longest wait, unless the gateway sends nothing but small batches.
  static constexpr Duration kUsual = 50ms;
  /// Or once it has this much, of which its fixed costs are 1%.
  static constexpr size_t kEnoughBytes = 100'000;

  /// Waits end on ticks that a gateway's sessions share, so that their frames share packets and wake-ups.
  explicit Linger(NodeId gateway);

  /// `gap` is since the batch before. It `overlaps` if an earlier batch has no receipt yet.
  void on_batch(Instant now, Duration gap, bool overlaps);
  /// When the generation may leave whose first batch came at `since`.
  [[nodiscard]] Instant ripe_at(Instant since, Duration longest) const;
  /// That generation has left, at that time or later.
  void on_generation(Instant since, Duration longest);

 private:
  Duration phase_;
  Instant last_batch_;
  Instant checked_;  ///< The last batch that had to wait for a check.
  Duration gap_{};   ///< Smoothed.
  int64_t gaps_ = 0;
  bool has_overlapped_ = false;
  /// The batches that should have come late in a wait, since one last did.
  double missed_ = 0;
  BackOff fruitless_{2s, 30s};
};

}  // namespace relaymesh::protocol
