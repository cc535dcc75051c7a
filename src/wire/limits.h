#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "wire/link.h"

// Every limit that both ends of a message must agree on. docs/contributors/wire.md gives the layouts.

namespace relaymesh::wire {

/// The versions of frames and messages that this build speaks. It sends what the map's version allows, and no more.
extern const uint32_t kOldestVersion;
extern const uint32_t kVersion;

inline constexpr size_t kMaxVertices = 255;
inline constexpr size_t kMaxEdges = 512;
/// A generation's source symbols together. So whatever a mixer makes of them fits a frame.
inline constexpr size_t kMaxSourceBytes = 3 << 20;
inline constexpr size_t kMaxRouteNodes = 128;
inline constexpr size_t kMaxAckRoutes = 32;
inline constexpr size_t kMaxNewsRoutes = 8;
inline constexpr size_t kMaxNewsRouteNodes = 16;
/// That one piece of news names as down, as slow, and as topped up.
inline constexpr size_t kMaxNewsLinks = 1024;
inline constexpr size_t kMaxClaims = 4096;
inline constexpr size_t kMaxAckRanges = 64;
inline constexpr size_t kMaxTroubles = 8;
inline constexpr size_t kMaxPartials = 32;
inline constexpr size_t kMaxLanded = 8;
/// The most that a ledger believes, for each generation on each edge.
inline constexpr uint8_t kMaxTopUps = 2;
inline constexpr size_t kMaxControlBytes = 33 * 1024;
/// Of a plan, an envelope or a piece of news.
inline constexpr size_t kMaxExtensionBytes = 1024;
/// Of a generation's header, which a node keeps for each generation that it has lately seen.
inline constexpr size_t kMaxHeaderExtensionBytes = 64;
/// With its extensions.
inline constexpr size_t kMaxLayerBytes = 48;
inline constexpr size_t kMaxTraceReplyBytes = kMaxRouteNodes * kMaxLayerBytes;

/// The most that a mixer may be asked to wait, and a hop of a trace.
inline constexpr Duration kMaxWait = 10s;
/// However late a generation's first symbols come, a mixer waits this long for the rest.
inline constexpr Duration kLeastWait = 40ms;
/// Deadlines and timeouts leave a link this many round trips to repair lost packets, or a repair would pass for a
/// queue.
inline constexpr int kRepairRoundTrips = 2;
/// These three are by the origin's own clock, so they need no slack for others'. A sender replaces a plan after an
/// hour.
inline constexpr std::chrono::seconds kPlanLifetime = 2h;
inline constexpr std::chrono::seconds kProbeLifetime = 1min;
inline constexpr std::chrono::seconds kStampLifetime = 1min;
/// How long a node sends news after a watch, and a gateway believes news that answers it.
inline constexpr Duration kWatchLifetime = 150s;
/// How often a node may announce a change, with twice as many saved up.
inline constexpr double kNewsPerSecond = 5;
/// A node forgets a plan that it has not seen used for this long. Its neighbour resends it after half of that.
inline constexpr Duration kPlanIdleTime = 4min;
/// The same for a plan of one route. Most of those are probes, which are used once.
inline constexpr Duration kSingleRouteIdleTime = 15s;
/// How long a node can answer a trace about a generation.
inline constexpr Duration kGenerationMemory = 6s;
/// How far behind later ones symbols may be and still count. A starved machine is slow in all that it does, so bytes
/// bound what waits, and this only clears away what will never come.
inline constexpr Duration kLongestLateness = 30s;
/// How long a node holds symbols while it asks for their plan.
inline constexpr Duration kEarlySymbolsFor = 1s;
/// It holds at most so many such frames a second from one neighbour, and so many bytes at once.
inline constexpr double kEarlyFramesPerSecond = 100;
inline constexpr size_t kMaxEarlyBytes = kMaxFrameBytes;
/// How long a sender believes a receiver that says it is cut off, unless it hears more.
inline constexpr Duration kCutOffFor = 1500ms;
/// The most of a session's stream that is sent and not yet consumed.
inline constexpr uint64_t kMaxWindowBytes = 288 * 1024 * 1024;

}  // namespace relaymesh::wire
