#include "planner/sharing/whole_shares.h"

#include "planner/sharing/turns.h"
#include "planner/stripes.h"

namespace relaymesh::planner {
namespace {

using network::Session;

struct Proposal {
  PacedPlan share;
  double headroom = 0;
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
      auto plan = plan_stripes(graph, session, reservations.room_for(at, headroom));
      if (plan) return {{std::move(*plan), session.mbps}, headroom};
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
  return whole;
}

}  // namespace relaymesh::planner
