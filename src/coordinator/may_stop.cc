#include "coordinator/may_stop.h"

#include "coordinator/slack_watch.h"
#include "coordinator/view_parts.h"
#include "planner/stopping.h"

namespace relaymesh::coordinator {
namespace {

namespace json = boost::json;

/// For a node's links to come up, for the gateways to take it back, and for their reports to say so.
constexpr Duration kSettlingTakes = 5s;

json::array harm_rows(const network::Network& network, const std::vector<planner::Harm>& harms) {
  json::array rows;
  for (const planner::Harm& harm : harms) {
    const network::Session& session = network.sessions()[harm.session];
    rows.push_back({{"from", network.node(session.from).name},
                    {"to", network.node(session.to).name},
                    {"harm", planner::kHarmNames.at(static_cast<size_t>(harm.kind))}});
  }
  return rows;
}

/// Empty if the node's part in the view can be trusted.
std::string_view doubt_about(const Overview& overview, NodeId id) {
  const WatchedNode* watched = overview.board.last_heard(id);
  if (watched != nullptr && overview.now - watched->heard + watched->status.uptime < kSettlingTakes)
    return "has only just started";
  if (overview.health.state(id) >= NodeState::kStarting) return {};
  const bool is_fresh = watched != nullptr && !watched->is_overdue(overview.now);
  if (is_fresh) return overview.health.state(id) == NodeState::kUnknown ? "may have failed" : "";
  // In time, a relay is judged by its neighbours' word alone.
  const Instant heard = watched != nullptr ? watched->heard : overview.board.started();
  const bool is_given_up = overview.map.network.is_relay(id) && overview.now - heard >= StatusBoard::kRelaySilentAfter;
  return is_given_up ? "" : "has not reported";
}

/// Whether the node's absence accounts for a failure of its link that began then.
bool was_away(const Overview& overview, NodeId id, Instant began) {
  const WatchedNode* watched = overview.board.last_heard(id);
  return overview.health.has_failed(id) ||
         (watched != nullptr && began < watched->heard - watched->status.uptime + kSettlingTakes);
}

/// Each running relay that an absent bank has a link to, or that is on the `routes` of its sessions, with that bank.
std::map<NodeId, NodeId> relays_of(const network::Network& network, const std::set<NodeId>& absent,
                                   const std::set<planner::Route>& routes, const std::set<NodeId>& down) {
  std::map<NodeId, NodeId> banks;
  std::set<NodeId> seen;
  for (const planner::Route& route : routes) {
    for (const NodeId bank : {route.front(), route.back()}) {
      if (!absent.contains(bank)) continue;
      for (const NodeId relay : route) banks.emplace(relay, bank);
      if (!seen.insert(bank).second) continue;
      for (const NodeId relay : network.neighbours(bank)) banks.emplace(relay, bank);
    }
  }
  std::erase_if(banks, [&](const auto& entry) { return down.contains(entry.first); });
  return banks;
}

}  // namespace

std::set<NodeId> absent_banks(const Overview& overview) {
  std::set<NodeId> banks;
  for (const network::Session& session : overview.map.network.sessions()) {
    for (const NodeId bank : {session.from, session.to}) {
      if (overview.health.has_failed(bank)) banks.insert(bank);
    }
  }
  return banks;
}

std::vector<NodeId> running_relays(const Overview& overview) {
  std::vector<NodeId> relays;
  for (size_t place = 0; place < overview.map.network.nodes().size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (overview.map.network.is_relay(id) && overview.health.state(id) < NodeState::kStarting) relays.push_back(id);
  }
  return relays;
}

Result<StopQuestion> read_stop_question(std::string_view body, const Overview& overview) {
  const network::Network& network = overview.map.network;
  json::error_code error;
  const json::value parsed = json::parse(body, error);
  const json::value* relays = parsed.is_object() ? parsed.get_object().if_contains("relays") : nullptr;
  if (relays == nullptr || !relays->is_array()) return fail("the body must be a JSON object with a list of `relays`");
  StopQuestion question;
  if (const json::value* most = parsed.get_object().if_contains("max")) {
    if (!most->is_int64() || most->get_int64() < 1) return fail("`max` must be a whole number, from 1");
    question.most = most->get_int64();
  }
  for (const json::value& name : relays->get_array()) {
    const auto id = name.is_string() ? network.find_node(name.get_string()) : std::nullopt;
    if (!id || !network.is_relay(*id)) return fail("the map has no relay named {:.100}", json::serialize(name));
    if (std::ranges::count(question.relays, *id) == 0) question.relays.push_back(*id);
  }
  if (!question.relays.empty()) return question;
  if (!question.most) return fail("name some relays, or give `max`");
  question.relays = running_relays(overview);
  return question;
}

std::string why_not_known(const Overview& overview) {
  const network::Network& network = overview.map.network;
  if (overview.tier == nullptr) return "the coordinator is still planning the map";
  for (size_t place = 0; place < network.nodes().size(); ++place) {
    const std::string_view doubt = doubt_about(overview, static_cast<NodeId>(place));
    if (!doubt.empty()) return fmt::format("{} {}", network.nodes()[place].name, doubt);
  }
  for (const SessionView& view : overview.sessions) {
    if (view.condition == SessionCondition::kUnknown && !overview.health.has_failed(view.from))
      return fmt::format("{} has not reported its session to {}", network.node(view.from).name,
                         network.node(view.to).name);
  }
  return {};
}

std::vector<planner::Trouble> troubles_to_outlast(const Overview& overview) {
  const network::Network& network = overview.map.network;
  const planner::Trouble present = trouble_in(overview.map, overview.health);
  planner::Trouble recent = present;
  for (size_t place = 0; place < network.nodes().size(); ++place) {
    const auto bank = static_cast<NodeId>(place);
    const WatchedNode* watched = overview.board.current(bank, overview.now);
    if (watched == nullptr) continue;
    for (const auto& [ends, failure] : watched->recent_failures) {
      const std::optional<LinkId> link = network.link_between(ends.first, ends.second);
      if (link && !was_away(overview, ends.first, failure.began) && !was_away(overview, ends.second, failure.began))
        recent.by_sender[bank].closed_links.insert(*link);
    }
  }
  std::vector<planner::Trouble> troubles{recent, present, {{present.down()}}};
  troubles.erase(std::unique(troubles.begin(), troubles.end()), troubles.end());
  return troubles;
}

Result<StopAnswer> judge_stop(const network::Map& map, const Tier& tier, std::span<const planner::Trouble> troubles,
                              std::span<const NodeId> unheard, const std::set<NodeId>& absent,
                              const StopQuestion& question, size_t threads, const std::stop_token& stop) {
  const network::Network& network = map.network;
  std::vector<NodeId> may_stop = question.relays;
  json::array must_wait;
  std::set<planner::Route> rests_on;
  std::map<NodeId, NodeId> unprobed;
  const auto is_unprobed = [&](NodeId relay) { return unprobed.contains(relay); };
  const auto add = [&](std::span<const NodeId> relays, const std::vector<planner::Harm>& harms) {
    must_wait.push_back({{"relays", names(network, relays)}, {"sessions", harm_rows(network, harms)}});
  };
  for (const planner::Trouble& trouble : troubles) {
    planner::StopPlanner stops(network, planner::conditions_of(map), tier.allocation, trouble, threads, stop);
    if (&trouble == &troubles.front() && !absent.empty())
      unprobed = relays_of(network, absent, stops.routes(), troubles.back().down());
    // As stopped, and not as failed, which would lower what their sessions must keep.
    if (!unheard.empty() && !stops.try_stop(unheard).empty())
      return fail("some relays have not answered just now: {:.500}", json::serialize(names(network, unheard)));
    if (question.most) {
      std::erase_if(may_stop, is_unprobed);
      planner::StopPlanner::Wave wave = stops.choose(may_stop, *question.most);
      may_stop = std::move(wave.relays);
      for (const auto& [relay, harms] : wave.must_wait) add({&relay, 1}, harms);
    } else if (const std::vector<planner::Harm> harms = stops.try_stop(may_stop); !harms.empty()) {
      add(std::exchange(may_stop, {}), harms);
    }
    if (stop.stop_requested()) return fail("the coordinator is stopping");
    if (may_stop.empty()) break;
    if (&trouble == &troubles.front()) rests_on = stops.routes();
  }
  // A wave leaves such relays out, and says why once it has no others.
  const auto asked = std::ranges::find_if(question.relays, is_unprobed);
  if (asked != question.relays.end() && may_stop.empty() == question.most.has_value()) {
    return fail("{} is down, so the routes that it would have without {} cannot be probed",
                network.node(unprobed.at(*asked)).name, network.node(*asked).name);
  }
  const std::set<NodeId> down = troubles.front().down();
  if (std::ranges::all_of(may_stop, [&](NodeId relay) { return down.contains(relay); })) rests_on.clear();
  const json::object answer{{"may_stop", names(network, may_stop)}, {"must_wait", std::move(must_wait)}};
  return StopAnswer{json::serialize(answer), std::move(rests_on)};
}

}  // namespace relaymesh::coordinator
