#pragma once

#include "base/time.h"

// When acknowledgements leave, which both ends of a link rely on.

namespace relaymesh::io {

/// Data is acknowledged on the second of these ticks after it came, when one wake-up serves all of a node's links. An
/// acknowledgement costs both ends a wake-up, and matters only when the end of a burst is lost. So the ticks are long,
/// and longer still unless the link has lost something lately.
inline constexpr Duration kLazyTick = 125ms;
inline constexpr Duration kBriskTick = kLazyTick / 2;
/// A sender expects brisk acknowledgements for this long after it was asked for a repair. They come for twice as long.
inline constexpr Duration kBriskFor = 60s;
/// While the sender has a backlog, and so is following the rate, or loses much, it is the next of these.
inline constexpr Duration kPromptTick = 5ms;
inline constexpr Duration kLeastControlGap = 1ms;
/// More than an honest end sends. The rest are ignored, which bounds the work that a neighbour can cause.
inline constexpr double kMostControlsPerSecond = 1200;

/// The first of a node's ticks after `time`.
inline Instant next_tick(Instant time, Duration tick, Duration phase) {
  return time + tick - (time.time_since_epoch() + phase) % tick;
}

}  // namespace relaymesh::io
