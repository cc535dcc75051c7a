#include "planner/refine.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "coding/symbols.h"
#include "planner/billing.h"
#include "planner/certifier.h"
#include "planner/recoding/fewer_links.h"
#include "planner/recoding/optimum.h"
#include "planner/recoding/rounding.h"
#include "planner/stripes.h"

namespace relaymesh::planner {
namespace {

/// What a plan is chosen for.
struct Use {
  size_t generation_bytes = 0;
  double frame_worth_bytes = 0;
};
/// Uses that want about as many links: generations among large ones, and much smaller ones among their like.
using Shape = std::array<Use, 2>;
/// Each is made from the one before, on fewer links.
constexpr std::array kShapes{Shape{{{1'000'000, kFrameWorthBytes}, {60'000, 2 * kLeastFrameWorthBytes}}},
                             Shape{{{200'000, kFrameWorthBytes}, {15'000, kLeastFrameWorthBytes}}},
                             Shape{{{70'000, kFrameWorthBytes}, {5'000, kLeastFrameWorthBytes}}}};
/// A mended plan stands in for seconds. Its time buys more as a short search for detours, if the session is busy, than
/// as further shapes or an exact LP.
constexpr size_t kMendedShapes = 1;
constexpr size_t kMendingRounds = 2;
constexpr recoding::Accuracy kMendingAccuracy{.thinness = 0.03};
constexpr size_t kFullSizeBytes = 2 << 20;
constexpr uint32_t kFewestSourceSymbols = 2;
constexpr size_t kRoundingsEachSize = 3;
/// A symbol carries about this many tags for each link that its plan has.
constexpr double kTagsForEachLink = 0.3;
/// A plan with more symbols or links costs CPU, and one more plan costs its own bytes on every link.
constexpr double kWorthAnotherPlan = 0.998;
constexpr double kMostOverStripes = 1.05;
constexpr double kMostOverOptimum = 1.08;
/// The LP's work for all of a network's sessions together, and the limits for one.
constexpr double kWorkForAll = 70e9;
constexpr double kLeastWork = 11e6;
constexpr double kMostWork = 1.2e9;
constexpr double kShareOfBusySession = 0.002;
constexpr recoding::Effort kShortEffort{.rounds = 4, .work = static_cast<uint64_t>(kLeastWork)};
constexpr recoding::Effort kEffortToEstimate{.rounds = 4, .work = 50'000'000};

double share_of_traffic(const network::Network& network, const network::Session& session) {
  double all_mbps = 0;
  for (const network::Session& other : network.sessions()) all_mbps += other.mbps;
  return all_mbps > 0 ? session.mbps / all_mbps : 0;
}

recoding::Effort effort_for(const network::Network& network, const network::Session& session) {
  const double share = share_of_traffic(network, session);
  recoding::Effort effort;
  if (share < kShareOfBusySession) effort = {.patience_rounds = 4, .least_saving = 1e-3};
  effort.work = static_cast<uint64_t>(std::clamp(share * kWorkForAll, kLeastWork, kMostWork));
  return effort;
}

/// Rounding favours many symbols, coefficients and tags favour few, and some counts round far better than
/// their neighbours. This takes the most promising for each size.
std::set<uint32_t> promising_counts(const recoding::Rounding& rounding, size_t links, std::span<const Use> uses) {
  const double tag_bytes = kTagsForEachLink * coding::kTagBytes * static_cast<double>(links);
  std::vector<uint32_t> counts(kMaxRecodedSymbols - kFewestSourceSymbols + 1);
  std::iota(counts.begin(), counts.end(), kFewestSourceSymbols);
  std::array<double, kMaxRecodedSymbols + 1> loss{};
  for (uint32_t count : counts) loss[count] = rounding.likely_loss(count);
  std::set<uint32_t> promising;
  for (const Use& use : uses) {
    std::ranges::stable_sort(counts, {}, [&](uint32_t count) {
      return loss[count] + count * (2 * count + tag_bytes) / static_cast<double>(use.generation_bytes);
    });
    promising.insert(counts.begin(), counts.begin() + kRoundingsEachSize);
  }
  return promising;
}

/// `candidates` starts with the stripes. Gives the winner of each use, those that bill least at full size first, and
/// the stripes.
std::vector<Plan> winners(const network::Network& network, const std::vector<Plan>& candidates,
                          std::span<const Shape> shapes, double optimum_link_bytes) {
  std::vector<Tariff> tariffs;
  tariffs.reserve(candidates.size());
  std::vector<double> weights;
  for (const Plan& plan : candidates) {
    tariffs.emplace_back(network, plan);
    weights.push_back(weight_of_bytes(link_bytes(plan), optimum_link_bytes));
  }
  const double link_price = mean_link_price(network, candidates.front()) / 1e9;
  std::vector<size_t> kept;
  for (const Shape& shape : shapes) {
    for (const Use& use : shape) {
      size_t best = 0;
      const auto price = [&](size_t plan) {
        const bool is_kept = plan == 0 || std::ranges::count(kept, plan) > 0;
        const double frames = link_price * use.frame_worth_bytes * static_cast<double>(candidates[plan].links.size());
        return (weights[plan] * tariffs[plan].dollars(use.generation_bytes) + frames) *
               (is_kept ? kWorthAnotherPlan : 1);
      };
      for (size_t plan = 1; plan < candidates.size(); ++plan) {
        if (price(plan) < price(best)) best = plan;
      }
      if (best != 0 && std::ranges::count(kept, best) == 0) kept.push_back(best);
    }
  }
  std::ranges::stable_sort(kept, {}, [&](size_t plan) { return tariffs[plan].dollars(kFullSizeBytes); });
  kept.push_back(0);
  std::vector<Plan> plans;
  plans.reserve(kept.size());
  for (size_t plan : kept) plans.push_back(candidates[plan]);
  return plans;
}

double per_gb_of(const network::Network& network, const recoding::Shares& shares) {
  double per_gb = 0;
  for (size_t i = 0; i < shares.links.size(); ++i)
    per_gb += shares.amounts[i] * network.link(shares.links[i]).price_per_gb;
  return per_gb;
}

double link_bytes_of(const recoding::Shares& shares) {
  return std::accumulate(shares.amounts.begin(), shares.amounts.end(), 0.0);
}

/// The stripes, and then a few roundings in each shape.
std::vector<Plan> roundings(const recoding::Terrain& terrain, const recoding::Shares& optimum, const Plan& stripes,
                            std::span<const Shape> shapes, recoding::Accuracy accuracy = {}) {
  std::vector<Plan> candidates{stripes};
  const auto round = [&](const recoding::Shares& shares, const Shape& shape) {
    recoding::Rounding rounding(terrain, shares);
    for (uint32_t count : promising_counts(rounding, shares.links.size(), shape)) {
      if (std::optional<Plan> plan = rounding.plan(count)) candidates.push_back(std::move(*plan));
    }
  };
  recoding::Shares shares = optimum;
  recoding::Shares light = optimum;
  for (const Shape& shape : shapes) {
    const double frame_share = shape.front().frame_worth_bytes / static_cast<double>(shape.front().generation_bytes);
    shares = on_fewer_links(terrain, shares, frame_share / link_bytes(stripes), accuracy);
    round(shares, shape);
    if (weight_of_bytes(link_bytes_of(shares), link_bytes_of(optimum)) > 1) {
      round(light, shape);
    } else {
      light = shares;
    }
  }
  return candidates;
}

/// The winners, with the stripes last.
std::vector<Plan> whole_plans(const recoding::Terrain& terrain, const recoding::Shares& optimum, const Plan& stripes,
                              std::span<const Shape> shapes) {
  const network::Network& network = terrain.network();
  std::vector<Plan> candidates = roundings(terrain, optimum, stripes, shapes);
  std::vector<Plan> plans = winners(network, candidates, shapes, link_bytes_of(optimum));
  if (cost_per_gb(network, plans.front()) <= kMostOverOptimum * per_gb_of(network, optimum)) return plans;
  // Where room is short, whether a count rounds well depends on what fits, which no guess foresees.
  recoding::Rounding rounding(terrain, optimum);
  for (uint32_t count = kFewestSourceSymbols; count <= kMaxRecodedSymbols && !terrain.stopped(); ++count) {
    if (std::optional<Plan> plan = rounding.plan(count)) candidates.push_back(std::move(*plan));
  }
  return winners(network, candidates, shapes, link_bytes_of(optimum));
}

/// Sets the trail of `refined`.
std::optional<recoding::Finding> find(const recoding::Terrain& terrain, const Plan& stripes, Search search,
                                      const std::vector<Bytes>* earlier, Refinement& refined) {
  const bool is_full = search == Search::kFull;
  const recoding::Effort effort = is_full ? effort_for(terrain.network(), terrain.session()) : kShortEffort;
  const auto shapes = std::span(kShapes).first(is_full ? kShapes.size() : 1);
  recoding::Trail trail(terrain, stripes, effort);
  for (size_t at = 0; earlier != nullptr && at < earlier->size(); ++at) {
    std::optional<recoding::Finding> finding = trail.retrace((*earlier)[at]);
    if (!finding) continue;
    refined.trail = (*earlier)[at];
    refined.was_retraced = true;
    return finding;
  }
  const auto optimum = find_optimum(terrain, stripes, effort, {}, earlier != nullptr ? &trail : nullptr);
  if (!optimum || terrain.stopped()) return std::nullopt;
  recoding::Finding finding{*optimum, whole_plans(terrain, *optimum, stripes, shapes)};
  if (earlier != nullptr) refined.trail = trail.seal(finding);
  return finding;
}

void drop_unsound(const network::Network& network, const network::Session& session, const Room& room,
                  std::vector<Plan>& plans) {
  std::erase_if(plans, [&](const Plan& plan) {
    return plan.kind == PlanKind::kRecoded &&
           !(certify(network, session, plan) && fits(load_of(network, session, plan), room));
  });
}

void lower_optimum(Refinement& refined, double per_gb, double link_bytes, Load load) {
  if (per_gb >= refined.optimum_per_gb) return;
  refined.optimum_per_gb = per_gb;
  refined.optimum_link_bytes = link_bytes;
  refined.optimum_load = std::move(load);
}

std::vector<LinkId> new_hints(const recoding::Terrain& terrain, const Plan& stripes, std::vector<LinkId> hints) {
  std::vector<LinkId> known = recoding::shares_of(terrain.network(), stripes).links;
  std::erase_if(hints, [&](LinkId link) {
    if (terrain.price(link) == recoding::kInfinite || std::ranges::count(known, link) > 0) return true;
    known.push_back(link);
    return false;
  });
  return hints;
}

}  // namespace

Advice refine(const network::Network& network, const network::Session& session, const Conditions& conditions) {
  const auto stripes = plan_stripes(network, session, conditions);
  if (!stripes) return {session.from, session.to};
  return refine_within(network, session, *stripes, conditions, idle_room(network));
}

Refinement refine_within(const network::Network& network, const network::Session& session, const Plan& stripes,
                         const Conditions& conditions, const Room& room, std::stop_token stop,
                         const std::vector<Bytes>* earlier, Search search) {
  Refinement advice{
      {session.from, session.to, session.mbps, cost_per_gb(network, stripes), link_bytes(stripes), {stripes}},
      load_of(network, session, stripes)};
  // With no failure to survive, the cheapest flow is the optimum, and the stripes are that flow.
  if (session.z == 0) return advice;
  const recoding::Terrain terrain(network, session, conditions, stripes, room, std::move(stop));
  std::optional<recoding::Finding> finding = find(terrain, stripes, search, earlier, advice);
  if (!finding) return advice;
  const recoding::Shares& optimum = finding->optimum;

  Load load;
  for (size_t i = 0; i < optimum.links.size(); ++i) {
    const network::Link& link = network.link(optimum.links[i]);
    for (const Place place : {Place(optimum.links[i]), Place(link.from)})
      load[place] += optimum.amounts[i] * session.mbps;
  }
  lower_optimum(advice, per_gb_of(network, optimum), link_bytes_of(optimum), std::move(load));

  advice.plans = std::move(finding->plans);
  drop_unsound(network, session, room, advice.plans);
  // Plans that win only on small generations can be far dearer than the stripes, and the first is the session's own.
  if (cost_per_gb(network, advice.plans.front()) > kMostOverStripes * cost_per_gb(network, stripes))
    advice.plans = {stripes};
  for (const Plan& plan : advice.plans) {
    lower_optimum(advice, cost_per_gb(network, plan), link_bytes(plan), load_of(network, session, plan));
  }
  return advice;
}

std::vector<Plan> mend(const network::Network& network, const network::Session& session, const Plan& broken,
                       const Conditions& conditions, const Room& room) {
  const auto stripes = plan_stripes(PricedGraph(network, conditions), session, room);
  if (!stripes) return {};
  const recoding::Terrain terrain(network, session, conditions, *stripes, room);
  const recoding::Effort effort{.rounds = share_of_traffic(network, session) < kShareOfBusySession ? 0 : kMendingRounds,
                                .accuracy = kMendingAccuracy};
  const std::optional<recoding::Shares> optimum =
      find_optimum(terrain, *stripes, effort, new_hints(terrain, *stripes, recoding::shares_of(network, broken).links));
  if (!optimum) return {};
  const auto shapes = std::span(kShapes).first(kMendedShapes);
  std::vector<Plan> plans = winners(network, roundings(terrain, *optimum, *stripes, shapes, kMendingAccuracy), shapes,
                                    link_bytes_of(*optimum));
  plans.pop_back();
  drop_unsound(network, session, room, plans);
  return plans;
}

std::optional<double> estimate_per_gb(const PricedGraph& graph, const network::Session& session,
                                      const Conditions& conditions, std::vector<LinkId> hints) {
  const network::Network& network = graph.network();
  const auto stripes = plan_stripes(graph, session);
  if (!stripes) return std::nullopt;
  const double on_stripes = running_per_gb(network, session, {.plans = {*stripes}});
  if (session.z == 0 || session.surplus == network::Surplus::kStandby) return on_stripes;
  const recoding::Terrain terrain(network, session, conditions, *stripes, graph.capacity());
  const auto optimum =
      find_optimum(terrain, *stripes, kEffortToEstimate, new_hints(terrain, *stripes, std::move(hints)));
  return optimum ? std::min(on_stripes, per_gb_of(network, *optimum)) : on_stripes;
}

}  // namespace relaymesh::planner
