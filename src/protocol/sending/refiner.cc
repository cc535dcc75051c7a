#include "protocol/sending/refiner.h"

#include <cmath>

#include "planner/refine.h"

namespace relaymesh::protocol {
namespace {

/// A relay that restarts is back sooner, and so is advice that is on its way.
constexpr Duration kLasting = 6s;
constexpr Duration kLastingWithoutAdvice = 2s;
/// The whole search takes about as long as this many mends.
constexpr double kStakeForSearch = 16;
constexpr Duration kMendedFor = 10s;
/// One failed uplink breaks the plans of all a gateway's sessions at once. Each further thread takes a higher stake.
constexpr size_t kMostThreads = 4;
constexpr double kStakeForThread = 3;

}  // namespace

bool Refiner::mend(NodeId peer, double stake) {
  if (const auto own = solving_.find(peer); own != solving_.end()) return own->second;
  const PlanBook& book = senders_.at(peer)->book();
  if (solving_.size() >= kMostThreads || stake < std::pow(kStakeForThread, solving_.size())) return false;
  const Instant now = runtime_.now();
  auto& [mended, searching] = records_[peer];
  std::vector<planner::Place> damage = book.damage();
  std::erase_if(mended, [&](const Mended& earlier) {
    return earlier.map != outlook_.map() || now >= earlier.when + kMendedFor ||
           (earlier.damage == damage && !book.exposure(earlier.outcome));
  });
  const bool lasts = !mended.empty() && mended.back().damage == damage &&
                     now >= mended.back().when + (book.advice() ? kLasting : kLastingWithoutAdvice);
  if (lasts && stake >= kStakeForSearch && solving_.empty() && !searching.is_on(now)) {
    searching.start(now);
    solve(peer, false);
    return false;
  }
  if (std::ranges::count(mended, damage, &Mended::damage) > 0) return false;
  mended.push_back({std::move(damage), book.choose(kMaxGenerationBytes).plan, outlook_.map(), now});
  if (book.advice()) solve(peer, true);
  return book.advice().has_value();
}

void Refiner::solve(NodeId peer, bool is_quick) {
  solving_[peer] = is_quick;
  const PlanBook& book = senders_.at(peer)->book();
  auto refined = std::make_shared<planner::Advice>();
  runtime_.offload(
      Work::kBackground,
      [refined, is_quick, map = outlook_.map(), session = book.as_reserved(), broken = book.advised_plan(),
       conditions = book.conditions(), room = book.fair_room()] {
        const network::Network& network = map->network;
        if (is_quick) {
          refined->plans = planner::mend(network, session, broken, conditions, room);
        } else if (const auto stripes =
                       planner::plan_stripes(planner::PricedGraph(network, conditions), session, room)) {
          refined->plans = planner::refine_within(network, session, *stripes, conditions, room).plans;
        }
      },
      lifetime_.guard([this, peer, refined] {
        solving_.erase(peer);
        if (!refined->plans.empty()) records_[peer].mended.back().outcome = refined->plans.front();
        const auto sender = senders_.find(peer);
        if (sender != senders_.end()) sender->second->take_refined(*refined);
      }));
}

}  // namespace relaymesh::protocol
