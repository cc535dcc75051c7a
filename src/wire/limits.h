#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "wire/link.h"

// Every limit that both ends of a message must agree on. docs/protocol.md gives the layouts.

namespace relaymesh::wire {

/// In the first byte of every frame. It covers the messages inside frames too.
inline constexpr uint8_t kVersion = 3;

inline constexpr size_t kMaxVertices = 255;
inline constexpr size_t kMaxEdges = 512;
/// A generation's source symbols together. So whatever a mixer makes of them fits a frame.
inline constexpr size_t kMaxSourceBytes = 3 << 20;
inline constexpr size_t kMaxRouteNodes = 128;
inline constexpr size_t kMaxAckRoutes = 32;
inline constexpr size_t kMaxAckRanges = 64;
inline constexpr size_t kMaxTroubles = 8;
/// Of one generation on one edge.
inline constexpr uint8_t kMaxTopUps = 2;
inline constexpr size_t kMaxControlBytes = 33 * 1024;
inline constexpr size_t kMaxLayerBytes = 24;
inline constexpr size_t kMaxTraceReplyBytes = kMaxRouteNodes * kMaxLayerBytes;

/// The most that a mixer may be asked to wait, and a hop of a trace.
inline constexpr Duration kMaxWait = 10s;
/// However late a generation's first symbols come, a mixer waits this long for the rest.
inline constexpr Duration kLeastWait = 40ms;
/// A sender replaces a plan after an hour, so the rest is slack for clocks.
inline constexpr Duration kPlanLifetime = 24h;
/// A node forgets a plan that it has not seen used for this long. Its neighbour resends it after half of that.
inline constexpr Duration kPlanIdleTime = 4min;
/// The same for a plan of one route. Most of those are probes, which are used once.
inline constexpr Duration kSingleRouteIdleTime = 15s;
/// How long a node can answer a trace about a generation.
inline constexpr Duration kGenerationMemory = 6s;
/// How long a node holds symbols while it asks for their plan.
inline constexpr Duration kEarlySymbolsFor = 1s;
/// It holds at most so many such frames a second from one neighbour, and so many bytes at once.
inline constexpr double kEarlyFramesPerSecond = 100;
inline constexpr size_t kMaxEarlyBytes = kMaxFrameBytes;
/// The most of a session's stream that is sent and not yet consumed.
/// How long a sender believes a receiver that says it is cut off, unless it hears more.
inline constexpr Duration kCutOffFor = 1500ms;
inline constexpr uint64_t kMaxWindowBytes = 96 * 1024 * 1024;

}  // namespace relaymesh::wire
