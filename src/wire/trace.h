#pragma once

#include "wire/frames.h"

// A trace walks one path of a plan, and each hop says what became of one generation there. It follows the
// symbols down the same connections, so symbols that were written before it have arrived before it.

namespace relaymesh::wire {

struct TraceQuery {
  /// How long each hop waits for the rest to answer, the origin first. The last hop has none.
  std::vector<uint16_t> timeouts_ms;
  /// The plan's edge for each link of the route. None if the trace asks only whether the route answers.
  std::vector<uint16_t> edges;
  PlanId plan{};
  uint64_t generation = 0;
};

enum class Input : uint8_t {
  kUnknown,  ///< The plan or the generation is not remembered.
  kMissing,
  kArrived,
  kLate,  ///< Valid, but after the deadline.
  kCorrupt,
};

enum class Output : uint8_t {
  kNone,
  kWaiting,  ///< A mixer still waits for other inputs.
  kQueued,
  kWritten,
  kShed,
  kDown,  ///< The link was down, or has been since.
};

enum class NextLink : uint8_t {
  kUp,
  kDown,
  kSilent,   ///< When the trace came, the neighbour had acknowledged nothing for about a second, or answered no dial.
  kOverdue,  ///< When the wait for it ended, the neighbour's acknowledgement was overdue too.
};

/// One hop's word on the link before it and the link after it. Counts are of independent symbols.
struct HopReport {
  Input input = Input::kUnknown;
  uint8_t input_symbols = 0;
  uint8_t input_marks = 0;
  Output output = Output::kNone;
  uint8_t output_symbols = 0;
  uint8_t output_marks = 0;
  bool output_waited = false;  ///< This hop raised the congestion mark itself.
  NextLink next = NextLink::kUp;
  uint32_t held_ms = 0;  ///< From the trace's arrival to this reply.
  /// When the wait for an answer ended, the next link was working off a long backlog.
  bool next_is_catching_up = false;
};

/// The MAC covers the trace's stamp, the report and `inner`, so a hop that alters later reports breaks the
/// chain at its own link.
struct Layer {
  HopReport report;
  crypto::ShortMac mac{};
  Bytes inner;
  Bytes extensions;  ///< Of the report, as they came.
};

/// Without its MAC.
Layer layer_of(const HopReport& report, Bytes inner);

Bytes encode(const TraceQuery& query);
Bytes encode(const Layer& layer);
Bytes authenticated_bytes(const Stamp& stamp, const Layer& layer);

std::optional<TraceQuery> parse_trace_query(ByteView bytes, size_t route_links);
std::optional<Layer> parse_layer(ByteView bytes);

}  // namespace relaymesh::wire
