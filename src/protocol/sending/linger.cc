#include "protocol/sending/linger.h"

namespace relaymesh::protocol {
namespace {

/// Enough for the clients that one receipt has released to send together again.
constexpr Duration kBrief = 20ms;
/// Batches that come closer than this were submitted as one.
constexpr Duration kTogether = 1ms;
constexpr Duration kLongestGap = 2s;
constexpr int64_t kGapMemory = 16;
/// A silence of so many gaps is the end of a burst.
constexpr int kSilentGaps = 4;
/// Batches that come at random miss so many once in 400 tries.
constexpr double kMostMissed = 6;

}  // namespace

void Linger::on_batch(Instant now, Duration gap, bool overlaps) {
  last_batch_ = now;
  gaps_ = std::min(gaps_ + 1, kGapMemory);
  gap_ += (std::min(gap, kLongestGap) - gap_) / gaps_;
  has_overlapped_ = has_overlapped_ || (overlaps && gap >= kTogether);
}

Instant Linger::ripe_at(Instant since, Duration longest) const {
  if (fruitless_.is_on(since)) longest = std::min(longest, kBrief);
  if (!has_overlapped_ || gap_ > 2 * longest) return since;
  return std::min(since + longest, last_batch_ + std::max(kSilentGaps * gap_, kBrief));
}

void Linger::on_generation(Instant since, Duration longest) {
  const Duration half = (ripe_at(since, longest) - since) / 2;
  if (half <= kBrief / 2) return;
  missed_ =
      last_batch_ > since + half ? 0 : missed_ + to_seconds(half) / to_seconds(std::max(gap_, kBrief / kSilentGaps));
  if (missed_ < kMostMissed) return;
  missed_ = 0;
  has_overlapped_ = false;
  fruitless_.start(since);
}

}  // namespace relaymesh::protocol
