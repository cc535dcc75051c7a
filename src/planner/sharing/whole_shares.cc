#include "planner/sharing/whole_shares.h"

#include "planner/sharing/turns.h"
#include "planner/stripes.h"

namespace relaymesh::planner {
namespace {

using network::Session;

constexpr double kMostOverShare = 1.08;
constexpr int kMostMovesTried = 1000;

struct Proposal {
  PacedPlan share;
  double headroom = 0;
};

bool drains(const PricedGraph& graph, const Plan& plan) {
  return crosses(plan, {graph.draining().begin(), graph.draining().end()});
}

/// An unusual count of symbols may come nearer to the share's price, or fit without the draining relays.
tl::expected<Plan, Refusal> stripes_near(double per_gb, const PricedGraph& graph, const Session& session,
                                         const Room& room) {
  auto usual = plan_stripes(graph, session, room);
  const auto burden = [&](const Plan& plan) {
    return std::pair(drains(graph, plan), cost_per_gb(graph.network(), plan));
  };
  if (!usual || burden(*usual) <= std::pair(false, kMostOverShare * per_gb)) return usual;
  auto closest = closest_stripes(graph, session, room);
  return closest && burden(*closest) < burden(*usual) ? closest : usual;
}

/// A standby route needs the whole rate on each of its links, so a session may not fit in the many parts that its share
/// of a mix gave it. Another session then leaves one of those links to it, if both keep their rates.
class Mover {
 public:
  Mover(const PricedGraph& graph, std::span<const Demand> demands, std::span<PacedPlan> whole,
        Reservations& reservations)
      : graph_(graph), demands_(demands), whole_(whole), reservations_(reservations) {}

  void make_way(size_t slowed, const Share& share) {
    for (size_t rival = 0; rival < whole_.size() && tries_left_ > 0; ++rival) {
      if (rival == slowed) continue;
      for (const auto& [place, mbps] : load(rival, whole_[rival])) {
        if (!std::holds_alternative<LinkId>(place) || !share.load.contains(place)) continue;
        if (reservations_.has_room(slowed, {{place, share.mbps}}, 0)) continue;
        if (--tries_left_ < 0 || try_move(slowed, share, rival, place)) return;
      }
    }
  }

 private:
  [[nodiscard]] Load load(size_t at, const PacedPlan& paced) const {
    return load_of(graph_.network(), at_rate(demands_[at].session, paced.mbps), paced.plan);
  }

  bool try_move(size_t slowed, const Share& share, size_t rival, Place contested) {
    reservations_.hold(slowed, {});
    Room room = reservations_.room_for(rival, 0);
    room[contested] = std::max(0.0, room[contested] - share.mbps);
    auto moved = plan_stripes(graph_, at_rate(demands_[rival].session, whole_[rival].mbps), room);
    auto freed = moved.and_then([&](const Plan& plan) {
      reservations_.hold(rival, load(rival, {plan, whole_[rival].mbps}));
      return plan_stripes(graph_, at_rate(demands_[slowed].session, share.mbps), reservations_.room_for(slowed, 0));
    });
    if (freed) {
      whole_[rival].plan = std::move(*moved);
      whole_[slowed] = {std::move(*freed), share.mbps, share.slowed_by};
    }
    for (const size_t at : {rival, slowed}) reservations_.hold(at, load(at, whole_[at]));
    return freed.has_value();
  }

  const PricedGraph& graph_;
  std::span<const Demand> demands_;
  std::span<PacedPlan> whole_;
  Reservations& reservations_;
  int tries_left_ = kMostMovesTried;
};

}  // namespace

std::vector<PacedPlan> whole_shares(const PricedGraph& graph, std::span<const Demand> demands,
                                    std::span<const Share> shares, Reservations& reservations, size_t threads,
                                    const std::stop_token& stop) {
  std::vector<PacedPlan> whole;
  std::vector<size_t> split;
  for (size_t at = 0; at < shares.size(); ++at) {
    reservations.hold(at, shares[at].load);
    whole.push_back({shares[at].main_plan, shares[at].mbps, shares[at].slowed_by});
    if (!shares[at].main_plan_carries_all) split.push_back(at);
  }

  const auto propose = [&](size_t at) -> Proposal {
    if (stop.stop_requested()) return {};
    const Session session = at_rate(demands[at].session, shares[at].mbps);
    for (const double headroom : {kHeadroom, 0.0}) {
      auto plan = stripes_near(shares[at].cost_per_gb, graph, session, reservations.room_for(at, headroom));
      if (plan && (headroom == 0 || !drains(graph, *plan))) return {{std::move(*plan), session.mbps}, headroom};
    }
    const Room room = reservations.room_for(at, 0);
    const auto speed = [&](const Plan& plan) { return fastest_within(graph.network(), room, session, plan).mbps; };
    const bool alone_is_faster = speed(demands[at].alone) > speed(shares[at].main_plan);
    return {fastest_stripes(graph, session, room, alone_is_faster ? demands[at].alone : shares[at].main_plan)};
  };
  const auto take = [&](size_t at, Proposal proposal, bool final) {
    Load load = load_of(graph.network(), at_rate(demands[at].session, proposal.share.mbps), proposal.share.plan);
    if (!final && !reservations.has_room(at, load, proposal.headroom)) return false;
    reservations.hold(at, std::move(load));
    whole[at] = std::move(proposal.share);
    if (shares[at].slowed_by) whole[at].slowed_by = shares[at].slowed_by;
    return true;
  };
  take_turns(std::move(split), threads, propose, take);
  Mover mover(graph, demands, whole, reservations);
  for (size_t at = 0; at < shares.size() && !stop.stop_requested(); ++at) {
    if (demands[at].session.surplus == network::Surplus::kStandby && whole[at].mbps < shares[at].mbps)
      mover.make_way(at, shares[at]);
  }
  return whole;
}

}  // namespace relaymesh::planner
