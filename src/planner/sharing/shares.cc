#include "planner/sharing/shares.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "planner/parallel.h"
#include "planner/stripes.h"
#include "planner/usage.h"

namespace relaymesh::planner {
namespace {

using network::Session;

/// Prices, as multiples of the mean cost of a GB on an idle network.
constexpr double kHeadroomPrice = 0.02;
constexpr std::array kOverrunPenalties{0.25, 2.0, 30.0};
constexpr double kLevelReward = 1e4;
/// Above any detour, and far below the reward for a higher level.
constexpr double kDrainingToll = 30;

/// The search for options stops when they could save no more than this share of the objective.
constexpr double kGap = 5e-4;
constexpr int kMaxPricingRounds = 200;
/// After this many bottlenecks, the sessions that are left all keep the level reached.
constexpr int kMaxLevels = 200;

double congestion(const Load& load, const Prices& prices) {
  double per_gb = 0;
  for (const auto& [place, share] : load) {
    if (const auto price = prices.find(place); price != prices.end()) per_gb += share * price->second;
  }
  return per_gb;
}

/// Column generation: the LP prices the full places, and each session answers with its cheapest stripes at those
/// prices, until none has a better answer.
class Market {
 public:
  Market(const network::Network& network, const Conditions& closed, std::span<const Demand> demands, size_t threads,
         std::stop_token stop)
      : network_(network),
        closed_(closed),
        demands_(demands),
        threads_(threads),
        stop_(std::move(stop)),
        capacity_(idle_room(network)) {
    mean_per_gb_ = mean_cost_per_gb(network, demands);
    for (const NodeId relay : closed.draining_relays) tolls_[relay] = kDrainingToll * mean_per_gb_;
    std::vector<double> declared_mbps;
    for (size_t session = 0; session < demands.size(); ++session) {
      cheapest_.push_back(option_of(session, demands[session].cheapest));
      declared_mbps.push_back(demands[session].session.mbps);
      total_mbps_ += declared_mbps.back();
    }
    for (const double mbps : declared_mbps) shares_.of_sessions.push_back({.mbps = mbps});
    lp_ = std::make_unique<MixLp>(capacity_, std::move(declared_mbps), kHeadroomPrice * mean_per_gb_, stop_);
    std::vector<Option> options = cheapest_;
    for (size_t at = 0; at < demands.size(); ++at) {
      const Demand& demand = demands[at];
      if (demand.alone != demand.cheapest) options.push_back(option_of(at, demand.alone));
    }
    lp_->add(std::move(options));
  }

  std::optional<Shares> clear() && {
    for (const double penalty : kOverrunPenalties) {
      lp_->set_overrun_penalty(penalty * mean_per_gb_);
      const bool settled = settle();
      if (!lp_->overrun()) break;
      if (!settled) return std::nullopt;
    }
    if (lp_->overrun() && !slow_fairly()) return std::nullopt;
    collect_mixes();
    shares_.prices = lp_->prices();
    return std::move(shares_);
  }

  std::optional<std::pair<double, std::optional<Place>>> first_level() && {
    free_level();
    if (!settle()) return std::nullopt;
    const Prices prices = lp_->prices();
    const auto worth = [&](const auto& price) { return price.second * capacity_[price.first]; };
    const auto dearest = std::ranges::max_element(prices, {}, worth);
    return std::pair(lp_->level(), dearest != prices.end() ? std::optional(dearest->first) : std::nullopt);
  }

 private:
  [[nodiscard]] Option option_of(size_t session, Plan plan) const {
    Load load = load_of(network_, at_rate(demands_[session].session, 1), plan);
    const double cost = demands_[session].weight * (cost_per_gb(network_, plan) + congestion(load, tolls_));
    return {session, std::move(plan), std::move(load), cost};
  }

  /// Until now the answers spared the draining relays at any price. To be slowed is worse than to pay their toll.
  void free_level() {
    closed_.draining_relays.clear();
    lp_->free_level(kLevelReward * mean_per_gb_ * total_mbps_);
  }

