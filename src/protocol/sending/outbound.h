#pragma once

#include "protocol/blame/standing.h"
#include "protocol/sending/control_routes.h"
#include "protocol/sending/lease.h"
#include "protocol/sending/plan_book.h"
#include "protocol/sending/top_up_cost.h"
#include "protocol/sending/top_up_guard.h"

namespace relaymesh::protocol {

/// What a session's sending end keeps from one handshake to the next.
struct Outbound {
  Outbound(Services& services, const network::Session& session)
      : services(services), context(services.exchange.context), peer(session.to), routes(services, session.to) {
    // An earlier run may have known of some.
    lease.on_trouble(Instant());
  }

  [[nodiscard]] bool stands_by() const {
    return book->session().surplus == network::Surplus::kStandby && !full_surplus.is_on(context.now()) &&
           standing.state == SessionState::kProtected;
  }
  [[nodiscard]] double reserved_mbps() const { return book->as_reserved().mbps; }

  Services& services;
  NodeContext& context;
  NodeId peer;
  std::optional<PlanBook> book;  ///< Made afresh for each map, and never empty in use.
  CutAssessment standing;
  Lease lease;
  ControlRoutes routes;
  /// Keeps a standby session on its full plan after any trouble, but not for the 5 s in which its bill must settle.
  BackOff full_surplus{4s, 4s};
  TopUpGuard topped_up;
  TopUpCost top_up_cost;
  SessionReport totals;
  Instant written;  ///< When the source last wrote.
  /// Until when batches wait for the plan that a job is seeking, while it does.
  std::optional<Instant> plans_due;
  Task on_write = [] {};  ///< Called just before the source writes.
  /// Whether no batch's bytes may leave just now, since the cut condition fails, or seems to, or the lease has lapsed.
  std::function<bool()> holds_batches = [] { return false; };
};

}  // namespace relaymesh::protocol
