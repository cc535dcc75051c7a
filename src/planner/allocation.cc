#include "planner/allocation.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "planner/billing.h"
#include "planner/certifier.h"
#include "planner/refine.h"
#include "planner/sharing/filling.h"
#include "planner/sharing/turns.h"

namespace relaymesh::planner {
namespace {

using network::Session;

constexpr int kMaxRecodingPasses = 3;
/// Gateways are told of the places where more than this is reserved.
constexpr double kBusyShare = 0.5;
/// Typical of the generations that are too small to recode.
constexpr double kStripeFrameBytes = 50'000;

Advice advice_of(const network::Network& network, const Session& session, Plan stripes) {
  Advice advice{session.from, session.to, session.mbps, cost_per_gb(network, stripes), link_bytes(stripes)};
  advice.plans.push_back(std::move(stripes));
  return advice;
}

class Allocator {
 public:
  Allocator(const network::Network& network, const AllocationOptions& options)
      : network_(network),
        options_(options),
        closed_{options.conditions.closed_relays, options.conditions.closed_links},
        graph_(network, closed_),
        reservations_(network, network.sessions().size()) {}

  Allocation run() && {
    std::vector<Demand> demands = plan_each_alone();
    const Prices prices = options_.alone ? Prices() : share(std::move(demands));
    parallel_for(ranked_.size(), options_.threads, [&](size_t rank) {
      RM_CHECK(certify(network_, as_reserved(rank), advice(rank).plans.front()).has_value());
    });
    add_totals(prices);
    tell_what_is_unreserved();
    if (options_.on_stripes) options_.on_stripes(allocation_);
    if (options_.recoding) {
      recode();
      shorten_stripes();
      tell_what_is_unreserved();
    }
    return std::move(allocation_);
  }

 private:
  [[nodiscard]] Verdict& verdict(size_t rank) { return allocation_.verdicts[ranked_[rank]]; }
  [[nodiscard]] Advice& advice(size_t rank) { return *verdict(rank).advice; }
  [[nodiscard]] Session as_reserved(size_t rank) {
    return at_rate(network_.sessions()[ranked_[rank]], advice(rank).reserved_mbps);
  }

  /// Decides which sessions are feasible, ranks them, and gives their demands by rank.
  std::vector<Demand> plan_each_alone() {
    const std::vector<Session>& sessions = network_.sessions();
    allocation_.verdicts.resize(sessions.size());
    std::vector<Demand> demands(sessions.size());
    parallel_for(sessions.size(), options_.threads, [&](size_t at) {
      const Session& session = sessions[at];
      const auto cheapest = plan_stripes(graph_, at_rate(session, 0));
      const bool unhindered = cheapest && fits(load_of(network_, session, *cheapest), graph_.capacity());
      const auto plan = unhindered ? cheapest : plan_stripes(graph_, session);
      allocation_.verdicts[at].advice = plan.map([&](const Plan& fit) { return advice_of(network_, session, fit); });
      if (plan) demands[at] = {session, cheapest.value_or(*plan)};
    });
    for (size_t at = 0; at < sessions.size(); ++at) {
      if (allocation_.verdicts[at].advice) ranked_.push_back(at);
    }
    std::ranges::stable_sort(ranked_, std::greater(), [&](size_t at) {
      return std::pair(sessions[at].mbps * allocation_.verdicts[at].advice->optimum_per_gb, sessions[at].mbps);
    });
    std::vector<Demand> by_rank(ranked_.size());
    std::ranges::transform(ranked_, by_rank.begin(), [&](size_t at) { return std::move(demands[at]); });
    return by_rank;
  }

  /// Returns the congestion prices at the rates reserved.
  Prices share(std::vector<Demand> demands) {
    const auto solve = [&] { return share_capacity(network_, closed_, demands, options_.threads, options_.stop); };
    const std::optional<Shares> shares = solve();
    std::vector<WholeShare> whole =
        shares ? whole_shares(graph_, demands, shares->of_sessions, reservations_, options_.threads)
               : fill_in_steps(network_, closed_, demands, reservations_, options_.threads);
    bool slowed = false;
    for (size_t rank = 0; rank < whole.size(); ++rank) {
      slowed |= whole[rank].slowed_by.has_value();
      demands[rank].session.mbps = whole[rank].mbps;
      verdict(rank) = {advice_of(network_, demands[rank].session, std::move(whole[rank].plan)), whole[rank].slowed_by};
      const double in_fractions = shares ? shares->of_sessions[rank].cost_per_gb : 0;
      if (in_fractions > 0) advice(rank).optimum_per_gb = std::min(advice(rank).optimum_per_gb, in_fractions);
    }
    if (!shares) return {};
    // At rates that fill a cut exactly, its price is arbitrary, and would make a poor bound for rates just below.
    return slowed ? solve().value_or(Shares()).prices : shares->prices;
  }

