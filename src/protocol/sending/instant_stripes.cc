#include "protocol/sending/instant_stripes.h"

#include "planner/certifier.h"
#include "planner/instant.h"

namespace relaymesh::protocol {
namespace {

/// Of the stripes' bottleneck, which others share.
constexpr double kMostShare = 0.5;
constexpr Duration kMostBusyAhead = 100ms;

}  // namespace

void InstantStripes::search(const planner::PricedGraph& graph, std::optional<Candidate>& kept) const {
  const network::Session& session = session_.book->session();
  std::optional<planner::Plan> plan = planner::instant_stripes(graph, session);
  if (!plan || !planner::certify(graph.network(), session, *plan) || session_.services.outlook.drains(*plan))
    return kept.reset();
  if (!kept || kept->plan != *plan) kept.emplace(graph.network(), std::move(*plan));
}

Candidate* InstantStripes::find() {
  Outlook& outlook = session_.services.outlook;
  if (!session_.services.options.replanning || busy_until_ > session_.context.now() + kMostBusyAhead) return nullptr;
  if (std::exchange(map_, outlook.map()) != outlook.map()) {
    usual_.reset();
    stand_in_.reset();
    searched_version_.reset();
    search(outlook.whole(), usual_);
  }
  if (!usual_) return nullptr;
  if (outlook.exposure(usual_->plan) == 0.0) return &*usual_;
  if (stand_in_ && outlook.exposure(stand_in_->plan) == 0.0) return &*stand_in_;
  if (std::exchange(searched_version_, outlook.version()) != outlook.version())
    search(outlook.working(session_.book->usual_cost()), stand_in_);
  return stand_in_ ? &*stand_in_ : nullptr;
}

void InstantStripes::on_sent(const Candidate& stripes, size_t bytes) {
  busy_until_ = std::max(busy_until_, session_.context.now()) +
                from_seconds(static_cast<double>(bytes) * 8e-6 / (kMostShare * stripes.bottleneck_mbps));
}

}  // namespace relaymesh::protocol
