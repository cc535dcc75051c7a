#include "planner/allocation.h"

#include <algorithm>

#include "base/check.h"
#include "planner/certifier.h"
#include "planner/parallel.h"
#include "planner/refine.h"
#include "planner/sharing/mix_lp.h"
#include "planner/sharing/reservations.h"
#include "planner/sharing/shares.h"

namespace relaymesh::planner {
namespace {

using network::Session;

/// How often a session is planned again because one before it took the room that it counted on.
constexpr int kMaxRefinements = 3;
constexpr size_t kFirstWave = 64;
constexpr int kSlowingSteps = 8;

Advice advice_of(const network::Network& network, const Session& session, Plan stripes) {
  Advice advice{session.from, session.to, session.mbps, cost_per_gb(network, stripes), link_bytes(stripes)};
  advice.plans.push_back(std::move(stripes));
  return advice;
}

/// A session's plan in whole symbols.
struct Rounding {
  Plan plan;
  double mbps = 0;
  double headroom = 0;
  std::optional<Place> slowed_by;
};

class Allocator {
 public:
  Allocator(const network::Network& network, const AllocationOptions& options)
      : network_(network),
        options_(options),
        closed_{options.conditions.closed_relays, options.conditions.closed_links},
        graph_(network, closed_),
        reservations_(network, network.sessions().size()) {}

  Allocation run() && {
    plan_each_alone();
    if (!options_.alone) share();
    finish_stripes();
    if (options_.on_stripes) options_.on_stripes(allocation_);
    if (options_.recoding) recode();
    return std::move(allocation_);
  }

 private:
  [[nodiscard]] Advice& advice(size_t session) { return *allocation_.verdicts[session].advice; }
  [[nodiscard]] Session as_reserved(size_t session) const {
    return at_rate(network_.sessions()[session], allocation_.verdicts[session].advice->reserved_mbps);
  }

  void plan_each_alone() {
    const std::vector<Session>& sessions = network_.sessions();
    allocation_.verdicts.resize(sessions.size());
    cheapest_.resize(sessions.size());
    least_per_gb_.resize(sessions.size());
    parallel_for(sessions.size(), options_.threads, [&](size_t at) {
      const Session& session = sessions[at];
      const auto cheapest = plan_stripes(graph_, at_rate(session, 0));
      const bool unhindered = cheapest && fits(load_of(network_, session, *cheapest), graph_.capacity());
      const auto plan = unhindered ? cheapest : plan_stripes(graph_, session);
      allocation_.verdicts[at].advice = plan.map([&](const Plan& fit) { return advice_of(network_, session, fit); });
      if (!plan) return;
      cheapest_[at] = cheapest.value_or(*plan);
      const auto plain = session.unit == network::FailureUnit::kRelay
                             ? cheapest
                             : plan_stripes(graph_, {.from = session.from, .to = session.to, .z = session.z});
      if (plain) least_per_gb_[at] = cost_per_gb(network_, *plain);
    });
    for (size_t at = 0; at < sessions.size(); ++at) {
      if (allocation_.verdicts[at].advice) feasible_.push_back(at);
    }
    std::ranges::stable_sort(feasible_, std::greater(),
                             [&](size_t at) { return advice(at).reserved_mbps * advice(at).optimum_per_gb; });
  }

  void share() {
    std::vector<Demand> demands;
    demands.reserve(feasible_.size());
    for (const size_t at : feasible_) demands.push_back({network_.sessions()[at], std::move(cheapest_[at])});
    Shares shares = share_capacity(network_, closed_, demands, options_.threads);

    std::vector<size_t> split;
    for (size_t rank = 0; rank < feasible_.size(); ++rank) {
      const size_t at = feasible_[rank];
      const Share& share = shares.of_sessions[rank];
      reservations_.hold(at, share.load);
      adopt(at, share, {share.main_plan, share.mbps});
      if (!share.main_plan_carries_all) split.push_back(rank);
    }
    round_in_turn(std::move(split), shares.of_sessions);

    bound_dollars_ = -shares.rent;
    for (size_t rank = 0; rank < feasible_.size(); ++rank) {
      bound_dollars_ += advice(feasible_[rank]).reserved_mbps * shares.of_sessions[rank].least_priced_per_gb;
    }
  }

  /// Rounds the shares all at once, as if each had the free capacity to itself, and keeps those that still fit in
  /// their turn. The first always does, and the rest go again.
  void round_in_turn(std::vector<size_t> ranks, const std::vector<Share>& shares) {
    while (!ranks.empty()) {
      std::vector<Rounding> roundings(ranks.size());
      parallel_for(ranks.size(), options_.threads,
                   [&](size_t turn) { roundings[turn] = round(feasible_[ranks[turn]], shares[ranks[turn]]); });
      std::vector<size_t> again;
      for (size_t turn = 0; turn < ranks.size(); ++turn) {
        const size_t at = feasible_[ranks[turn]];
        Rounding& rounding = roundings[turn];
        Load load = load_of(network_, at_rate(network_.sessions()[at], rounding.mbps), rounding.plan);
        if (turn == 0 || reservations_.has_room(at, load, rounding.headroom)) {
          reservations_.hold(at, std::move(load));
          adopt(at, shares[ranks[turn]], std::move(rounding));
        } else {
          again.push_back(ranks[turn]);
        }
      }
      ranks = std::move(again);
    }
  }

