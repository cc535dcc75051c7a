#include "protocol/sending/linger.h"

namespace relaymesh::protocol {
namespace {

/// A silence this short may only be a wait for the disk.
constexpr Duration kBrief = 20ms;
/// Batches that come closer than this were submitted as one.
constexpr Duration kTogether = 1ms;
constexpr Duration kLongestGap = 4s;
/// A batch after so long a gap has waited for a check of the routes already.
constexpr Duration kCheckedAfter = 3s;
/// With a mean gap of so many waits, one generation in five is saved.
constexpr int kMostWaitsInAGap = 4;
constexpr int kLeastTicks = 8;
constexpr Duration kShortestTick = Linger::kUsual / 16;
constexpr Duration kPhaseStep = 81ms;
constexpr int64_t kGapMemory = 16;
/// A silence of so many gaps is the end of a burst. Batches that come at random leave one in 3,000 gaps.
constexpr int kSilentGaps = 8;
/// Batches that come at random miss so many once in 400 tries.
constexpr double kMostMissed = 6;

}  // namespace

Linger::Linger(NodeId gateway) : phase_(kPhaseStep * static_cast<int64_t>(index(gateway))) {}

void Linger::on_batch(Instant now, Duration gap, bool overlaps) {
  last_batch_ = now;
  if (gap >= kCheckedAfter) checked_ = now;
  gaps_ = std::min(gaps_ + 1, kGapMemory);
  gap_ += (std::min(gap, kLongestGap) - gap_) / gaps_;
  has_overlapped_ = has_overlapped_ || (overlaps && gap >= kTogether);
}

Instant Linger::ripe_at(Instant since, Duration longest) const {
  if (!has_overlapped_ || fruitless_.is_on(since) || gap_ > kMostWaitsInAGap * longest || since < checked_ + kTogether)
    return since;
  const Instant end = std::min(since + longest, last_batch_ + std::max(kSilentGaps * gap_, kBrief));
  Duration tick = kShortestTick;
  while (2 * tick * kLeastTicks <= end - since) tick *= 2;
  return end - (end.time_since_epoch() + phase_) % tick;
}

void Linger::on_generation(Instant since, Duration longest) {
  const Duration half = (ripe_at(since, longest) - since) / 2;
  if (half <= kBrief / 2) return;
  if (last_batch_ > since + half) return void(missed_ = 0);
  const Duration silence = last_batch_ < since + kTogether ? 2 * half : half;
  missed_ += to_seconds(silence) / to_seconds(gap_);
  if (missed_ < kMostMissed) return;
  has_overlapped_ = false;
  fruitless_.start(since);
}

}  // namespace relaymesh::protocol
