#include "protocol/sending/hedge.h"

#include "planner/certifier.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kExplainedWait = 300ms;
constexpr Duration kLongestWait = 10s;
/// Lateness is remembered for this long, and for twice as long again as it was.
constexpr Duration kLatenessMemory = 1s;
/// Copies cost about this many times what stripes do.
constexpr size_t kCopiesCost = 2;

}  // namespace

void Hedge::on_arrival(Duration late_by) {
  lateness_ = std::clamp(late_by, Duration{}, kLongestWait);
  late_until_ = session_.context.now() + kLatenessMemory + 2 * lateness_;
}

void Hedge::on_needless_resend() {
  if (hedged_bytes_ > 0) policy_.on_needless(std::exchange(hedged_bytes_, 0), session_.context.now());
}

Instant Hedge::suspect_from(const Flight& flight) const {
  return flight.expected + 2 * lateness_of(flight) +
         doubled(policy_.grace(flight.sent), flight.sendings - 1, kLongestWait);
}

Instant Hedge::missing_at(const Signs& signs) const {
  // A receiver that holds a part says at once if the rest comes. Otherwise only its word shows that nothing has.
  return signs.lacking > 0 ? session_.context.now() : signs.last_ack;
}

Instant Hedge::lost_from(const Flight& flight) const {
  const Duration lag = std::max(session_.services.health.lag(), lateness_of(flight));
  return flight.expected + doubled(kExplainedWait + 5 * lag, flight.sendings - 1, kLongestWait);
}

bool Hedge::is_lost(const Flight& flight, const Signs& signs) const {
  return signs.is_explained && session_.services.options.replanning && missing_at(signs) >= lost_from(flight);
}

bool Hedge::gives_up(Flight& flight, const Signs& signs) {
  if (!is_on()) return false;
  if (missing_at(signs) < suspect_from(flight) || (signs.lacking == 0 && !signs.is_overtaken && !signs.is_explained))
    return false;
  const size_t bytes =
      signs.lacking > 0 ? size_t{signs.lacking} * flight.draft->header.geometry.symbol_bytes : flight.bytes.size();
  // An attacker who moves may be on the next plan too.
  const bool wants_copies = !signs.is_explained || flight.sendings > 1;
  const size_t cost_bytes = wants_copies ? kCopiesCost * bytes : bytes;
  if (!policy_.covers(cost_bytes)) return false;
  policy_.spend(hedged_bytes_ = cost_bytes);
  flight.wants_copies = wants_copies;
  return true;
}

Candidate* Hedge::copies() {
  const Outlook& outlook = session_.services.outlook;
  if (copies_ && (map_ != outlook.map() || !outlook.exposure(copies_->plan))) copies_.reset();
  if (!copies_ && (map_ != outlook.map() || version_ != outlook.version())) make_copies();
  return copies_ ? &*copies_ : nullptr;
}

void Hedge::make_copies() {
  Outlook& outlook = session_.services.outlook;
  map_ = outlook.map();
  version_ = outlook.version();
  const network::Session& session = session_.book->session();
  const planner::RouteQuery query{session.from, session.to, session.z + 2, session.unit};
  std::vector<planner::Stripe> stripes;
  for (planner::Route& route : control_routes(outlook.working(session_.book->usual_cost()), session.policy, query))
    stripes.push_back({std::move(route), 1});
  if (stripes.size() < query.most) return;
  planner::Plan plan = planner::plan_of_stripes(1, std::move(stripes));
  if (planner::certify(outlook.network(), session, plan)) copies_.emplace(outlook.network(), std::move(plan));
}

}  // namespace relaymesh::protocol
