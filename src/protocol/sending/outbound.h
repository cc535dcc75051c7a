#pragma once

#include "protocol/sending/caution.h"
#include "protocol/sending/control_routes.h"
#include "protocol/sending/plan_book.h"

namespace relaymesh::protocol {

/// What a session's sending end keeps from one handshake to the next.
struct Outbound {
  Outbound(Services& services, const network::Session& session)
      : services(services), context(services.exchange.context), peer(session.to), routes(services, session.to) {}

  [[nodiscard]] bool stands_by() const {
    return book->session().surplus == network::Surplus::kStandby && !alert.is_on(context.now()) &&
           book->state() == SessionState::kProtected;
  }
  [[nodiscard]] double reserved_mbps() const { return book->as_reserved().mbps; }

  Services& services;
  Context& context;
  NodeId peer;
  std::optional<PlanBook> book;  ///< Made afresh for each map, and never empty in use.
  ControlRoutes routes;
  Patience patience;
  Alert alert{10s, 10min};  ///< Keeps a standby session on its full plan.
  TopUpGuard topped_up;
  SessionReport totals;
  Instant written;  ///< When the source last wrote.
};

}  // namespace relaymesh::protocol
