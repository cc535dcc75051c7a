#include "protocol/sending/route_check.h"

namespace relaymesh::protocol {
namespace {

/// A broken cut may take this long to be noticed in any case.
constexpr Duration kGoodFor = 3s;
/// Traffic takes this long to show one. So traffic that begins any nearer to the end of that time needs a check too.
constexpr Duration kTimeToNotice = 1s;
constexpr Duration kRoundGap = 150ms;

}  // namespace

RouteCheck::RouteCheck(Outbound& session, Task review_routes)
    : session_(session),
      review_routes_(std::move(review_routes)),
      passed_(session.context.now() - kGoodFor),
      began_(passed_),
      timer_(session.context.runtime, [this] { try_again(); }) {}

void RouteCheck::before_sending() {
  const Instant now = session_.context.now();
  const Instant good_until = std::max({passed_, began_, session_.written}) + kGoodFor;
  // In a congested mesh silence proves little, and traces would add to the queues.
  if (now < good_until - kTimeToNotice || session_.services.health.is_congested() ||
      !session_.services.options.replanning)
    return;
  began_ = now;
  session_.check_due = std::max(now, good_until);
  timer_.set_within(0s);
}

void RouteCheck::try_again() {
  if (!session_.is_checking()) return;
  review_routes_();
  trace();
}

void RouteCheck::trace() {
  const std::vector<wire::Route> routes = session_.routes.usual();
  const auto round = std::make_shared<Round>(Round{session_.context.now(), routes.size()});
  const auto listener = lifetime_.guard([this, round](const wire::Route& route, std::span<const Verdict> verdicts) {
    on_result(*round, route, verdicts);
  });
  if (!session_.services.auditor.trace_routes(session_.peer, routes, false, listener) && session_.is_checking())
    timer_.set_within(kRoundGap);
}

void RouteCheck::on_result(Round& round, const wire::Route& route, std::span<const Verdict> verdicts) {
  if (!verdicts.empty() && verdicts.back().fault.value_or(LinkFault::kSlow) != LinkFault::kSlow) {
    const LinkRecord* record = session_.services.health.find({route[verdicts.size() - 1], route[verdicts.size()]});
    round.explained += record != nullptr && record->is_failing() && record->failing_since() < round.began ? 1 : 0;
  } else if (verdicts.size() + 1 == route.size()) {
    ++round.answered;
  }
  const bool is_protected = round.answered > session_.book->session().z;
  if (++round.ended < round.routes && !is_protected) return;
  const bool is_degraded = round.answered > 0 && round.answered + round.explained == round.routes &&
                           session_.book->falls_short() && !session_.standing.exceeded_since;
  if (is_protected || is_degraded) passed_ = std::max(passed_, round.began);
  if (!session_.is_checking()) return;
  if (!is_protected && !is_degraded) return timer_.set_within(kRoundGap);
  session_.check_due.reset();
  on_passed();
}

}  // namespace relaymesh::protocol
