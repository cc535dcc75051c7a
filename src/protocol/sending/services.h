#pragma once

#include "protocol/blame/auditor.h"
#include "protocol/blame/outlook.h"
#include "protocol/budgets.h"
#include "protocol/calling_turns.h"
#include "protocol/detours.h"
#include "protocol/endpoint.h"
#include "protocol/sending/admission.h"
#include "protocol/sending/concerns.h"
#include "protocol/sending/duty_limit.h"
#include "protocol/sending/frame_price.h"
#include "protocol/sending/spill_allowance.h"
#include "protocol/sending/stragglers.h"
#include "protocol/uplinks.h"

namespace relaymesh::protocol {

/// However much fails, re-planning leaves most of the thread to the batches. But a refusal takes several rounds of it,
/// and cannot wait long for each.
inline DutyLimit planning_duty() { return {6, 40ms, 150ms}; }

/// A link that has not come up by then is down.
inline constexpr Duration kFirstConnectTime = 1s;

/// What the sessions that one gateway sends share.
struct Services {
  Exchange& exchange;
  Health& health;
  Outlook& outlook;
  Detours& detours;
  CallingTurns& calls;
  Meter& meter;
  Uplinks& uplinks;
  Auditor& auditor;
  EndpointOwner& owner;
  EndpointOptions options;
  Instant started = exchange.context.now();
  /// By peer. A member draws a new one each time that it starts to serve that peer.
  std::map<NodeId, wire::Incarnation> incarnations;
  /// Repeats of unanswered messages, which would otherwise add to the overload that delays the answers.
  TokenBucket retries{60, 120};
  /// For sessions that have lost a plan. One dead relay takes many off theirs, and a few of them can look for more.
  TokenBucket surveys{1.0 / exchange.context.workers(), std::max(4.0 / exchange.context.workers(), 1.0)};
  DutyLimit planning = planning_duty();
  Admission admission{exchange.context.runtime};
  Concerns concerns;
  FramePrice frame_price;
  Stragglers stragglers;
  SpillAllowance spill{options.spill_share};
  std::shared_ptr<Budgets> budgets = options.budgets ? options.budgets : std::make_shared<Budgets>(options.member != 0);
  std::function<void(NodeId peer)> on_checked = [](NodeId) {};
  /// Called with the bytes of each new generation.
  std::function<void(size_t)> on_sent = [](size_t) {};
  /// As `Refiner::mend`.
  std::function<bool(NodeId peer, double stake)> mend = [](NodeId, double) { return false; };
};

}  // namespace relaymesh::protocol