  void add_totals(const Prices& prices) {
    std::vector<Session> sessions;
    double mbps = 0;
    double dollars = 0;
    for (size_t rank = 0; rank < ranked_.size(); ++rank) {
      sessions.push_back(as_reserved(rank));
      mbps += sessions.back().mbps;
      dollars += sessions.back().mbps * cost_per_gb(network_, advice(rank).plans.front());
    }
    if (mbps == 0) return;
    double bound = stripes_bound(network_, closed_, sessions, {}, options_.threads);
    if (!prices.empty()) {
      bound = std::max(bound, stripes_bound(network_, closed_, sessions, prices, options_.threads));
    }
    allocation_.stripes_per_gb = dollars / mbps;
    allocation_.stripes_bound_per_gb = bound / mbps;
  }

  void recode() {
    std::vector<size_t> ranks(ranked_.size());
    std::iota(ranks.begin(), ranks.end(), 0);
    const auto propose = [&](size_t rank) {
      if (options_.stop.stop_requested()) return advice(rank);
      return refine_within(network_, as_reserved(rank), advice(rank).plans.front(), closed_, room_for(rank));
    };
    const auto take = [&](size_t rank, Advice refined, bool final) {
      if (!options_.alone && !reserve(rank, refined.plans, final)) return false;
      Advice& taken = advice(rank);
      taken.plans = std::move(refined.plans);
      if (refined.optimum_per_gb < taken.optimum_per_gb) {
        taken.optimum_per_gb = refined.optimum_per_gb;
        taken.optimum_link_bytes = refined.optimum_link_bytes;
      }
      return true;
    };
    take_turns(std::move(ranks), options_.threads, propose, take, kMaxRecodingPasses);
  }

  /// Beside a recoded plan, stripes carry many frames and few bytes. This comes last, so that it takes no room from
  /// plans that save money.
  void shorten_stripes() {
    std::vector<size_t> ranks;
    for (size_t rank = 0; rank < ranked_.size(); ++rank) {
      if (advice(rank).plans.size() > 1) ranks.push_back(rank);
    }
    const auto propose = [&](size_t rank) -> std::optional<Plan> {
      const Plan& stripes = advice(rank).plans.back();
      auto shorter = short_stripes(graph_, as_reserved(rank), room_for(rank),
                                   {stripes.source_symbols, kStripeFrameBytes, mean_link_price(network_, stripes)});
      const auto weight = [&](const Plan& plan) {
        return cost_per_gb(network_, plan) * kStripeFrameBytes * stripes.source_symbols +
               mean_link_price(network_, stripes) * kFrameWorthBytes * static_cast<double>(plan.links.size());
      };
      if (!shorter || shorter->links.size() >= stripes.links.size() || weight(*shorter) > weight(stripes)) return {};
      RM_CHECK(certify(network_, as_reserved(rank), *shorter).has_value());
      return shorter;
    };
    const auto take = [&](size_t rank, std::optional<Plan> shorter, bool) {
      if (!shorter) return true;
      if (!options_.alone && !reservations_.has_room(rank, load_of(network_, as_reserved(rank), *shorter), kHeadroom))
        return true;
      advice(rank).plans.back() = std::move(*shorter);
      return options_.alone || reserve(rank, advice(rank).plans, true);
    };
    take_turns(std::move(ranks), options_.threads, propose, take);
  }

  void tell_what_is_unreserved() {
    const std::map<Place, double> busy = reservations_.places_over(kBusyShare);
    std::vector<std::pair<Place, double>> fullest(busy.begin(), busy.end());
    std::ranges::stable_sort(fullest, std::greater(), &std::pair<Place, double>::second);
    fullest.resize(std::min(fullest.size(), kMaxBusyPlaces));
    auto unreserved = std::make_shared<Load>();
    for (const auto& [place, held] : fullest) (*unreserved)[place] = std::max(0.0, 1 - held) * graph_.capacity()[place];
    for (size_t rank = 0; rank < ranked_.size(); ++rank) advice(rank).unreserved = busy.empty() ? nullptr : unreserved;
  }

  [[nodiscard]] Room room_for(size_t rank) const {
    return options_.alone ? graph_.capacity() : reservations_.room_for(rank, kHeadroom);
  }

  /// A session may use any of its plans at any time, so it holds the most that any of them takes at each place.
  /// Plans that no longer fit are dropped, and then the rest are held only if this is `final`.
  bool reserve(size_t rank, std::vector<Plan>& plans, bool final) {
    Load held;
    const size_t dropped = std::erase_if(plans, [&](const Plan& plan) {
      const Load load = load_of(network_, as_reserved(rank), plan);
      if (plan.kind == PlanKind::kRecoded && !reservations_.has_room(rank, load, kHeadroom)) return true;
      cover(held, load);
      return false;
    });
    if (dropped > 0 && !final) return false;
    reservations_.hold(rank, std::move(held));
    return true;
  }

  const network::Network& network_;
  const AllocationOptions& options_;
  Conditions closed_;
  PricedGraph graph_;
  Reservations reservations_;
  Allocation allocation_;
  std::vector<size_t> ranked_;  ///< The feasible sessions, dearest first. A session's place here is its rank.
};

}  // namespace

Allocation allocate(const network::Network& network, const AllocationOptions& options) {
  return Allocator(network, options).run();
}

}  // namespace relaymesh::planner
