#include "protocol/blame/verdict.h"

namespace relaymesh::protocol {
namespace {

using wire::HopReport;
using wire::Input;
using wire::NextLink;
using wire::Output;

/// Beyond what the link is allowed.
constexpr Duration kSlowAnswer = 60ms;

bool arrived(const HopReport& hop) { return hop.input == Input::kArrived || hop.input == Input::kLate; }

bool has_queued(const HopReport& hop) {
  return hop.output_waited || hop.output == Output::kQueued || hop.output == Output::kShed;
}

std::optional<LinkFault> fault_in_symbols(const TracedLink& link, const HopReport& from, const HopReport& to) {
  if (to.input == Input::kCorrupt) return LinkFault::kCorrupt;
  // What the sending end owes, by its own account of what it got in time.
  const uint32_t owed = from.input == Input::kArrived ? std::min<uint32_t>(from.input_symbols, link.symbols) : 0;
  switch (from.output) {
    case Output::kNone:
      return owed > 0 ? std::optional(LinkFault::kLost) : std::nullopt;
    case Output::kWaiting:
    case Output::kQueued:
    case Output::kShed:
      return LinkFault::kSlow;
    case Output::kDown:
      return arrived(to) ? std::nullopt : std::optional(LinkFault::kDown);
    case Output::kWritten:
      break;
  }
  if (to.input == Input::kUnknown) return LinkFault::kSlow;
  if (!arrived(to) || to.input_symbols < std::max<uint32_t>(from.output_symbols, owed)) return LinkFault::kLost;
  return to.input_marks != from.output_marks ? std::optional(LinkFault::kSlow) : std::nullopt;
}

Promise promise_on(const HopReport& from, const HopReport& to) {
  if (to.input != Input::kArrived) return Promise::kLate;
  if ((to.input_marks & wire::kMarkMore) == 0) return Promise::kNone;
  return (from.output_marks & wire::kMarkMore) != 0 ? Promise::kMade : Promise::kDenied;
}

Verdict judge_link(const TracedLink& link, const HopReport& from, const HopReport& to) {
  // The two ends time their holds by clocks whose rates may differ.
  Verdict verdict{.lag = from.held_ms * 1ms - to.held_ms * 1250us - link.allowed};
  if (link.symbols > 0) {
    verdict.fault = fault_in_symbols(link, from, to);
    verdict.carried = arrived(to) && verdict.fault != LinkFault::kLost;
    verdict.congested = has_queued(from);
    verdict.promise = promise_on(from, to);
  }
  if (!verdict.fault && verdict.lag > kSlowAnswer) verdict.fault = LinkFault::kSlow;
  return verdict;
}

}  // namespace

std::vector<Verdict> judge(std::span<const TracedLink> links, std::span<const wire::HopReport> hops) {
  std::vector<Verdict> verdicts;
  for (size_t i = 0; i < links.size(); ++i) {
    if (i + 1 == hops.size()) {
      verdicts.push_back({.fault = hops[i].next == NextLink::kDown ? LinkFault::kDown : LinkFault::kSilent,
                          .seen = hops[i].next,
                          .congested = has_queued(hops[i]),
                          .is_catching_up = hops[i].next_is_catching_up});
      break;
    }
    verdicts.push_back(judge_link(links[i], hops[i], hops[i + 1]));
  }
  return verdicts;
}

}  // namespace relaymesh::protocol
