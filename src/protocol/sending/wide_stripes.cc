#include "protocol/sending/wide_stripes.h"

#include "planner/certifier.h"
#include "planner/stripes.h"

namespace relaymesh::protocol {
namespace {

/// Either end of a doubtful link may be at fault, so they pay this many times more than usual to avoid both.
constexpr double kWariness = 16;
/// A symbol's size is limited, and these hold half of the largest generation.
constexpr uint32_t kLeastSymbols = 5;

planner::Plan with_room_for_fill_ins(planner::Plan plan) {
  const uint32_t times = (kLeastSymbols + plan.source_symbols - 1) / plan.source_symbols;
  for (planner::Stripe& stripe : plan.stripes) stripe.symbols *= times;
  return planner::plan_of_stripes(times * plan.source_symbols, std::move(plan.stripes));
}

}  // namespace

Candidate* WideStripes::find() {
  Outlook& outlook = session_.services.outlook;
  if (map_ == outlook.map() && version_ == outlook.version()) return stripes_ ? &*stripes_ : nullptr;
  if (std::exchange(map_, outlook.map()) != outlook.map()) stripes_.reset();
  version_ = outlook.version();
  const network::Session session = session_.book->as_reserved();
  network::Session wider = session;
  ++wider.z;
  const planner::PricedGraph& graph = outlook.working(kWariness * session_.book->usual_cost());
  // The search for carriers is long wherever it fails.
  auto found = planner::plan_stripes(graph, session.unit == network::FailureUnit::kRelay ? wider : session);
  if (!found) found = planner::plan_stripes(graph, session);
  if (!found) found = planner::plan_stripes(graph, at_rate(session, 0));
  const planner::Plan plan = found ? with_room_for_fill_ins(*found) : planner::Plan{};
  if (!found || !planner::certify(outlook.network(), session, plan)) {
    stripes_.reset();
    return nullptr;
  }
  if (!stripes_ || stripes_->plan != plan) stripes_.emplace(outlook.network(), plan);
  return &*stripes_;
}

}  // namespace relaymesh::protocol
