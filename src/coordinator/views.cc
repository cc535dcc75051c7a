#include "coordinator/views.h"

#include <boost/json.hpp>

#include "node/report_names.h"
#include "planner/certifier.h"
#include "planner/drawing.h"
#include "planner/room.h"
#include "planner/thinnest_cut.h"

namespace relaymesh::coordinator {
namespace {

namespace json = boost::json;
using network::Network;

constexpr size_t kMostListedSessions = 100;
constexpr size_t kMostListedEvidence = 12;

json::array names(const Network& network, const auto& ids) {
  json::array list;
  for (const NodeId id : ids) list.emplace_back(network.node(id).name);
  return list;
}

json::object session_row(const Network& network, const SessionView& view) {
  json::object row{{"from", network.node(view.session->from).name},
                   {"to", network.node(view.session->to).name},
                   {"z", view.session->z},
                   {"state", kStandingNames[static_cast<size_t>(view.standing)]}};
  if (const WatchedSession* watched = view.watched) {
    row["pending_batches"] = watched->status.backlog.pending_batches;
    row["pending_bytes"] = watched->status.backlog.pending_bytes;
    row["mbps"] = watched->bytes_per_second * 8 / 1e6;
    row["cut"] = names(network, watched->status.cut);
  }
  return row;
}

/// The first sessions that `wanted` picks, by descending `rank`.
json::array list_sessions(const Overview& overview, auto wanted, auto rank) {
  std::vector<const SessionView*> views;
  for (const SessionView& view : overview.sessions) {
    if (wanted(view)) views.push_back(&view);
  }
  std::ranges::stable_sort(views, std::greater(), [&](const SessionView* view) { return rank(*view); });
  views.resize(std::min(views.size(), kMostListedSessions));
  json::array rows;
  for (const SessionView* view : views) rows.push_back(session_row(overview.map.network, *view));
  return rows;
}

/// For each bank, one character for each peer: the digit of its standing, or a space where there is no session.
json::array standing_rows(const Overview& overview) {
  const size_t banks = overview.banks.size();
  const auto place_of = [&](NodeId id) -> size_t {
    const auto found = std::ranges::lower_bound(overview.banks, id);
    return found != overview.banks.end() && *found == id ? found - overview.banks.begin() : banks;
  };
  std::vector<std::string> rows(banks, std::string(banks, ' '));
  for (const SessionView& view : overview.sessions) {
    const size_t from = place_of(view.session->from);
    const size_t to = place_of(view.session->to);
    if (from < banks && to < banks) rows[from][to] = static_cast<char>('0' + static_cast<int>(view.standing));
  }
  return json::array(rows.begin(), rows.end());
}

json::object sessions_part(const Overview& overview) {
  json::array counts;
  for (size_t standing = 0; standing < kStandingNames.size(); ++standing) {
    counts.push_back({{"state", kStandingNames[standing]}, {"sessions", overview.sessions_by_standing[standing]}});
  }
  const auto trouble = [](const SessionView& view) {
    return std::pair(view.standing, view.watched != nullptr ? view.watched->status.backlog.pending_bytes : 0);
  };
  return {{"total", overview.sessions.size()},
          {"slowed", overview.slowed_sessions},
          {"states", std::move(counts)},
          {"grid", standing_rows(overview)},
          {"unprotected",
           list_sessions(
               overview, [](const SessionView& view) { return view.standing != Standing::kProtected; }, trouble)},
          {"busiest", list_sessions(
                          overview, [](const SessionView& view) { return view.watched != nullptr; },
                          [](const SessionView& view) { return view.watched->bytes_per_second; })}};
}

json::array suspects_part(const Overview& overview) {
  const Network& network = overview.map.network;
  json::array suspects;
  for (const auto& [relay, accusation] : overview.suspects) {
    json::array evidence;
    std::map<std::string_view, size_t> links_by_fault;
    for (const auto& [link, age] : accusation.evidence) {
      const auto& [from, to, fault] = link;
      ++links_by_fault[node::name_of(fault)];
      if (evidence.size() == kMostListedEvidence) continue;
      evidence.push_back({{"from", network.node(from).name},
                          {"to", network.node(to).name},
                          {"fault", node::name_of(fault)},
                          {"age_seconds", to_seconds(age)}});
    }
    suspects.push_back({{"relay", network.node(relay).name},
                        {"carrier", network.node(relay).carrier},
                        {"banks", names(network, accusation.banks)},
                        {"links_by_fault", json::value_from(links_by_fault)},
                        {"evidence", std::move(evidence)}});
  }
  return suspects;
}

json::array relays_part(const Overview& overview) {
  const Network& network = overview.map.network;
  std::vector<bool> in_use(network.nodes().size());
  for (const SessionView& view : overview.sessions) {
    if (view.watched == nullptr) continue;
    for (const planner::PlanLink& link : view.watched->status.plan.links) {
      if (network.has(link.to)) in_use[index(link.to)] = true;
    }
  }
  std::vector<std::string_view> states(in_use.size());
  for (size_t place = 0; place < states.size(); ++place) states[place] = in_use[place] ? "in_use" : "idle";
  // A suspect explains its links, so its neighbours are not marked.
  for (const auto& [from, to] : overview.failing_links) {
    if (overview.suspects.contains(from) || overview.suspects.contains(to)) continue;
    states[index(from)] = states[index(to)] = "failing_link";
  }
  for (const auto& [relay, accusation] : overview.suspects) states[index(relay)] = "suspect";

  json::array relays;
  for (size_t place = 0; place < states.size(); ++place) {
    const network::Node& node = network.nodes()[place];
    const network::Enrolment& enrolment = overview.map.enrolments[place];
    if (node.kind != network::NodeKind::kRelay || enrolment.keys.empty()) continue;
    relays.push_back({{"name", node.name},
                      {"carrier", node.carrier},
                      {"state", states[place]},
                      {"in_use", static_cast<bool>(in_use[place])},
                      {"draining", enrolment.draining}});
  }
  return relays;
}

/// A gateway's word is drawn only once it is proved well formed. A degraded plan passes with a lower z.
void describe_plan(json::object& page, const Network& network, network::Session session, const planner::Plan& plan) {
  while (!planner::certify(network, session, plan)) {
    if (session.z-- == 0) return;
  }
  const planner::ThinnestCut cut = planner::thinnest_cut(network, session, plan);
  page["plan"] = {{"kind", planner::name_of(plan.kind)},
                  {"survives", session.z},
                  {"source_symbols", plan.source_symbols},
                  {"links", plan.links.size()},
                  {"per_gb", planner::cost_per_gb(network, plan)},
                  {"thinnest_cut", names(network, cut.relays)},
                  {"symbols_left", cut.symbols_left},
                  {"svg", planner::draw_svg(network, session, plan)}};
}

}  // namespace

std::string overview_json(const Overview& overview) {
  const Network& network = overview.map.network;
  json::object close{{"outlook", kOutlookNames[static_cast<size_t>(overview.outlook)]},
                     {"blocked_sessions", overview.blocked_sessions},
                     {"pending_batches", overview.pending_batches},
                     {"pending_bytes", overview.pending_bytes},
                     {"mbps", overview.bytes_per_second * 8 / 1e6},
                     {"seconds_to_drain", overview.seconds_to_drain}};
  if (overview.seconds_to_deadline) close["seconds_to_deadline"] = *overview.seconds_to_deadline;
  const Costs& costs = overview.costs;
  return json::serialize(json::object{
      {"map_version", overview.map.version},
      {"advice", overview.tier == nullptr ? "none" : (overview.tier->is_final ? "final" : "stripes")},
      {"close", std::move(close)},
      {"costs",
       {{"gb", costs.gb}, {"billed", costs.billed}, {"optimum", costs.optimum}, {"three_copies", costs.three_copies}}},
      {"banks", names(network, overview.banks)},
      {"silent_banks", names(network, overview.silent_banks)},
      {"banks_on_older_maps", names(network, overview.banks_on_older_maps)},
      {"sessions", sessions_part(overview)},
      {"suspects", suspects_part(overview)},
      {"failing_links", overview.failing_links.size()},
      {"relays", relays_part(overview)}});
}

std::string session_json(const Overview& overview, const SessionView& view) {
  const Network& network = overview.map.network;
  json::object page = session_row(network, view);
  page["declared_mbps"] = view.session->mbps;
  page["unit"] = name_of(view.session->unit);
  page["three_copies_per_gb"] = view.three_copies_per_gb;
  const planner::Plan* plan = nullptr;
  if (view.verdict != nullptr && view.verdict->advice) {
    page["reserved_mbps"] = view.verdict->advice->reserved_mbps;
    page["optimum_per_gb"] = view.verdict->advice->optimum_per_gb;
    if (view.verdict->slowed_by) page["slowed_by"] = planner::name_of(network, *view.verdict->slowed_by);
    plan = &view.verdict->advice->plans.front();
  }
  if (const WatchedSession* watched = view.watched) {
    page["standing_by"] = watched->status.standing_by;
    page["resent_generations"] = watched->status.resent_generations;
    if (watched->recent_gb > 0) page["billed_per_gb"] = watched->recent_dollars / watched->recent_gb;
    plan = &watched->status.plan;
  }
  if (plan != nullptr) describe_plan(page, network, *view.session, *plan);
  return json::serialize(page);
}

std::string allocation_json(const Overview& overview) {
  const Network& network = overview.map.network;
  json::array sessions;
  for (const SessionView& view : overview.sessions) {
    if (view.verdict == nullptr) break;
    const auto& advice = view.verdict->advice;
    sessions.push_back({{"from", network.node(view.session->from).name},
                        {"to", network.node(view.session->to).name},
                        {"status", advice ? "feasible" : "infeasible"},
                        {"mbps", advice ? advice->reserved_mbps : 0},
                        {"optimum_per_gb", advice ? advice->optimum_per_gb : 0},
                        {"optimum_link_bytes", advice ? advice->optimum_link_bytes : 0}});
  }
  return json::serialize(json::object{{"final", overview.tier != nullptr && overview.tier->is_final},
                                      {"map_version", overview.map.version},
                                      {"gateways", overview.banks.size()},
                                      {"gateways_advised", overview.advised_banks},
                                      {"sessions", std::move(sessions)}});
}

}  // namespace relaymesh::coordinator