  [[nodiscard]] PricedGraph graph_with_tolls(Prices prices, double weight) const {
    for (auto& [place, price] : prices) price /= weight;
    for (const auto& [relay, toll] : tolls_) {
      if (closed_.draining_relays.empty()) prices[relay] += toll;
    }
    return graph_at(network_, closed_, prices);
  }

  /// Nothing if the cheapest option on an idle network is still the cheapest.
  [[nodiscard]] std::optional<Option> answer(size_t session, const PricedGraph& graph, const Prices& prices) const {
    if (congestion(cheapest_[session].load_per_mbps, prices) == 0) return std::nullopt;
    auto plan = plan_stripes(graph, at_rate(demands_[session].session, 0));
    if (!plan) return std::nullopt;
    return option_of(session, std::move(*plan));
  }

  /// False if the solver gave up.
  bool settle() {
    for (int round = 0; lp_->solve(); ++round) {
      if (stop_.stop_requested()) return false;
      if (round == kMaxPricingRounds) return true;
      const Prices prices = lp_->prices();
      std::map<double, PricedGraph> graphs;
      for (const Demand& demand : demands_) {
        if (!graphs.contains(demand.weight)) graphs.emplace(demand.weight, graph_with_tolls(prices, demand.weight));
      }
      std::vector<std::optional<Option>> answers(demands_.size());
      parallel_for(answers.size(), threads_, [&](size_t session) {
        if (!stop_.stop_requested()) answers[session] = answer(session, graphs.at(demands_[session].weight), prices);
      });
      std::vector<Option> better;
      double most_saved = 0;
      for (std::optional<Option>& option : answers) {
        if (!option) continue;
        const double priced = option->cost_per_gb + congestion(option->load_per_mbps, prices);
        const double saved = lp_->marginal_cost(option->session) - priced;
        if (saved <= 1e-6 * priced) continue;
        most_saved += saved * shares_.of_sessions[option->session].mbps;
        better.push_back(std::move(*option));
      }
      if (most_saved <= kGap * std::abs(lp_->objective())) return true;
      lp_->add(std::move(better));
    }
    return false;
  }

  /// Progressive filling: raise every session's share together, and freeze those that meet a full place.
  /// False if the solver gave up before every share was known.
  bool slow_fairly() {
    free_level();
    std::vector<size_t> rising(demands_.size());
    std::iota(rising.begin(), rising.end(), 0);
    for (int levels = 1; !rising.empty(); ++levels) {
      if (!settle()) return false;
      const bool last = levels == kMaxLevels || lp_->level() >= 1 - 1e-9;
      double steepest = 0;
      for (const size_t session : rising) steepest = std::max(steepest, lp_->marginal_cost(session));
      const std::vector<std::optional<Place>> dearest = dearest_places();
      std::erase_if(rising, [&](size_t session) {
        if (!last && lp_->marginal_cost(session) < 0.01 * steepest) return false;
        Share& share = shares_.of_sessions[session];
        if (lp_->level() < 1 - 1e-9 && share.mbps > 0) {
          share.mbps *= std::max(0.0, lp_->level());
          share.slowed_by = dearest[session];
        }
        lp_->freeze(session, share.mbps);
        return true;
      });
    }
    lp_->free_level(0);
    settle();
    return true;
  }

  /// For each session, the place with the highest congestion price among those that it uses.
  [[nodiscard]] std::vector<std::optional<Place>> dearest_places() const {
    const Prices prices = lp_->prices();
    std::vector<std::optional<Place>> places(demands_.size());
    for (size_t at = 0; at < lp_->options().size(); ++at) {
      const Option& option = lp_->options()[at];
      if (lp_->mbps_on(at) == 0) continue;
      std::optional<Place>& dearest = places[option.session];
      for (const auto& [place, share] : option.load_per_mbps) {
        if (prices.contains(place) && (!dearest || prices.at(place) > prices.at(*dearest))) dearest = place;
      }
    }
    return places;
  }

