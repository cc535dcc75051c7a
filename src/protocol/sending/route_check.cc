#include "protocol/sending/route_check.h"

namespace relaymesh::protocol {
namespace {

/// A broken cut may take this long to be noticed in any case.
constexpr Duration kGoodFor = 3s;
/// Traffic takes this long to show one. So traffic that begins any nearer to the end of that time needs a check too.
constexpr Duration kTimeToNotice = 1s;
constexpr Duration kRoundGap = 150ms;
/// An attacker who moves can spoil every check, so the wait is for two rounds of traces. If those find more than z
/// failures, it lasts until tests can hold the batches themselves.
constexpr Duration kTwoRounds = 700ms;
constexpr Duration kUntilTested = 1500ms;
/// It is longer by the time for which no trace could leave, and by this much in a congested mesh.
constexpr Duration kMostDelay = 4500ms;

}  // namespace

RouteCheck::RouteCheck(Outbound& session, Task review_routes)
    : session_(session),
      review_routes_(std::move(review_routes)),
      passed_(session.context.now() - kGoodFor),
      began_(passed_),
      ended_(passed_),
      connected_(passed_),
      timer_(session.context.runtime, [this] { try_again(); }),
      limit_timer_(session.context.runtime, [this] { end_if_overdue(); }) {}

void RouteCheck::before_sending(bool holds_backlog) {
  const Instant now = session_.context.now();
  const Instant good_until = std::max({passed_, ended_, session_.written}) + kGoodFor;
  if (now < good_until - kTimeToNotice || session_.check_due || !session_.services.options.replanning) return;
  began_ = now;
  delay_ = {};
  due_ = std::max(now, good_until);
  session_.check_due = holds_backlog ? std::max(due_, connected_ + kGoodFor) : Instant::max();
  timer_.set_within(0s);
  end_if_overdue();
}

Instant RouteCheck::limit() const {
  const Duration wait = session_.standing.exceeded_since
                            ? kUntilTested
                            : std::min(kTwoRounds + 2 * session_.routes.round_trip(), kUntilTested);
  return due_ + wait + delay_;
}

void RouteCheck::end_if_overdue() {
  if (!session_.check_due) return;
  if (session_.services.health.is_congested()) delay_ = kMostDelay;
  const Instant now = session_.context.now();
  now < limit() ? limit_timer_.set(std::min(limit(), now + kRoundGap)) : end();
}

void RouteCheck::end() {
  // Its batches must get through before the next begins, however long it took. A pause of the gateway adds nothing.
  ended_ = std::max(ended_, std::min(session_.context.now(), limit()));
  session_.check_due.reset();
  on_ended();
}

void RouteCheck::try_again() {
  if (!session_.check_due) return;
  review_routes_();
  trace();
}

void RouteCheck::trace() {
  std::vector<wire::Route> routes = session_.routes.usual();
  size_t needed = session_.book->session().z + 1;
  // Where each two routes share a carrier, it takes all those of a plan to survive any z.
  if (routes.size() < needed && !session_.book->usable().empty()) {
    routes.clear();
    for (const planner::Stripe& stripe : session_.book->plainest(kMaxGenerationBytes).plan.stripes)
      routes.push_back(stripe.route);
    needed = std::max(needed, routes.size());
  }
  const auto round = std::make_shared<Round>(Round{session_.context.now(), routes.size(), needed});
  round->closed = session_.services.health.conditions().closed_links;
  const auto listener = lifetime_.guard([this, round](const wire::Route& route, std::span<const Verdict> verdicts) {
    on_result(*round, route, verdicts);
  });
  const bool is_urgent = session_.check_due.has_value();
  if (session_.services.auditor.trace_routes(session_.peer, routes, is_urgent, listener) || !is_urgent) return;
  delay_ = std::min(delay_ + kRoundGap, kMostDelay);
  timer_.set_within(kRoundGap);
}

void RouteCheck::on_result(Round& round, const wire::Route& route, std::span<const Verdict> verdicts) {
  if (!verdicts.empty() && verdicts.back().fault.value_or(LinkFault::kSlow) != LinkFault::kSlow) {
    const auto link = session_.context.network().find_link(route[verdicts.size() - 1], route[verdicts.size()]);
    round.explained += link && round.closed.contains(*link) ? 1 : 0;
  } else if (verdicts.size() + 1 == route.size()) {
    ++round.answered;
  }
  const bool is_protected = round.answered >= round.needed;
  if (++round.ended < round.routes && !is_protected) return;
  const bool is_degraded = round.answered > 0 && round.answered + round.explained == round.routes &&
                           session_.book->falls_short() && !session_.standing.exceeded_since;
  if (is_protected || is_degraded) passed_ = std::max(passed_, round.began);
  if (!session_.check_due) return;
  is_protected || is_degraded ? end() : timer_.set_within(kRoundGap);
}

}  // namespace relaymesh::protocol
