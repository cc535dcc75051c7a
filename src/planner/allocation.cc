#include "planner/allocation.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "planner/billing.h"
#include "planner/certifier.h"
#include "planner/commits.h"
#include "planner/growth.h"
#include "planner/refine.h"
#include "planner/sharing/filling.h"
#include "planner/sharing/turns.h"

namespace relaymesh::planner {
namespace {

using network::Session;

constexpr int kMaxRecodingPasses = 3;
/// With more sessions than this, the cheapest of them, which together have these parts of the bill, get a short search
/// or none. journal/planning-speed.md has what that costs.
constexpr size_t kMostSearchedInFull = 2000;
constexpr double kBillSearchedShortly = 0.14;
constexpr double kBillNotSearched = 0.018;
/// Typical of the generations that are too small to recode.
constexpr double kStripeFrameBytes = 50'000;

Verdict verdict_of(const network::Network& network, const Session& session, PacedPlan stripes) {
  Advice advice{session.from, session.to, stripes.mbps, cost_per_gb(network, stripes.plan), link_bytes(stripes.plan)};
  advice.plans.push_back(std::move(stripes.plan));
  return {std::move(advice), stripes.slowed_by};
}

/// The LP's search for options is exact only with a full surplus and z in relays, so any other slowing is in doubt too.
bool is_slowed_by_rounding(std::span<const Demand> demands, const Shares& shares, std::span<const PacedPlan> whole) {
  constexpr double kSurelyTooFast = 0.5;
  for (size_t rank = 0; rank < demands.size(); ++rank) {
    if (shares.of_sessions[rank].mbps < kSurelyTooFast * demands[rank].session.mbps) return false;
  }
  return std::ranges::any_of(whole, [](const PacedPlan& paced) { return paced.slowed_by.has_value(); });
}

/// A way to carry a session in fractions of a symbol.
struct Ideal {
  double per_gb = 0;
  double link_bytes = 0;
  Load load;
};

class Allocator {
 public:
  /// `network` has the prices to search at, and `billed` the ones to state.
  Allocator(const network::Network& network, const network::Network& billed, const AllocationOptions& options)
      : network_(network),
        billed_(billed),
        options_(options),
        closed_{options.conditions.closed_relays,
                options.conditions.closed_links,
                {},
                {},
                options.conditions.draining_relays},
        graph_(network, closed_),
        reservations_(network, network.sessions().size()) {}

  Allocation run() && {
    std::vector<Demand> demands = plan_each_alone();
    if (stopped()) return {};
    ideals_.resize(ranked_.size());
    const Prices prices = options_.alone ? Prices() : share(std::move(demands));
    if (stopped()) return {};
    parallel_for(ranked_.size(), options_.threads, [&](size_t rank) {
      RM_CHECK(certify(network_, as_reserved(rank), advice(rank).plans.front()).has_value());
    });
    add_totals(&network_ == &billed_ ? prices : Prices());
    settle_optimum();
    tell_what_is_unreserved();
    if (stopped()) return {};
    if (options_.on_stripes) options_.on_stripes(allocation_);
    if (options_.recoding) {
      recode();
      if (stopped()) return {};
      settle_optimum();
      shorten_stripes();
      tell_what_is_unreserved();
    }
    return std::move(allocation_);
  }