  void collect_mixes() {
    std::vector<double> on_main_plan(demands_.size(), -1);
    for (size_t at = 0; at < lp_->options().size(); ++at) {
      const Option& option = lp_->options()[at];
      const double mbps = lp_->mbps_on(at);
      Share& share = shares_.of_sessions[option.session];
      if (mbps > on_main_plan[option.session]) {
        on_main_plan[option.session] = mbps;
        share.main_plan = option.plan;
        share.main_plan_carries_all = mbps >= share.mbps * (1 - 1e-9);
      }
      if (mbps == 0 || share.mbps == 0) continue;
      for (const auto& [place, per_mbps] : option.load_per_mbps) share.load[place] += per_mbps * mbps;
      const double with_tolls = option.cost_per_gb / demands_[option.session].weight;
      share.cost_per_gb += (with_tolls - congestion(option.load_per_mbps, tolls_)) * mbps / share.mbps;
    }
  }

  const network::Network& network_;
  Conditions closed_;
  /// In the cost of each option that crosses a draining relay.
  Prices tolls_;
  std::span<const Demand> demands_;
  size_t threads_;
  std::stop_token stop_;
  Room capacity_;
  std::vector<Option> cheapest_;
  double total_mbps_ = 0;
  double mean_per_gb_ = 0;
  std::unique_ptr<MixLp> lp_;
  Shares shares_;
};

}  // namespace

PricedGraph graph_at(const network::Network& network, Conditions conditions, const Prices& prices) {
  for (const auto& [place, price] : prices) {
    if (const auto* link = std::get_if<LinkId>(&place)) conditions.link_surcharges[*link] = price;
    if (const auto* node = std::get_if<NodeId>(&place)) conditions.relay_surcharges[*node] = price;
  }
  return PricedGraph(network, conditions);
}

void weigh_by_volume(std::span<Demand> demands) {
  constexpr double kMostWeight = 16;
  double gb = 0;
  double mbps = 0;
  for (const Demand& demand : demands) {
    if (demand.session.mbps > 0) gb += gb_per_month(demand.session);
    mbps += demand.session.mbps;
  }
  for (Demand& demand : demands) {
    if (gb == 0 || demand.session.mbps == 0) continue;
    const double exact = gb_per_month(demand.session) / demand.session.mbps / (gb / mbps);
    demand.weight = std::exp2(std::round(2 * std::log2(std::clamp(exact, 1 / kMostWeight, kMostWeight))) / 2);
  }
}

double mean_cost_per_gb(const network::Network& network, std::span<const Demand> demands) {
  double dollars = 0;
  double mbps = 0;
  for (const Demand& demand : demands) {
    dollars += demand.session.mbps * cost_per_gb(network, demand.cheapest);
    mbps += demand.session.mbps;
  }
  return dollars > 0 ? dollars / mbps : 1e-3;
}

std::optional<Shares> share_capacity(const network::Network& network, const Conditions& closed,
                                     std::span<const Demand> demands, size_t threads, std::stop_token stop) {
  if (demands.empty()) return Shares();
  return Market(network, closed, demands, threads, std::move(stop)).clear();
}

std::optional<std::pair<double, std::optional<Place>>> first_level(const network::Network& network,
                                                                   const Conditions& closed,
                                                                   std::span<const Demand> demands, size_t threads,
                                                                   std::stop_token stop) {
  return Market(network, closed, demands, threads, std::move(stop)).first_level();
}

double stripes_bound(const network::Network& network, const Conditions& closed, std::span<const Session> sessions,
                     const Prices& prices, size_t threads) {
  const PricedGraph graph = graph_at(network, closed, prices);
  std::vector<double> least(sessions.size());
  parallel_for(sessions.size(), threads,
               [&](size_t at) { least[at] = sessions[at].mbps * least_stripes_per_gb(graph, sessions[at]); });
  double bound = std::accumulate(least.begin(), least.end(), 0.0);
  for (const auto& [place, price] : prices) bound -= price * graph.capacity()[place];
  return bound;
}

}  // namespace relaymesh::planner
