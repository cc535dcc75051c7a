#include "planner/growth.h"

#include <cmath>
#include <numeric>

#include "planner/parallel.h"
#include "planner/sharing/whole_shares.h"

namespace relaymesh::planner {
namespace {

using network::Session;

/// Searches by halves for the highest scale at which whole plans fit, from the sharing LP's bound down.
class GrowthSearch {
 public:
  GrowthSearch(const network::Network& network, std::span<const Session> sessions, const AllocationOptions& options)
      : options_(options), graph_(network, options.conditions), order_(sessions.size()), demands_(sessions.size()) {
    // No session outgrows its sender.
    for (const Session& session : sessions) {
      double uplinks = 0;
      for (const LinkId link : network.links_from(session.from)) uplinks += network.link(link).capacity_mbps;
      if (session.mbps > 0)
        most_ = std::min(most_, 1.01 * std::min(uplinks, network.node(session.from).capacity_mbps) / session.mbps);
    }
    if (std::isinf(most_)) return;
    // The last bits of a product would depend on the scale.
    const auto top_rate = [&](size_t at) -> double { return static_cast<float>(sessions[at].mbps * most_); };
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::sort(order_, {},
                      [&](size_t at) { return std::tuple(-top_rate(at), sessions[at].from, sessions[at].to); });
    parallel_for(order_.size(), options.threads, [&](size_t rank) {
      const Session& session = sessions[order_[rank]];
      demands_[rank] = {at_rate(session, top_rate(order_[rank])),
                        plan_stripes(graph_, at_rate(session, 0)).value_or(Plan())};
    });
  }

  /// Gives up once the answer is known to be under `least_scale`.
  std::optional<FirstSlowing> run(double least_scale) {
    const auto has_no_plan = [](const Demand& demand) { return demand.cheapest.links.empty(); };
    if (std::isinf(most_) || std::ranges::any_of(demands_, has_no_plan)) return std::nullopt;
    auto bound = first_level(graph_.network(), options_.conditions, demands_, options_.threads, options_.stop);
    if (!bound) return std::nullopt;
    auto& [too_high, place] = *bound;
    for (int trial = 0; trial < kMostTrials && fits_ < kNearEnough * too_high; ++trial) {
      if (too_high * most_ < least_scale || options_.stop.stop_requested()) return std::nullopt;
      const double level = trial == 0 ? kNearEnough * too_high : (fits_ + too_high) / 2;
      if (!try_level(level, place)) too_high = level;
    }
    return FirstSlowing{std::min(too_high, fits_ / kNearEnough) * most_, place};
  }

  /// In the order of the sessions, at the highest scale that fitted.
  std::vector<Plan> plans_for(double scale) && {
    return fits_ * most_ >= scale * kBeyondRounding ? std::move(plans_) : std::vector<Plan>();
  }

 private:
  static constexpr double kNearEnough = 0.96;
  static constexpr double kBeyondRounding = 1 + 1e-6;
  static constexpr int kMostTrials = 12;

  /// The LP lets a session mix plans, but it runs only one.
  bool try_level(double level, std::optional<Place>& full) {
    const network::Network& network = graph_.network();
    std::vector<Demand> demands = demands_;
    parallel_for(demands.size(), options_.threads, [&](size_t rank) {
      Demand& demand = demands[rank];
      demand.session.mbps *= level;
      if (!fits(load_of(network, demand.session, demand.cheapest), graph_.capacity()))
        demand.alone = plan_stripes(graph_, demand.session).value_or(demand.cheapest);
    });
    const auto shares = share_capacity(network, options_.conditions, demands, options_.threads, options_.stop);
    if (!shares) return false;
    Reservations reservations(network, demands.size());
    std::vector<PacedPlan> whole =
        whole_shares(graph_, demands, shares->of_sessions, reservations, options_.threads, options_.stop);
    const auto slowed = std::ranges::find_if(whole, [](const PacedPlan& paced) { return paced.slowed_by.has_value(); });
    if (slowed != whole.end()) full = slowed->slowed_by;
    if (slowed != whole.end() || options_.stop.stop_requested()) return false;
    fits_ = level;
    plans_.resize(whole.size());
    for (size_t rank = 0; rank < whole.size(); ++rank) plans_[order_[rank]] = std::move(whole[rank].plan);
    return true;
  }

  const AllocationOptions& options_;
  PricedGraph graph_;
  /// A scale at which the sessions cannot fit. A level is a share of it.
  double most_ = std::numeric_limits<double>::infinity();
  /// These two are by rank, the fastest first. The demands are at `most_`.
  std::vector<size_t> order_;
  std::vector<Demand> demands_;
  double fits_ = 0;
  std::vector<Plan> plans_;
};

}  // namespace

std::optional<FirstSlowing> first_slowing(const network::Network& network, const AllocationOptions& options) {
  const PricedGraph graph(network, options.conditions);
  std::vector<std::optional<Session>> if_feasible(network.sessions().size());
  parallel_for(if_feasible.size(), options.threads, [&](size_t at) {
    if (plan_stripes(graph, network.sessions()[at])) if_feasible[at] = network.sessions()[at];
  });
  std::vector<Session> feasible;
  for (std::optional<Session>& session : if_feasible) {
    if (session) feasible.push_back(std::move(*session));
  }
  return GrowthSearch(network, feasible, options).run(0);
}

std::vector<Plan> stripes_with_room_to_grow(const network::Network& network, std::span<const Session> sessions,
                                            const AllocationOptions& options) {
  GrowthSearch search(network, sessions, options);
  search.run(1);
  return std::move(search).plans_for(1);
}

}  // namespace relaymesh::planner