 private:
  [[nodiscard]] bool stopped() const { return options_.stop.stop_requested(); }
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
      if (stopped()) return;
      const Session& session = sessions[at];
      const auto cheapest = plan_stripes(graph_, at_rate(session, 0));
      const bool unhindered = cheapest && fits(load_of(network_, session, *cheapest), graph_.capacity());
      const auto plan = unhindered ? cheapest : plan_stripes(graph_, session);
      if (!plan) {
        allocation_.verdicts[at].advice = tl::unexpected(plan.error());
        return;
      }
      demands[at] = {session, cheapest.value_or(*plan), *plan};
      allocation_.verdicts[at] =
          verdict_of(network_, session, fastest_within(network_, graph_.capacity(), session, *plan));
    });
    if (stopped()) return {};
    for (size_t at = 0; at < sessions.size(); ++at) {
      if (allocation_.verdicts[at].advice) ranked_.push_back(at);
    }
    weigh_by_volume(demands);
    std::ranges::sort(ranked_, {}, [&](size_t at) {
      const Session& session = sessions[at];
      return std::tuple(-session.mbps * demands[at].weight * allocation_.verdicts[at].advice->optimum_per_gb,
                        -session.mbps, session.from, session.to);
    });
    std::vector<Demand> by_rank(ranked_.size());
    std::ranges::transform(ranked_, by_rank.begin(), [&](size_t at) { return std::move(demands[at]); });
    return by_rank;
  }

  /// Returns the congestion prices at the rates reserved.
  Prices share(std::vector<Demand> demands) {
    const auto solve = [&] { return share_capacity(network_, closed_, demands, options_.threads, options_.stop); };
    const std::optional<Shares> shares = solve();
    if (stopped()) return {};
    std::vector<PacedPlan> whole =
        shares ? whole_shares(graph_, demands, shares->of_sessions, reservations_, options_.threads, options_.stop)
               : fill_in_steps(network_, closed_, demands, reservations_, options_.threads, options_.stop);
    if (stopped()) return {};
    if (shares && is_slowed_by_rounding(demands, *shares, whole)) fit_all_if_they_can(demands, whole);
    bool slowed = false;
    for (size_t rank = 0; rank < whole.size(); ++rank) {
      slowed |= whole[rank].slowed_by.has_value();
      demands[rank].session.mbps = whole[rank].mbps;
      verdict(rank) = verdict_of(network_, demands[rank].session, std::move(whole[rank]));
      if (!shares || shares->of_sessions[rank].cost_per_gb == 0) continue;
      const Share& mix = shares->of_sessions[rank];
      ideals_[rank].push_back({mix.cost_per_gb, advice(rank).optimum_link_bytes, mix.load});
    }
    if (!shares) return {};
    // At rates that fill a cut exactly, its price is arbitrary, and would make a poor bound for rates just below.
    return slowed ? solve().value_or(Shares()).prices : shares->prices;
  }

  /// Rounding can fail at one scale and succeed at a higher one, whose plans then serve.
  void fit_all_if_they_can(std::span<const Demand> demands, std::vector<PacedPlan>& whole) {
    std::vector<Session> sessions;
    for (const Demand& demand : demands) sessions.push_back(demand.session);
    std::vector<Plan> plans = stripes_with_room_to_grow(billed_, sessions, options_);
    for (size_t rank = 0; rank < plans.size(); ++rank)
      reservations_.hold(rank, load_of(network_, sessions[rank], plans[rank]));
    for (size_t rank = 0; rank < plans.size(); ++rank) {
      const auto burden = [&](const Plan& plan) {
        return std::pair(crosses(plan, closed_.draining_relays), cost_per_gb(network_, plan));
      };
      const auto other = plan_stripes(graph_, sessions[rank], reservations_.room_for(rank, 0));
      whole[rank] = {other && burden(*other) < burden(plans[rank]) ? *other : plans[rank], sessions[rank].mbps};
      reservations_.hold(rank, load_of(network_, sessions[rank], whole[rank].plan));
    }
  }

  void add_totals(const Prices& prices) {
    std::vector<Session> sessions;
    double mbps = 0;
    double dollars = 0;
    for (size_t rank = 0; rank < ranked_.size(); ++rank) {
      sessions.push_back(as_reserved(rank));
      mbps += sessions.back().mbps;
      dollars += sessions.back().mbps * cost_per_gb(billed_, advice(rank).plans.front());
    }
    if (mbps == 0) return;
    const Conditions plain = as_planned(closed_, allocation_);
    double bound = stripes_bound(billed_, plain, sessions, {}, options_.threads);
    if (!prices.empty()) {
      bound = std::max(bound, stripes_bound(network_, plain, sessions, prices, options_.threads));
    }
    allocation_.stripes_per_gb = dollars / mbps;
    allocation_.stripes_bound_per_gb = bound / mbps;
  }

  /// The first rank of the cheapest sessions that together have less than this part of the stripes' bill.
  [[nodiscard]] size_t start_of_tail(double part) {
    if (ranked_.size() <= kMostSearchedInFull) return ranked_.size();
    std::vector<double> before{0};
    for (size_t rank = 0; rank < ranked_.size(); ++rank) {
      before.push_back(before.back() + advice(rank).reserved_mbps * advice(rank).optimum_per_gb);
    }
    return std::upper_bound(before.begin(), before.end() - 1, (1 - part) * before.back()) - before.begin();
  }

  void recode() {
    const size_t first_short = start_of_tail(kBillSearchedShortly);
    std::vector<size_t> ranks(start_of_tail(kBillNotSearched));
    std::iota(ranks.begin(), ranks.end(), 0);
    std::erase_if(ranks, [&](size_t rank) { return network_.sessions()[ranked_[rank]].max_ms.has_value(); });
    const auto ends = [&](size_t rank) { return std::pair(advice(rank).from, advice(rank).to); };
    Trails trails;
    for (size_t rank = 0; rank < ranked_.size() && options_.trails != nullptr; ++rank)
      options_.trails->by_session.try_emplace(ends(rank));
    const auto propose = [&](size_t rank) {
      if (stopped()) return Refinement{advice(rank)};
      return refine_within(network_, as_reserved(rank), advice(rank).plans.front(), closed_, room_for(rank),
                           options_.stop,
                           options_.trails != nullptr ? &options_.trails->by_session.at(ends(rank)) : nullptr,
                           rank < first_short ? Search::kFull : Search::kShort);
    };
    const auto take = [&](size_t rank, Refinement refined, bool final) {
      if (!refined.trail.empty()) {
        trails.by_session[ends(rank)].push_back(std::move(refined.trail));
        ++(refined.was_retraced ? trails.retraced : trails.searched);
      }
      if (!options_.alone && !reserve(rank, refined.plans, final)) return false;
      advice(rank).plans = std::move(refined.plans);
      if (refined.optimum_load.empty()) return true;
      ideals_[rank].push_back({refined.optimum_per_gb, refined.optimum_link_bytes, std::move(refined.optimum_load)});
      return true;
    };
    take_turns(std::move(ranks), options_.threads, propose, take, kMaxRecodingPasses);
    if (options_.trails != nullptr && !stopped()) *options_.trails = std::move(trails);
  }

  [[nodiscard]] double billed_per_gb(const Ideal& ideal, double mbps) const {
    if (&network_ == &billed_) return ideal.per_gb;
    double dollars = 0;
    for (const auto& [place, load] : ideal.load) {
      if (const auto* link = std::get_if<LinkId>(&place)) dollars += load * billed_.link(*link).price_per_gb;
    }
    return mbps > 0 ? dollars / mbps : std::numeric_limits<double>::infinity();
  }

  /// The optimum is one allocation that fits. It starts from the plans, and each session then takes its cheapest ideal
  /// for which the others leave room.
  void settle_optimum() {
    Reservations held(network_, ranked_.size());
    for (size_t rank = 0; rank < ranked_.size(); ++rank) {
      Advice& own = advice(rank);
      const Plan& cheapest =
          *std::ranges::min_element(own.plans, {}, [&](const Plan& plan) { return cost_per_gb(billed_, plan); });
      own.optimum_per_gb = cost_per_gb(billed_, cheapest);
      own.optimum_link_bytes = link_bytes(cheapest);
      held.hold(rank, load_of(network_, as_reserved(rank), cheapest));
    }
    for (size_t rank = 0; rank < ranked_.size(); ++rank) {
      for (const Ideal& ideal : ideals_[rank]) {
        const double per_gb = billed_per_gb(ideal, advice(rank).reserved_mbps);
        if (per_gb >= advice(rank).optimum_per_gb) continue;
        if (!options_.alone && !held.has_room(rank, ideal.load, 0)) continue;
        advice(rank).optimum_per_gb = per_gb;
        advice(rank).optimum_link_bytes = ideal.link_bytes;
        held.hold(rank, ideal.load);
      }
    }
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
    std::map<Place, double> busy = reservations_.places_over(kFitTolerance - 1);
    std::erase_if(busy, [](auto& at) { return std::holds_alternative<LinkId>(at.first) && at.second <= kListedShare; });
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
  const network::Network& billed_;
  const AllocationOptions& options_;
  Conditions closed_;
  PricedGraph graph_;
  Reservations reservations_;
  Allocation allocation_;
  std::vector<size_t> ranked_;  ///< The feasible sessions, dearest first. A session's place here is its rank.
  std::vector<std::vector<Ideal>> ideals_;  ///< By rank.
};

}  // namespace