  [[nodiscard]] Rounding round(size_t at, const Share& share) const {
    const Session session = at_rate(network_.sessions()[at], share.mbps);
    for (const double headroom : {kHeadroom, 0.0}) {
      auto plan = plan_stripes(graph_, session, reservations_.room_for(at, headroom));
      if (plan) return {std::move(*plan), share.mbps, headroom};
    }
    // Whole symbols cannot fill a cut exactly, so this session runs a little slower than its share.
    const Room room = reservations_.room_for(at, 0);
    Rounding best = fastest_within(room, session, share.main_plan);
    double too_fast = share.mbps;
    for (int step = 0; step < kSlowingSteps; ++step) {
      const double mbps = std::max((best.mbps + too_fast) / 2, too_fast * 0.95);
      if (auto plan = plan_stripes(graph_, at_rate(session, mbps), room)) {
        best = fastest_within(room, session, std::move(*plan));
      } else {
        too_fast = mbps;
      }
    }
    return best;
  }

  [[nodiscard]] Rounding fastest_within(const Room& room, const Session& session, Plan plan) const {
    Rounding rounding{std::move(plan), session.mbps};
    for (const auto& [place, per_mbps] : load_of(network_, at_rate(session, 1), rounding.plan)) {
      if (room[place] / per_mbps >= rounding.mbps) continue;
      rounding.mbps = room[place] / per_mbps;
      rounding.slowed_by = place;
    }
    return rounding;
  }

  void adopt(size_t at, const Share& share, Rounding rounding) {
    Verdict& verdict = allocation_.verdicts[at];
    verdict.advice = advice_of(network_, at_rate(network_.sessions()[at], rounding.mbps), std::move(rounding.plan));
    if (share.cost_per_gb > 0) advice(at).optimum_per_gb = std::min(advice(at).optimum_per_gb, share.cost_per_gb);
    verdict.slowed_by = share.slowed_by ? share.slowed_by : rounding.slowed_by;
  }

  void finish_stripes() {
    parallel_for(feasible_.size(), options_.threads, [&](size_t rank) {
      RM_CHECK(certify(network_, as_reserved(feasible_[rank]), advice(feasible_[rank]).plans.front()).has_value());
    });
    double mbps = 0;
    double dollars = 0;
    double least_dollars = 0;
    for (const size_t at : feasible_) {
      mbps += advice(at).reserved_mbps;
      dollars += advice(at).reserved_mbps * cost_per_gb(network_, advice(at).plans.front());
      least_dollars += advice(at).reserved_mbps * least_per_gb_[at];
    }
    if (mbps == 0) return;
    allocation_.stripes_per_gb = dollars / mbps;
    allocation_.stripes_bound_per_gb = std::max(least_dollars, bound_dollars_) / mbps;
  }

  /// Dearest sessions first, in waves that grow, since the small ones seldom take each other's room.
  void recode() {
    std::vector<std::pair<size_t, int>> waiting;
    waiting.reserve(feasible_.size());
    for (const size_t at : feasible_) waiting.emplace_back(at, 1);
    for (size_t wave = options_.alone ? waiting.size() : kFirstWave; !waiting.empty(); wave *= 4) {
      const size_t count = std::min(wave, waiting.size());
      std::vector<Advice> refined(count);
      parallel_for(count, options_.threads, [&](size_t turn) { refined[turn] = refine_one(waiting[turn].first); });
      std::vector<std::pair<size_t, int>> again;
      for (size_t turn = 0; turn < count; ++turn) {
        const auto [at, attempt] = waiting[turn];
        const bool last = attempt == kMaxRefinements;
        if (!take_refinement(at, std::move(refined[turn]), last)) again.emplace_back(at, attempt + 1);
      }
      again.insert(again.end(), waiting.begin() + static_cast<ptrdiff_t>(count), waiting.end());
      waiting = std::move(again);
    }
  }

  [[nodiscard]] Advice refine_one(size_t at) {
    if (options_.stop.stop_requested()) return advice(at);
    return refine_within(network_, as_reserved(at), advice(at).plans.front(), closed_,
                         options_.alone ? graph_.capacity() : reservations_.room_for(at, kHeadroom));
  }

  /// A session may use any of its plans at any time, so it holds the most that any of them takes at each place.
  /// If one no longer fits, this takes nothing, or on the `last` attempt the others.
  bool take_refinement(size_t at, Advice refined, bool last) {
    if (!options_.alone) {
      Load held;
      const size_t dropped = std::erase_if(refined.plans, [&](const Plan& plan) {
        const Load load = load_of(network_, as_reserved(at), plan);
        if (plan.kind == PlanKind::kRecoded && !reservations_.has_room(at, load, kHeadroom)) return true;
        cover(held, load);
        return false;
      });
      if (dropped > 0 && !last) return false;
      reservations_.hold(at, std::move(held));
    }
    if (refined.optimum_per_gb < advice(at).optimum_per_gb) {
      advice(at).optimum_per_gb = refined.optimum_per_gb;
      advice(at).optimum_link_bytes = refined.optimum_link_bytes;
    }
    advice(at).plans = std::move(refined.plans);
    return true;
  }

  const network::Network& network_;
  const AllocationOptions& options_;
  Conditions closed_;
  PricedGraph graph_;
  Reservations reservations_;
  Allocation allocation_;
  std::vector<size_t> feasible_;  ///< Dearest first. A session's place here is its rank.
  std::vector<Plan> cheapest_;
  std::vector<double> least_per_gb_;
  double bound_dollars_ = 0;
};

}  // namespace

Allocation allocate(const network::Network& network, const AllocationOptions& options) {
  return Allocator(network, options).run();
}

}  // namespace relaymesh::planner
