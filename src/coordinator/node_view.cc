#include "coordinator/view_parts.h"
#include "node/report_names.h"

namespace relaymesh::coordinator {
namespace {

namespace json = boost::json;
using network::Network;

constexpr size_t kMostListedEvidence = 12;

json::array fault_names(const std::set<protocol::LinkFault>& faults) {
  json::array list;
  for (const protocol::LinkFault fault : faults) list.emplace_back(node::name_of(fault));
  return list;
}

std::string_view state_name(const Overview& overview, NodeId id) {
  return kNodeStateNames.at(static_cast<size_t>(overview.health.state(id)));
}

/// By node, the sessions whose plans cross it.
std::vector<size_t> count_crossings(const Overview& overview) {
  std::vector<size_t> crossings(overview.map.enrolments.size());
  for (const SessionView& view : overview.sessions) {
    if (!view.is_current) continue;
    std::set<NodeId> crossed;
    for (const planner::PlanLink& link : view.watched->status().plan.links) {
      if (overview.map.network.has(link.to) && crossed.insert(link.to).second) ++crossings[index(link.to)];
    }
  }
  return crossings;
}

void describe_process(json::object& row, const Overview& overview, const node::NodeStatus& status, Instant heard,
                      bool is_up) {
  row["heard_seconds_ago"] = to_seconds(overview.now - heard);
  row["version"] = status.program_version;
  row["wire_version"] = status.newest_wire_version;
  row["map_version"] = status.map_version;
  row["has_this_map"] = status.map_root == overview.map.root;
  if (!status.problem.empty()) row["problem"] = status.problem;
  if (!is_up) return;
  row["uptime_seconds"] = to_seconds(status.uptime);
  row["links"] = status.links.size();
  row["links_up"] = std::ranges::count_if(status.links, &node::LinkStatus::up);
}

json::array member_rows(const Overview& overview, const WatchedNode& bank) {
  json::array rows;
  for (const uint32_t member : bank.status.group.listed_members) {
    const MemberState state = bank.state_of(member, overview.now);
    json::object row{{"member", member}, {"state", kMemberStateNames.at(static_cast<size_t>(state))}};
    if (const auto found = bank.members.find(member); found != bank.members.end()) {
      describe_process(row, overview, found->second.status, found->second.heard, state == MemberState::kUp);
      if (state == MemberState::kUp) row["sessions"] = found->second.receivers.size();
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

json::object node_row(const Overview& overview, NodeId id) {
  const network::Node& node = overview.map.network.node(id);
  const network::Enrolment& enrolment = overview.map.enrolment(id);
  json::object row{{"name", node.name},
                   {"kind", overview.map.network.is_relay(id) ? "relay" : "bank"},
                   {"carrier", node.carrier},
                   {"region", node.region},
                   {"state", state_name(overview, id)},
                   {"suspect", overview.health.suspects.contains(id)},
                   {"draining", enrolment.draining},
                   {"closing", enrolment.closing}};
  const WatchedNode* watched = overview.board.last_heard(id);
  if (watched == nullptr) return row;
  describe_process(row, overview, watched->status, watched->heard, overview.health.state(id) == NodeState::kUp);
  if (watched->status.group.member == 0) return row;
  row["members"] = member_rows(overview, *watched);
  if (watched->is_silent(overview.now)) return row;
  row["has_spare"] = watched->has_spare(overview.now);
  row["unserved_shards"] = watched->status.group.unserved_shards;
  return row;
}

}  // namespace

json::object accused_row(const Network& network, NodeId relay, const Accused& accused) {
  json::array evidence;
  std::map<std::string_view, size_t> links_by_fault;
  for (const auto& [link, age] : accused.evidence) {
    const auto& [from, to, fault] = link;
    ++links_by_fault[node::name_of(fault)];
    if (evidence.size() == kMostListedEvidence) continue;
    evidence.push_back({{"from", network.node(from).name},
                        {"to", network.node(to).name},
                        {"fault", node::name_of(fault)},
                        {"age_seconds", to_seconds(age)}});
  }
  return {{"relay", network.node(relay).name},
          {"carrier", network.node(relay).carrier},
          {"banks", names(network, accused.banks)},
          {"links_by_fault", json::value_from(links_by_fault)},
          {"evidence", std::move(evidence)}};
}

json::object history_row(const Network& network, NodeId relay, const IncidentLog::History& history) {
  json::array spells;
  for (const auto& [first, last] : history.spells)
    spells.push_back({{"first", node::to_text(first)}, {"last", node::to_text(last)}});
  return {{"relay", network.node(relay).name},
          {"carrier", history.carrier},
          {"banks", names(network, history.banks)},
          {"faults", fault_names(history.faults)},
          {"first", node::to_text(history.spells.begin()->first)},
          {"last", node::to_text(history.last())},
          {"spells", std::move(spells)}};
}

json::object link_row(const Overview& overview, Ends ends, const node::LinkStatus* measured) {
  const Network& network = overview.map.network;
  json::object row{{"from", network.node(ends.first).name}, {"to", network.node(ends.second).name}};
  const auto there = network.link_between(ends.first, ends.second);
  const auto back = network.link_between(ends.second, ends.first);
  if (there && back) {
    row["map_mbps"] = network.link(*there).capacity_mbps;
    row["map_round_trip_ms"] = network.link(*there).latency_ms + network.link(*back).latency_ms;
  }
  FailingLink failing;
  for (const Ends& way : {ends, Ends{ends.second, ends.first}}) {
    const auto found = overview.health.failing_links.find(way);
    if (found == overview.health.failing_links.end()) continue;
    failing.faults.insert(found->second.faults.begin(), found->second.faults.end());
    failing.reporters.insert(found->second.reporters.begin(), found->second.reporters.end());
  }
  row["faults"] = fault_names(failing.faults);
  row["reporters"] = names(network, failing.reporters);
  if (measured == nullptr) return row;
  row["up"] = measured->up;
  row["differs_from_map"] = measured->differs_from_map;
  for (const auto& [name, measure] :
       {std::pair{"round_trip_ms", measured->round_trip_ms}, {"loss", measured->loss}, {"mbps", measured->mbps}}) {
    if (measure) row[name] = *measure;
  }
  return row;
}

json::array relay_rows(const Overview& overview) {
  const Network& network = overview.map.network;
  const MeshHealth& health = overview.health;
  std::set<NodeId> on_failing_links;
  for (const auto& [ends, link] : health.failing_links) {
    if (!health.explains_links(ends.first) && !health.explains_links(ends.second))
      on_failing_links.insert({ends.first, ends.second});
  }
  const std::vector<size_t> crossings = count_crossings(overview);
  json::array relays;
  for (size_t place = 0; place < crossings.size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (!network.is_relay(id) || overview.map.enrolment(id).keys.empty()) continue;
    const bool is_absent = health.state(id) >= NodeState::kStarting;
    const bool in_use = crossings[place] > 0 && !is_absent;
    std::string_view state = in_use ? "in_use" : "idle";
    if (on_failing_links.contains(id) || health.unconfirmed.contains(id)) state = "failing_link";
    if (health.suspects.contains(id)) state = "suspect";
    if (is_absent || (health.state(id) == NodeState::kUnknown && !health.suspects.contains(id)))
      state = state_name(overview, id);
    relays.push_back({{"name", network.node(id).name},
                      {"carrier", network.node(id).carrier},
                      {"state", state},
                      {"in_use", in_use},
                      {"draining", overview.map.enrolment(id).draining}});
  }
  return relays;
}

std::string nodes_json(const Overview& overview) {
  json::array rows;
  for (size_t place = 0; place < overview.map.enrolments.size(); ++place) {
    if (!overview.map.enrolments[place].has_left()) rows.push_back(node_row(overview, static_cast<NodeId>(place)));
  }
  return json::serialize(json::object{{"map_version", overview.map.version}, {"nodes", std::move(rows)}});
}

std::string node_json(const Overview& overview, const Histories& histories, NodeId node) {
  const Network& network = overview.map.network;
  json::object page = node_row(overview, node);
  page["address"] = overview.map.enrolment(node).address;
  page["sessions_crossing"] = count_crossings(overview)[index(node)];
  const WatchedNode* watched = overview.board.current(node, overview.now);
  json::array links;
  for (const NodeId neighbour : network.neighbours(node)) {
    const node::LinkStatus* measured = nullptr;
    if (watched != nullptr) {
      const auto found = std::ranges::find(watched->status.links, neighbour, &node::LinkStatus::neighbour);
      if (found != watched->status.links.end() && (!found->up || overview.health.state(node) == NodeState::kUp))
        measured = &*found;
    }
    links.push_back(link_row(overview, {node, neighbour}, measured));
  }
  page["neighbours"] = std::move(links);
  for (const auto* accused : {&overview.health.suspects, &overview.health.unconfirmed}) {
    if (accused->contains(node)) page["accused"] = accused_row(network, node, accused->at(node));
  }
  if (histories.contains(node)) page["history"] = history_row(network, node, histories.at(node));
  return json::serialize(page);
}

}  // namespace relaymesh::coordinator
