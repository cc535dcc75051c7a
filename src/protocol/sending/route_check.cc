#include "protocol/sending/route_check.h"

#include <utility>

#include "protocol/blame/test_routes.h"

namespace relaymesh::protocol {
namespace {

/// A broken cut may take this long to be noticed in any case.
constexpr Duration kGoodFor = 3s;
/// Traffic takes this long to show one. So traffic that begins any nearer to the end of that time needs a check too.
constexpr Duration kTimeToNotice = 1s;
constexpr Duration kGap = 150ms;
/// A route that is this late may cross an attacker, and is not waited for if others answer.
constexpr Duration kLate = 40ms;
/// An attacker who moves can spoil every check, so the wait is for two attempts. If those find more than z failures, it
/// lasts until tests can hold the batches themselves.
constexpr Duration kTwoAttempts = 700ms;
constexpr Duration kUntilTested = 1500ms;
/// However slow those attempts and tests are.
constexpr Duration kLongestWait = 12s;
/// For what a stalled relay held to come through, or for waiting batches to.
constexpr Duration kMoment = 500ms;

}  // namespace

RouteCheck::RouteCheck(Outbound& session, Task review_routes)
    : session_(session),
      review_routes_(std::move(review_routes)),
      passed_(session.context.now() - kGoodFor),
      began_(passed_),
      ended_(passed_),
      connected_(passed_),
      doubted_(passed_),
      timer_(session.context.runtime, [this] { try_again(); }),
      spares_timer_(session.context.runtime, [this] { try_spares(); }),
      limit_timer_(session.context.runtime, [this] { end_if_overdue(); }) {}

void RouteCheck::before_sending(bool holds_backlog) {
  const Instant now = session_.context.now();
  const Instant good_until = std::max(passed_, ended_) + kGoodFor;
  // The check that follows a doubt may have begun with nothing to hold.
  if (session_.check_due && holds_backlog) session_.check_due = std::max(due_, connected_ + kGoodFor);
  if (now < good_until - kTimeToNotice || session_.check_due || !session_.services.options.replanning) return;
  began_ = now;
  lag_ = {};
  has_answer_ = false;
  due_ = std::max(now, good_until);
  limit_ = due_ + kTwoAttempts;
  session_.check_due = holds_backlog ? std::max(due_, connected_ + kGoodFor) : Instant::max();
  timer_.set_within(0s);
  end_if_overdue();
}

bool RouteCheck::is_fresh() const { return session_.context.now() < passed_ + kGoodFor; }

bool RouteCheck::gave_up_too_soon() const {
  const Instant since = session_.context.now() - kGoodFor;
  return ended_ > since && passed_ < since &&
         (session_.services.health.last_heard(session_.peer) < since || awaits_tests());
}

bool RouteCheck::lapses_by(Instant when, Instant shown) const {
  const Instant tried = newest_ ? newest_->began : passed_;
  return !session_.check_due && tried + kTimeToNotice < session_.context.now() &&
         std::max({passed_, tried, shown}) + kGoodFor < when;
}

void RouteCheck::on_heard(Instant by_enough_routes) {
  if (by_enough_routes <= doubted_ + kMoment) return;
  // A relay may have failed while they were on their way.
  passed_ = std::max(passed_, by_enough_routes - session_.routes.round_trip() - kLate);
}

void RouteCheck::on_doubt_ended() {
  doubted_ = session_.context.now();
  passed_ = ended_ = doubted_ - kGoodFor;
  const bool held_backlog = std::exchange(session_.check_due, std::nullopt).value_or(Instant::max()) != Instant::max();
  before_sending(held_backlog);
}

bool RouteCheck::awaits_tests() const {
  const std::optional<Instant>& since = session_.standing.exceeded_since;
  return since &&
         session_.context.now() < std::max(*since, doubted_) + kUntilTested + 4 * session_.services.health.lag();
}

void RouteCheck::end_if_overdue() {
  if (!session_.check_due) return;
  const Instant now = session_.context.now();
  // Traces take longer in a mesh that lags, which z relays cannot bring about.
  lag_ = std::max(lag_, session_.services.health.lag());
  const Duration slower = std::min(2 * session_.routes.round_trip(), kTwoAttempts) + 8 * lag_;
  const bool is_undecided =
      !has_left_ || !has_answer_ || awaits_tests() || limit_ + kGap < due_ + kTwoAttempts + slower;
  // In steps, so that a pause of the gateway adds only one.
  if (is_undecided && now + kGap >= limit_) limit_ = std::min(limit_ + kGap, due_ + kLongestWait);
  now < limit_ ? limit_timer_.set(std::min(limit_, now + kGap)) : end();
}

void RouteCheck::end() {
  // Its batches must get through before the next begins. One that a pause of the gateway has made old is repeated, but
  // only once, or a starved gateway would never accept a batch.
  const Instant now = session_.context.now();
  is_repeated_ = now > limit_ + kTimeToNotice && !is_repeated_;
  ended_ = std::max(ended_, is_repeated_ ? limit_ : now);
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
  newest_ = std::make_shared<Attempt>(Attempt{session_.context.now(), needed, {}, std::move(routes)});
  newest_->closed = session_.services.health.conditions().closed_links;
  has_left_ = launch(newest_);
  if (!session_.check_due) return;
  has_left_ ? spares_timer_.set_after(session_.routes.round_trip() + kLate) : timer_.set_within(kGap);
}

bool RouteCheck::launch(const std::shared_ptr<Attempt>& attempt) {
  const auto listener = lifetime_.guard([this, attempt](const wire::Route& route, std::span<const Verdict> verdicts) {
    on_result(*attempt, route, verdicts);
  });
  return session_.services.auditor.trace_routes(session_.peer, std::vector(attempt->unanswered),
                                                session_.check_due.has_value(), listener);
}

void RouteCheck::try_spares() {
  const network::Session& session = session_.book->session();
  if (!session_.check_due || session.unit != network::FailureUnit::kRelay) return;
  Attempt spare{newest_->began, newest_->needed, newest_->answered,
                routes_beside(session_.services.outlook, session, newest_->answered, newest_->unanswered)};
  if (spare.answered.size() + spare.unanswered.size() >= spare.needed &&
      !std::ranges::is_permutation(spare.unanswered, newest_->unanswered))
    launch(std::make_shared<Attempt>(std::move(spare)));
}

void RouteCheck::on_result(Attempt& attempt, const wire::Route& route, std::span<const Verdict> verdicts) {
  if (attempt.began < doubted_) return;
  const bool has_fault = !verdicts.empty() && verdicts.back().fault.value_or(LinkFault::kSlow) != LinkFault::kSlow;
  if (has_fault) {
    const auto link = session_.context.network().find_link(route[verdicts.size() - 1], route[verdicts.size()]);
    attempt.explained += link && attempt.closed.contains(*link) ? 1 : 0;
  }
  if (!has_fault && verdicts.size() + 1 == route.size()) {
    has_answer_ = true;
    ++session_.totals.answered_traces;
    attempt.answered.push_back(route);
    attempt.unanswered.erase(std::ranges::find(attempt.unanswered, route));
  } else {
    ++attempt.failed;
  }
  const bool is_protected = attempt.answered.size() >= attempt.needed;
  if (attempt.failed < attempt.unanswered.size() && !is_protected) return;
  const bool is_degraded = !attempt.answered.empty() && attempt.explained == attempt.failed &&
                           session_.book->falls_short() && !awaits_tests();
  if (is_protected || is_degraded) passed_ = std::max(passed_, attempt.began);
  // Answers may have waited out a pause of the gateway in its sockets.
  if (!session_.check_due || attempt.began < began_ - kTimeToNotice) return;
  if (is_protected || is_degraded) {
    end();
    // Answers that were slow to come say little of the present.
    ended_ -= kGoodFor - kMoment;
    return;
  }
  if (&attempt != newest_.get()) return;
  timer_.set_within(kGap);
}

}  // namespace relaymesh::protocol
