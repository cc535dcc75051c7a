#include "planner/stopping.h"

#include <utility>

#include "planner/sharing/turns.h"
#include "planner/shortfall.h"

namespace relaymesh::planner {
namespace {

/// Fewer are planned sooner than a thread starts.
constexpr size_t kSessionsForAThread = 32;

Conditions joined(Conditions by_map, const Conditions& failed) {
  by_map.closed_relays.insert(failed.closed_relays.begin(), failed.closed_relays.end());
  by_map.closed_links.insert(failed.closed_links.begin(), failed.closed_links.end());
  return by_map;
}

}  // namespace

StopPlanner::StopPlanner(const network::Network& network, const Conditions& by_map, const Allocation& allocation,
                         const Trouble& trouble, size_t threads, std::stop_token stop)
    : network_(network),
      threads_(threads > 0 ? threads : usable_processors()),
      stop_(std::move(stop)),
      whole_(network, by_map),
      working_(network, joined(by_map, trouble.shared)),
      down_(trouble.down()),
      reservations_(network, network.sessions().size()) {
  working_.hurry();
  std::vector<size_t> broken;
  for (const network::Session& session : network.sessions()) {
    const size_t at = carried_.size();
    const auto& advice = allocation.verdicts[at].advice;
    carried_.push_back({at_rate(session, advice ? advice->reserved_mbps : 0)});
    if (!advice) continue;
    if (!failed_.contains(session.from)) failed_[session.from] = trouble.for_sender(session.from);
    const Plan& stripes = advice->plans.back();
    hold(at, stripes_of(at, stripes));
    const auto is_out = [&](const PlanLink& link) {
      return is_closed(network, failed_[session.from], link.from, link.to);
    };
    if (std::ranges::any_of(stripes.links, is_out)) broken.push_back(at);
  }
  for (const size_t session : replan(std::move(broken))) settle_for_less(session);
}

Conditions StopPlanner::closed_for(size_t session) const {
  return joined({stopped_}, failed_.at(carried_[session].session.from));
}

// No route crosses a place with no room, so one graph serves every sender and every set of stops.
Room StopPlanner::room_for(size_t session) const {
  Room room = reservations_.room_for(session, 0);
  const Conditions& failed = failed_.at(carried_[session].session.from);
  for (const NodeId relay : stopped_) room[relay] = 0;
  for (const NodeId relay : failed.closed_relays) room[relay] = 0;
  for (const LinkId link : failed.closed_links) room[link] = 0;
  return room;
}

Connectivity StopPlanner::count(size_t session, const Conditions& closed, size_t most) const {
  const network::Session& terms = carried_[session].session;
  return connectivity(*SessionGraph(whole_, terms.policy), terms, closed, most);
}

StopPlanner::Stripes StopPlanner::stripes_of(size_t session, const Plan& plan) const {
  Stripes stripes{load_of(network_, carried_[session].session, plan)};
  for (const Stripe& stripe : plan.stripes) stripes.routes.push_back(stripe.route);
  return stripes;
}

void StopPlanner::hold(size_t session, Stripes stripes) {
  reservations_.hold(session, stripes.load);
  carried_[session].stripes = std::move(stripes);
}

std::vector<size_t> StopPlanner::replan(std::vector<size_t> sessions) {
  std::vector<size_t> failed;
  const auto propose = [&](size_t at) -> std::optional<Stripes> {
    if (stop_.stop_requested()) return std::nullopt;
    const auto plan = plan_stripes(working_, carried_[at].session, room_for(at));
    return plan ? std::optional(stripes_of(at, *plan)) : std::nullopt;
  };
  const auto take = [&](size_t at, std::optional<Stripes> stripes, bool final) {
    if (stripes && !final && !reservations_.has_room(at, stripes->load, 0)) return false;
    stripes ? hold(at, std::move(*stripes)) : failed.push_back(at);
    return true;
  };
  const size_t threads = std::min(threads_, 1 + sessions.size() / kSessionsForAThread);
  take_turns(std::move(sessions), threads, propose, take);
  return failed;
}

void StopPlanner::settle_for_less(size_t session) {
  if (stop_.stop_requested()) return;
  network::Session& terms = carried_[session].session;
  Connectivity left = count(session, closed_for(session), terms.z + 1);
  if (left.units <= terms.z) carried_[session].proof.emplace();
  if (left.units == 0) return hold(session, {});
  terms.z = left.units - 1;
  std::vector<Stripe> copies;
  copies.reserve(left.routes.size());
  for (Route& route : left.routes) copies.push_back({std::move(route), 1});
  const PacedPlan paced = fastest_stripes(working_, terms, room_for(session), plan_of_stripes(1, std::move(copies)));
  terms.mbps = paced.mbps;
  hold(session, stripes_of(session, paced.plan));
}

std::optional<StopProof> StopPlanner::prove(size_t session) const {
  const network::Session& terms = network_.sessions()[session];
  std::set<NodeId> running = stopped_;
  std::erase_if(running, [&](NodeId relay) { return down_.contains(relay); });
  if (running.empty()) return StopProof{};
  return prove_harmless(*SessionGraph(whole_, terms.policy), terms, failed_.at(terms.from), running);
}

Harm::Kind StopPlanner::harm_to_routes(size_t session, size_t routes_left) const {
  const network::Session& terms = network_.sessions()[session];
  const Conditions closed = closed_for(session);
  const bool refuses =
      routes_left == 0 || is_refused(whole_, terms, closed) ||
      is_refused(whole_, terms, failing_links_in_reach(*SessionGraph(whole_, terms.policy), terms.from, closed));
  return refuses ? Harm::Kind::kRefused : Harm::Kind::kUnprotected;
}

std::vector<Harm> StopPlanner::describe(const std::set<size_t>& failed, const std::set<size_t>& unproved) const {
  std::vector<Harm> harms;
  for (const size_t at : failed) {
    if (stop_.stop_requested()) break;
    const size_t left = count(at, closed_for(at), network_.sessions()[at].z + 1).units;
    const bool keeps_its_routes = left > carried_[at].session.z && !unproved.contains(at);
    harms.push_back({keeps_its_routes ? Harm::Kind::kSlowed : harm_to_routes(at, left), at});
  }
  std::ranges::sort(harms, {}, [](const Harm& harm) { return std::pair(harm.kind, harm.session); });
  return harms;
}

std::vector<Harm> StopPlanner::try_stop(std::span<const NodeId> relays) {
  std::vector<Harm> harms;
  stop(relays, &harms);
  return harms;
}

bool StopPlanner::stop(std::span<const NodeId> relays, std::vector<Harm>* harms) {
  const std::set<NodeId> before = stopped_;
  stopped_.insert(relays.begin(), relays.end());
  std::vector<size_t> touched;
  std::vector<Stripes> held;
  for (size_t at = 0; at < carried_.size(); ++at) {
    if (std::ranges::none_of(relays, [&](NodeId relay) { return carried_[at].stripes.load.contains(relay); })) continue;
    touched.push_back(at);
    held.push_back(carried_[at].stripes);
  }
  std::set<size_t> unproved;
  std::map<size_t, StopProof> proofs;
  for (size_t at = 0; at < carried_.size() && !stop_.stop_requested(); ++at) {
    const std::optional<StopProof>& last = carried_[at].proof;
    const auto matters = [&](NodeId relay) { return last->relied_on.empty() || last->relied_on.contains(relay); };
    if (!last || std::ranges::none_of(relays, matters)) continue;
    std::optional<StopProof> proof = prove(at);
    proof ? void(proofs[at] = std::move(*proof)) : void(unproved.insert(at));
    if (harms == nullptr && !unproved.empty()) {
      stopped_ = before;
      return false;
    }
  }
  std::set<size_t> failed = unproved;
  for (const size_t at : replan(touched)) failed.insert(at);
  if (failed.empty()) {
    for (auto& [at, proof] : proofs) carried_[at].proof = std::move(proof);
    return true;
  }
  if (harms != nullptr) *harms = describe(failed, unproved);
  stopped_ = before;
  for (size_t turn = 0; turn < touched.size(); ++turn) hold(touched[turn], std::move(held[turn]));
  return false;
}

// The usual reason for a no, at a fraction of the cost of planning. One session of each bank is asked.
bool StopPlanner::strands_a_bank(NodeId relay) const {
  std::vector<NodeId> unasked = network_.neighbours(relay);
  for (size_t at = 0; at < carried_.size(); ++at) {
    const auto& [session, stripes, proof] = carried_[at];
    if (!stripes.load.contains(relay) || std::erase(unasked, session.from) == 0) continue;
    Conditions closed = closed_for(at);
    closed.closed_relays.insert(relay);
    if (count(at, closed, session.z + 1).units <= session.z) return true;
  }
  return false;
}

StopPlanner::Wave StopPlanner::choose(std::vector<NodeId> candidates, size_t most) {
  std::ranges::stable_sort(candidates, std::greater(), [&](NodeId relay) {
    return std::ranges::count_if(network_.links_to(relay),
                                 [&](LinkId link) { return !network_.is_relay(network_.link(link).from); });
  });
  Wave wave;
  for (const NodeId relay : candidates) {
    if (wave.relays.size() == most || stop_.stop_requested()) break;
    if (!strands_a_bank(relay) && stop({&relay, 1}, nullptr)) wave.relays.push_back(relay);
  }
  // To say who would be harmed, and how, takes far longer than to find that some session would.
  for (size_t at = 0; at < candidates.size() && wave.relays.empty(); ++at) {
    std::vector<Harm> harms = try_stop({&candidates[at], 1});
    harms.empty() ? wave.relays.push_back(candidates[at]) : void(wave.must_wait[candidates[at]] = std::move(harms));
  }
  if (!wave.relays.empty()) wave.must_wait.clear();
  return wave;
}

std::set<Route> StopPlanner::routes() const {
  std::set<Route> routes;
  for (const auto& [session, stripes, proof] : carried_) {
    routes.insert(stripes.routes.begin(), stripes.routes.end());
    if (proof) routes.insert(proof->routes.begin(), proof->routes.end());
  }
  const auto is_down = [&](NodeId relay) { return down_.contains(relay); };
  std::erase_if(routes, [&](const Route& route) { return std::ranges::any_of(route, is_down); });
  return routes;
}

}  // namespace relaymesh::planner
