#pragma once

#include "protocol/blame/auditor.h"
#include "protocol/blame/outlook.h"
#include "protocol/detours.h"
#include "protocol/endpoint.h"
#include "protocol/sending/admission.h"
#include "protocol/sending/duty_limit.h"
#include "protocol/shared_budget.h"
#include "protocol/uplinks.h"

namespace relaymesh::protocol {

/// What the sessions that one gateway sends share.
struct Services {
  Exchange& exchange;
  Health& health;
  Outlook& outlook;
  Detours& detours;
  Meter& meter;
  Uplinks& uplinks;
  Auditor& auditor;
  EndpointOwner& owner;
  EndpointOptions options;
  wire::Incarnation incarnation{};
  /// Repeats of unanswered messages, which would otherwise add to the overload that delays the answers.
  TokenBucket retries{60, 120};
  /// However much fails, re-planning leaves most of the thread to the batches.
  DutyLimit planning{6, 40ms};
  Admission admission;
  SharedBudget unsent{32 << 20, kMaxGenerationBytes};
  SharedBudget unconsumed{200 << 20, 2 * kMaxGenerationBytes};
  /// Called whenever a session is given bytes to send.
  Task on_traffic = [] {};
};

}  // namespace relaymesh::protocol
