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

/// The sizes of generation that plans are made for, largest first.
constexpr std::array<size_t, 6> kGenerationBytes{2'000'000, 1'000'000, 500'000, 250'000, 120'000, 60'000};
/// A mended plan stands in for seconds, so it comes in few sizes.
constexpr std::array<size_t, 2> kMendedBytes{800'000, 200'000};
/// Typical of the generations that are recoded.
constexpr double kRecodedBytes = 600'000;
constexpr uint32_t kFewestSourceSymbols = 5;
constexpr size_t kRoundingsEachSize = 3;
/// A symbol carries about this many tags for each link that its plan has.
constexpr double kTagsForEachLink = 0.3;
/// A plan with more symbols or links costs CPU, and one more plan costs its own bytes on every link.
constexpr double kWorthAnotherPlan = 0.998;
/// The LP's work for all of a network's sessions together, and the limits for one.
constexpr double kWorkForAll = 60e9;
constexpr double kLeastWork = 10e6;
constexpr double kMostWork = 1.2e9;
constexpr double kShareOfBusySession = 0.002;

recoding::Effort effort_for(const network::Network& network, const network::Session& session) {
  double all_mbps = 0;
  for (const network::Session& other : network.sessions()) all_mbps += other.mbps;
  const double share = all_mbps > 0 ? session.mbps / all_mbps : 0;
  recoding::Effort effort;
  if (share < kShareOfBusySession) effort = {.patience_rounds = 4, .least_saving = 1e-3};
  effort.work = static_cast<uint64_t>(std::clamp(share * kWorkForAll, kLeastWork, kMostWork));
  return effort;
}

/// The spare symbol favours many symbols, coefficients and tags favour few, and some counts round far better than
/// their neighbours. This takes the most promising for each size.
std::set<uint32_t> promising_counts(const recoding::Rounding& rounding, size_t links, std::span<const size_t> sizes) {
  const double tag_bytes = kTagsForEachLink * coding::kTagBytes * static_cast<double>(links);
  std::vector<uint32_t> counts(kMaxSourceSymbols - kFewestSourceSymbols + 1);
  std::iota(counts.begin(), counts.end(), kFewestSourceSymbols);
  std::array<double, kMaxSourceSymbols + 1> loss{};
  for (uint32_t count : counts) loss[count] = rounding.likely_loss(count);
  std::set<uint32_t> promising;
  for (size_t bytes : sizes) {
    std::ranges::stable_sort(counts, {}, [&](uint32_t count) {
      return loss[count] + 1.0 / count + count * (count + tag_bytes) / static_cast<double>(bytes);
    });
    promising.insert(counts.begin(), counts.begin() + kRoundingsEachSize);
  }
  return promising;
}

/// `candidates` starts with the stripes, and goes on by rising count of symbols. Gives the winner at each size, from
/// the largest down, and the stripes.
std::vector<Plan> winners(const network::Network& network, const std::vector<Plan>& candidates,
                          std::span<const size_t> sizes) {
  std::vector<Tariff> tariffs;
  tariffs.reserve(candidates.size());
  for (const Plan& plan : candidates) tariffs.emplace_back(network, plan);
  std::vector<size_t> kept;
  for (size_t bytes : sizes) {
    size_t best = 0;
    const auto price = [&](size_t plan) {
      const bool is_kept = plan == 0 || std::ranges::count(kept, plan) > 0;
      return tariffs[plan].dollars(bytes) * (is_kept ? kWorthAnotherPlan : 1);
    };
    for (size_t plan = 1; plan < candidates.size(); ++plan) {
      if (price(plan) < price(best)) best = plan;
    }
    if (best == 0) break;
    if (std::ranges::count(kept, best) == 0) kept.push_back(best);
  }
  kept.push_back(0);
  std::vector<Plan> plans;
  plans.reserve(kept.size());
  for (size_t plan : kept) plans.push_back(candidates[plan]);
  return plans;
}

