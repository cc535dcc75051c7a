#include "planner/carrier_lanes.h"

#include <algorithm>

#include "planner/failure_units.h"

namespace relaymesh::planner {
namespace {

/// One count of lanes may not take the whole budget.
constexpr int64_t kBranchesForEachSearch = 4'000;
constexpr int64_t kBranchesForEachFlow = 10;
constexpr uint64_t kStepsForEachLane = 500;
/// For each ban that a branch copies, and each lane that it compares.
constexpr uint64_t kStepsForEachBan = 10;
constexpr int64_t kStepsForPriceInAHurry = 400'000;

bool holds(const std::vector<NodeId>& carriers, NodeId carrier) { return std::ranges::count(carriers, carrier) > 0; }

void append(CarrierLanes::Lanes& lanes, const CarrierLanes::Lanes& more) {
  lanes.stripes.insert(lanes.stripes.end(), more.stripes.begin(), more.stripes.end());
  lanes.cost += more.cost;
}

/// The first link of `more` that leads back to its own start, over all the links before it.
std::optional<LinkId> link_closing_cycle(const network::Network& network, const std::vector<Stripe>& stripes,
                                         const std::vector<Stripe>& more) {
  std::multimap<NodeId, NodeId> next;
  for (const PlanLink& link : plan_of_stripes(1, stripes).links) next.emplace(link.from, link.to);
  for (const PlanLink& link : plan_of_stripes(1, more).links) {
    std::set<NodeId> reached{link.to};
    for (std::vector<NodeId> open{link.to}; !open.empty();) {
      const auto [first, last] = next.equal_range(open.back());
      open.pop_back();
      for (auto step = first; step != last; ++step) {
        if (reached.insert(step->second).second) open.push_back(step->second);
      }
    }
    if (reached.contains(link.from)) return link_id(network, link);
    next.emplace(link.from, link.to);
  }
  return std::nullopt;
}

}  // namespace

CarrierLanes::CarrierLanes(const PricedGraph& graph, NodeId from, NodeId to, FlowLimits limits)
    : graph_(graph),
      from_(from),
      to_(to),
      limits_(limits),
      carrier_of_(failure_unit_of(graph.network(), network::FailureUnit::kCarrier)),
      budget_(*limits.budget) {}

size_t CarrierLanes::most_lanes() const {
  Carriers first;
  Carriers last;
  for (const uint32_t place : graph_.arcs_from(from_)) first.insert(carrier_of_[index(graph_.arcs()[place].to)]);
  for (const Arc& arc : graph_.arcs_into(to_)) last.insert(carrier_of_[index(arc.from)]);
  const bool direct = last.contains(from_);
  return std::min(first.size() + (direct ? 1 : 0), last.size());
}

std::optional<CarrierLanes::Lane> CarrierLanes::cheapest_lane(const Carriers& banned,
                                                              const std::vector<LinkId>& closed) const {
  RouteFlow flow(graph_, from_, to_, limits_);
  for (const NodeId node : relays_of(banned)) node == from_ ? flow.close_direct_link() : flow.close(node);
  for (const LinkId link : closed) flow.close(link);
  budget_.spend(kStepsForEachLane);
  if (!flow.grow_to(limits_.per_relay)) return std::nullopt;
  const std::vector<Stripe> stripes = flow.stripes();
  return Lane{{stripes, flow.cost()}, carriers_on(stripes)};
}

const CarrierLanes::Lane* CarrierLanes::lane_without(const Carriers& banned) {
  const auto [entry, fresh] = known_.try_emplace(banned);
  std::optional<Lane>& lane = entry->second;
  if (fresh) {
    branches_left_ -= kBranchesForEachFlow;
    lane = cheapest_lane(banned, {});
  }
  return lane ? &*lane : nullptr;
}

/// A lane that forms no cycle with the others, if closing its links against them one by one finds any. Otherwise the
/// cheapest, which still serves a proof.
const CarrierLanes::Lane* CarrierLanes::lane_beside(const std::vector<Stripe>& others, const Carriers& banned) {
  const Lane* cheapest = lane_without(banned);
  std::vector<LinkId> closed;
  for (const Lane* lane = cheapest; lane != nullptr;) {
    const auto link = link_closing_cycle(graph_.network(), others, lane->flow.stripes);
    if (!link) return lane;
    closed.push_back(*link);
    auto next = cheapest_lane(banned, closed);
    lane = next ? &beside_.emplace_back(std::move(*next)) : nullptr;
  }
  return cheapest;
}

std::vector<NodeId> CarrierLanes::carriers_on(const std::vector<Stripe>& stripes) const {
  std::vector<NodeId> carriers;
  for (const auto& [route, symbols] : stripes) {
    for (size_t near = 1, far = route.size() - 2; near <= far; ++near, --far) {
      for (const NodeId relay : {route[near], route[far]}) {
        if (!holds(carriers, carrier_of_[index(relay)])) carriers.push_back(carrier_of_[index(relay)]);
      }
    }
    if (route.size() == 2) carriers.push_back(from_);
  }
  return carriers;
}

std::vector<NodeId> CarrierLanes::relays_of(const Carriers& carriers) const {
  std::vector<bool> listed(carrier_of_.size());
  for (const NodeId carrier : carriers) listed[index(carrier)] = true;
  std::vector<NodeId> relays;
  for (size_t node = 0; node < carrier_of_.size(); ++node) {
    if (listed[index(carrier_of_[node])]) relays.push_back(static_cast<NodeId>(node));
  }
  return relays;
}

std::optional<CarrierLanes::Lanes> CarrierLanes::cheapest(size_t count, double below) {
  branches_left_ = kBranchesForEachSearch;
  below_ = below;
  best_.reset();
  if (const Lane* lane = lane_without({})) branch(Choices(count, {{}, lane}));
  return std::move(best_);
}

CarrierLanes::Lanes CarrierLanes::greedy(size_t most) {
  Lanes lanes;
  Carriers taken;
  for (size_t count = 0; count < most; ++count) {
    const Lane* lane = lane_without(taken);
    if (lane == nullptr) break;
    append(lanes, lane->flow);
    taken.insert(lane->carriers.begin(), lane->carriers.end());
  }
  return lanes;
}

void CarrierLanes::branch(const Choices& choices) {
  const auto cost_of = [](const Choices& lanes) {
    double cost = 0;
    for (const Choice& choice : lanes) cost += choice.lane->flow.cost;
    return cost;
  };
  if (--branches_left_ < 0 || budget_.spent() || cost_of(choices) >= below_) return;
  budget_.spend(kStepsForEachBan * choices.size() * choices.size());

  std::optional<NodeId> contested;
  size_t nearest = SIZE_MAX;
  for (const Choice& choice : choices) {
    for (size_t rank = 0; rank < std::min(nearest, choice.lane->carriers.size()); ++rank) {
      const NodeId carrier = choice.lane->carriers[rank];
      if (std::ranges::count_if(choices, [&](const Choice& any) { return holds(any.lane->carriers, carrier); }) > 1) {
        contested = carrier;
        nearest = rank;
      }
    }
  }
  if (!contested) {
    Lanes lanes;
    for (const Choice& choice : choices) append(lanes, choice.lane->flow);
    below_ = lanes.cost;
    best_ = std::move(lanes);
    if (graph_.is_hurried()) budget_.leave_at_most(kStepsForPriceInAHurry);
    return;
  }

  std::vector<Choices> children;
  std::set<Carriers> owners;  // Lanes with the same bans are interchangeable.
  for (size_t owner = 0; owner < choices.size() && !budget_.spent(); ++owner) {
    if (!owners.insert(choices[owner].banned).second) continue;
    if (auto child = give(choices, *contested, owner)) children.push_back(std::move(*child));
  }
  std::ranges::stable_sort(children, {}, cost_of);
  for (const Choices& child : children) branch(child);
}

std::optional<CarrierLanes::Choices> CarrierLanes::give(Choices choices, NodeId carrier, size_t owner) {
  for (size_t other = 0; other < choices.size(); ++other) {
    if (other == owner) continue;
    auto& [banned, lane] = choices[other];
    budget_.spend(kStepsForEachBan * (banned.size() + 1));
    if (!banned.insert(carrier).second) return std::nullopt;
    if (holds(lane->carriers, carrier)) lane = lane_without(banned);
    if (lane == nullptr) return std::nullopt;
  }
  return choices;
}

tl::expected<CarrierLanes::Lanes, Refusal> CarrierLanes::cover(uint32_t z) {
  std::vector<const Lane*> lanes;
  Lanes all;
  for (Carriers failed; hit_all(lanes, z, failed); failed.clear()) {
    const Lane* lane = lane_beside(all.stripes, failed);
    if (budget_.spent()) break;
    if (lane == nullptr) return tl::unexpected(Refusal{RefusalReason::kCut, relays_of(failed)});
    lanes.push_back(lane);
    append(all, lane->flow);
  }
  if (budget_.spent()) return tl::unexpected(Refusal{RefusalReason::kNotFound});
  return all;
}

/// Extends `failed` to at most z carriers that break every lane, if it can.
bool CarrierLanes::hit_all(const std::vector<const Lane*>& lanes, uint32_t z, Carriers& failed) {
  if (budget_.spent()) return false;
  budget_.spend(kStepsForEachBan * (lanes.size() + 1));
  const auto whole = std::ranges::find_if(lanes, [&](const Lane* lane) {
    return std::ranges::none_of(lane->carriers, [&](NodeId carrier) { return failed.contains(carrier); });
  });
  if (whole == lanes.end()) return true;
  if (failed.size() == z) return false;
  for (const NodeId carrier : (*whole)->carriers) {
    failed.insert(carrier);
    if (hit_all(lanes, z, failed)) return true;
    failed.erase(carrier);
  }
  return false;
}

}  // namespace relaymesh::planner
