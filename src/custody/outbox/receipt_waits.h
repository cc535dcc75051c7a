#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "base/time.h"

namespace relaymesh::custody {

/// How many batches waited how long, from their acceptance to their receipts.
struct WaitCounts {
  static constexpr std::array<Duration, 11> kBounds{10ms, 25ms, 50ms, 100ms, 250ms, 500ms, 1s, 2500ms, 10s, 60s, 600s};

  /// By the first bound that the wait is within. The last has the rest.
  std::array<uint64_t, kBounds.size() + 1> batches{};
  double seconds = 0;
};

/// When this process accepted the batches that are pending. Near times count as one, so a long backlog takes little
/// memory.
class ReceiptWaits {
 public:
  void on_accepted(uint64_t seq, Instant now) {
    // A fork's resolution has dropped them.
    while (!runs_.empty() && runs_.back().first >= seq) runs_.pop_back();
    if (!runs_.empty()) runs_.back().last = std::min(runs_.back().last, seq - 1);
    if (!runs_.empty() && runs_.back().last + 1 == seq &&
        now - runs_.back().since <= (now - runs_.front().since) / 64) {
      runs_.back().last = seq;
    } else {
      runs_.push_back({seq, seq, now});
    }
  }

  void on_receipts(uint64_t through, Instant now) {
    while (!runs_.empty() && runs_.front().first <= through) {
      Run& run = runs_.front();
      const uint64_t batches = std::min(run.last, through) + 1 - run.first;
      const Duration wait = now - run.since;
      counts_.batches.at(std::ranges::lower_bound(WaitCounts::kBounds, wait) - WaitCounts::kBounds.begin()) += batches;
      counts_.seconds += static_cast<double>(batches) * to_seconds(wait);
      if ((run.first += batches) > run.last) runs_.pop_front();
    }
  }

  /// Of the first batch with no receipt. Nothing if another process accepted it.
  [[nodiscard]] std::optional<Instant> accepted_at(uint64_t oldest_seq) const {
    return !runs_.empty() && runs_.front().first == oldest_seq ? std::optional(runs_.front().since) : std::nullopt;
  }
  [[nodiscard]] const WaitCounts& counts() const { return counts_; }

 private:
  struct Run {
    uint64_t first = 0;
    uint64_t last = 0;
    Instant since;
  };

  std::deque<Run> runs_;
  WaitCounts counts_;
};

}  // namespace relaymesh::custody
