#include "planner/sharing/whole_shares.h"

#include "planner/sharing/turns.h"
#include "planner/stripes.h"

namespace relaymesh::planner {
namespace {

using network::Session;

constexpr int kSlowingSteps = 8;

struct Proposal {
  WholeShare share;
  double headroom = 0;
};

/// Whole symbols cannot fill a cut exactly, so a share that does must run a little slower.
WholeShare slowed_to_fit(const PricedGraph& graph, const Room& room, const Session& session, const Plan& fallback) {
  WholeShare best = fastest_within(graph.network(), room, session, fallback);
  double too_fast = session.mbps;
  for (int step = 0; step < kSlowingSteps && best.mbps < too_fast * 0.995; ++step) {
    const double mbps = std::max((best.mbps + too_fast) / 2, too_fast * (1 - 0.02 * (1 << step)));
    if (auto plan = plan_stripes(graph, at_rate(session, mbps), room)) {
      best = fastest_within(graph.network(), room, session, std::move(*plan));
    } else {
      too_fast = mbps;
    }
  }
  return best;
}

}  // namespace

WholeShare fastest_within(const network::Network& network, const Room& room, const Session& session, Plan plan) {
  WholeShare share{std::move(plan), session.mbps};
  for (const auto& [place, per_mbps] : load_of(network, at_rate(session, 1), share.plan)) {
    if (fits(per_mbps * share.mbps, room[place])) continue;
    share.mbps = room[place] / per_mbps;
    share.slowed_by = place;
  }
  return share;
}

std::vector<WholeShare> whole_shares(const PricedGraph& graph, std::span<const Demand> demands,
                                     std::span<const Share> shares, Reservations& reservations, size_t threads) {
  std::vector<WholeShare> whole;
  std::vector<size_t> split;
  for (size_t at = 0; at < shares.size(); ++at) {
    reservations.hold(at, shares[at].load);
    whole.push_back({shares[at].main_plan, shares[at].mbps, shares[at].slowed_by});
    if (!shares[at].main_plan_carries_all) split.push_back(at);
  }

  const auto propose = [&](size_t at) -> Proposal {
    const Session session = at_rate(demands[at].session, shares[at].mbps);
    for (const double headroom : {kHeadroom, 0.0}) {
      auto plan = plan_stripes(graph, session, reservations.room_for(at, headroom));
      if (plan) return {{std::move(*plan), session.mbps}, headroom};
    }
    return {slowed_to_fit(graph, reservations.room_for(at, 0), session, shares[at].main_plan)};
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
  return whole;
}

}  // namespace relaymesh::planner
