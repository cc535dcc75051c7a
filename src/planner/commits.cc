#include "planner/commits.h"

#include <algorithm>
#include <cmath>

#include "planner/billing.h"
#include "planner/parallel.h"
#include "planner/usage.h"

namespace relaymesh::planner {
namespace {

using network::Network;
using CarrierShares = std::map<std::string, double>;

constexpr int kRounds = 60;
/// Free links would be wasted on long ways round.
constexpr double kLeastShare = 0.02;
constexpr double kFirstStep = 0.2;
constexpr double kNearEnough = 1.001;

Network at_shares(const Network& network, const CarrierShares& shares) {
  std::vector<double> prices;
  for (const network::Link& link : network.links()) {
    const auto share = shares.find(carrier_of(network, link));
    prices.push_back(link.price_per_gb * (share != shares.end() ? share->second : 1));
  }
  return network.repriced(prices);
}

struct Trial {
  Usage usage;
  double least_dollars = 0;
};

/// What the sessions would pay at these shares, and the rest of each commit, is a lower bound on any month.
Trial plan_at(const Network& network, const CarrierShares& shares, const AllocationOptions& options) {
  const Network priced = at_shares(network, shares);
  const PricedGraph graph(priced, options.conditions);
  // With the draining relays at their plain prices, or the bound would be too high.
  const PricedGraph plain(priced, {options.conditions.closed_relays, options.conditions.closed_links});
  const std::vector<network::Session>& sessions = network.sessions();
  std::vector<std::optional<Plan>> running(sessions.size());
  std::vector<double> least(sessions.size());
  parallel_for(sessions.size(), options.threads, [&](size_t at) {
    if (options.stop.stop_requested()) return;
    const auto plan = plan_stripes(graph, sessions[at]);
    if (!plan) return;
    running[at] = running_plan(priced, sessions[at], {.plans = {*plan}});
    network::Session relaxed = sessions[at];
    if (relaxed.surplus == network::Surplus::kStandby) relaxed.z = 0;
    least[at] = least_stripes_per_gb(plain, relaxed);
  });
  Trial trial{Usage(network)};
  for (size_t at = 0; at < sessions.size(); ++at) {
    if (const auto& plan = running[at]) trial.usage.add(*plan, sessions[at].mbps, gb_per_month(sessions[at]));
    trial.least_dollars += least[at] * gb_per_month(sessions[at]);
  }
  for (const network::Contract& contract : network.contracts()) {
    trial.least_dollars += (1 - shares.at(contract.carrier)) * contract.commit_dollars_per_month;
  }
  return trial;
}

}  // namespace

// Each share moves against what its carrier lacks or has over, by a step that halves whenever it turns. The first trial
// is at the map's prices, so the best is never dearer than ignoring the commits.
CommitPrices price_commits(const Network& network, const AllocationOptions& options) {
  CarrierShares shares;
  CarrierShares steps;
  for (const network::Contract& contract : network.contracts()) {
    shares[contract.carrier] = 1;
    steps[contract.carrier] = -kFirstStep;
  }
  CarrierShares best = shares;
  double best_dollars = std::numeric_limits<double>::infinity();
  double bound = 0;
  for (int round = 0; round < kRounds && best_dollars > bound * kNearEnough && !options.stop.stop_requested();
       ++round) {
    const Trial trial = plan_at(network, shares, options);
    bound = std::max(bound, trial.least_dollars);
    if (const double dollars = trial.usage.paid_per_month(); dollars < best_dollars)
      std::tie(best, best_dollars) = std::tie(shares, dollars);
    const std::map<std::string, CarrierUsage> carriers = trial.usage.carriers();
    for (auto& [name, share] : shares) {
      double& step = steps[name];
      const bool is_over = carriers.at(name).dollars_per_month >= carriers.at(name).commit;
      step = is_over == (step > 0) ? std::clamp(1.2 * step, -kFirstStep, kFirstStep) : -step / 2;
      share = std::clamp(share * std::exp(step), kLeastShare, 1.0);
    }
  }
  return {at_shares(network, best), bound};
}

}  // namespace relaymesh::planner