/// The winners at these sizes, with the stripes last.
std::vector<Plan> whole_plans(const recoding::Terrain& terrain, const recoding::Shares& optimum, const Plan& stripes,
                              std::span<const size_t> sizes) {
  const recoding::Shares shares =
      on_fewer_links(terrain, optimum, kFrameWorthBytes / (kRecodedBytes * link_bytes(stripes)));
  std::vector<Plan> candidates{stripes};
  recoding::Rounding rounding(terrain, shares);
  for (uint32_t count : promising_counts(rounding, shares.links.size(), sizes)) {
    if (std::optional<Plan> plan = rounding.plan(count)) candidates.push_back(std::move(*plan));
  }
  return winners(terrain.network(), candidates, sizes);
}

void drop_unsound(const network::Network& network, const network::Session& session, const Room& room,
                  std::vector<Plan>& plans) {
  std::erase_if(plans, [&](const Plan& plan) {
    return plan.kind == PlanKind::kRecoded &&
           !(certify(network, session, plan) && fits(load_of(network, session, plan), room));
  });
}

void lower_optimum(Advice& advice, double per_gb, double link_bytes) {
  if (per_gb >= advice.optimum_per_gb) return;
  advice.optimum_per_gb = per_gb;
  advice.optimum_link_bytes = link_bytes;
}

}  // namespace

Advice refine(const network::Network& network, const network::Session& session, const Conditions& conditions) {
  const auto stripes = plan_stripes(network, session, conditions);
  if (!stripes) return {session.from, session.to};
  return refine_within(network, session, *stripes, conditions, idle_room(network));
}

Advice refine_within(const network::Network& network, const network::Session& session, const Plan& stripes,
                     const Conditions& conditions, const Room& room) {
  Advice advice{session.from, session.to, session.mbps, cost_per_gb(network, stripes), link_bytes(stripes), {stripes}};
  // With no failure to survive, the cheapest flow is the optimum, and the stripes are that flow.
  if (session.z == 0) return advice;
  const recoding::Terrain terrain(network, session, conditions, stripes, room);
  const std::optional<recoding::Shares> optimum = find_optimum(terrain, stripes, effort_for(network, session));
  if (!optimum) return advice;

  double per_gb = 0;
  for (size_t i = 0; i < optimum->links.size(); ++i) {
    per_gb += optimum->amounts[i] * network.link(optimum->links[i]).price_per_gb;
  }
  lower_optimum(advice, per_gb, std::accumulate(optimum->amounts.begin(), optimum->amounts.end(), 0.0));

  advice.plans = whole_plans(terrain, *optimum, stripes, kGenerationBytes);
  drop_unsound(network, session, room, advice.plans);
  for (const Plan& plan : advice.plans) lower_optimum(advice, cost_per_gb(network, plan), link_bytes(plan));
  return advice;
}

std::vector<Plan> mend(const network::Network& network, const network::Session& session, const Plan& broken,
                       const Conditions& conditions, const Room& room) {
  const auto stripes = plan_stripes(PricedGraph(network, conditions), session, room);
  if (!stripes) return {};
  const recoding::Terrain terrain(network, session, conditions, *stripes, room);
  const std::vector<LinkId> known = recoding::shares_of(network, *stripes).links;
  std::vector<LinkId> hints = recoding::shares_of(network, broken).links;
  std::erase_if(hints, [&](LinkId link) {
    return terrain.price(link) == recoding::kInfinite || std::ranges::count(known, link) > 0;
  });
  const std::optional<recoding::Shares> optimum = find_optimum(terrain, *stripes, {.rounds = 0}, hints);
  if (!optimum) return {};
  std::vector<Plan> plans = whole_plans(terrain, *optimum, *stripes, kMendedBytes);
  plans.pop_back();
  drop_unsound(network, session, room, plans);
  return plans;
}

}  // namespace relaymesh::planner
