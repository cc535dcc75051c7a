#pragma once

#include <optional>

#include "protocol/reports.h"
#include "wire/trace.h"

namespace relaymesh::protocol {

/// What is known of one link of a traced route before any hop speaks.
struct TracedLink {
  Duration allowed{};  ///< For a trace and its answer to cross.
  /// The independent symbols that the plan gives it. Zero if the trace names no generation.
  uint32_t symbols = 0;
};

/// Whether a link's symbols came with the promise of a top-up.
enum class Promise : uint8_t {
  kUnknown,
  kNone,
  kLate,  ///< They missed the deadline, so the receiving end had to make one.
  kMade,
  kDenied,  ///< One came, and the sending end says that it made none.
};

/// What the two ends of one link say, taken together.
struct Verdict {
  std::optional<LinkFault> fault;
  /// If no answer crossed it, what its sending end sees of the link itself.
  wire::NextLink seen = wire::NextLink::kUp;
  /// The generation crossed whole. The link may still be slow.
  bool carried = false;
  /// The symbols wait or waited in the sending end's queue, which is usual for a while in any burst.
  bool congested = false;
  /// No answer crossed it, and its sending end says that it is working off a long backlog.
  bool is_catching_up = false;
  /// How much longer than it was allowed the answer took across it.
  Duration lag{};
  Promise promise = Promise::kUnknown;
};

/// One verdict for each link, as far as the first that gave no answer. Each rests on the word of that link's own
/// ends, so a hop that lies can only bring its own links into doubt.
std::vector<Verdict> judge(std::span<const TracedLink> links, std::span<const wire::HopReport> hops);

}  // namespace relaymesh::protocol