std::vector<NodeId> draining_in_use(const Conditions& conditions, const Verdict& verdict) {
  std::set<NodeId> relays;
  for (size_t at = 0; verdict.advice && at < verdict.advice->plans.size(); ++at) {
    for (const PlanLink& link : verdict.advice->plans[at].links) {
      if (conditions.draining_relays.contains(link.to)) relays.insert(link.to);
    }
  }
  return {relays.begin(), relays.end()};
}

Conditions as_planned(const Conditions& conditions, const Allocation& allocation) {
  std::set<NodeId> spared = conditions.draining_relays;
  for (const Verdict& verdict : allocation.verdicts) {
    for (const NodeId relay : draining_in_use(conditions, verdict)) spared.erase(relay);
  }
  Conditions plain{conditions.closed_relays, conditions.closed_links};
  plain.closed_relays.merge(spared);
  return plain;
}

Allocation allocate(const network::Network& network, const AllocationOptions& options) {
  if (network.contracts().empty()) return Allocator(network, network, options).run();
  const CommitPrices prices = price_commits(network, options);
  Allocation allocation = Allocator(prices.network, network, options).run();
  allocation.stripes_bound_per_month = prices.least_dollars_per_month;
  return allocation;
}

bool is_newly_slowed(const Verdict& before, const Verdict& after) {
  constexpr double kRounding = 0.99;
  return after.slowed_by &&
         (!before.slowed_by || after.advice->reserved_mbps < kRounding * before.advice->reserved_mbps);
}

}  // namespace relaymesh::planner
