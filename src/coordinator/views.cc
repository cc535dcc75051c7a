#include "coordinator/view_parts.h"

namespace relaymesh::coordinator {
namespace {

namespace json = boost::json;
using network::Network;

constexpr size_t kMostListedSessions = 100;
constexpr size_t kMostListedLinks = 100;

/// The first sessions that `wanted` picks, by descending `rank`.
json::array list_sessions(const Overview& overview, auto wanted, auto rank) {
  std::vector<const SessionView*> views;
  for (const SessionView& view : overview.sessions) {
    if (wanted(view)) views.push_back(&view);
  }
  std::ranges::stable_sort(views, std::greater(), [&](const SessionView* view) { return rank(*view); });
  views.resize(std::min(views.size(), kMostListedSessions));
  json::array rows;
  for (const SessionView* view : views) rows.push_back(session_row(overview, *view));
  return rows;
}

/// For each bank, one character for each peer: the digit of its condition, or a space where there is no session.
json::array condition_rows(const Overview& overview) {
  const size_t banks = overview.banks.size();
  const auto place_of = [&](NodeId id) -> size_t {
    const auto found = std::ranges::lower_bound(overview.banks, id);
    return found != overview.banks.end() && *found == id ? found - overview.banks.begin() : banks;
  };
  std::vector<std::string> rows(banks, std::string(banks, ' '));
  for (const SessionView& view : overview.sessions) {
    const size_t from = place_of(view.from);
    const size_t to = place_of(view.to);
    if (from < banks && to < banks) rows[from][to] = static_cast<char>('0' + static_cast<int>(view.condition));
  }
  return json::array(rows.begin(), rows.end());
}

json::object sessions_part(const Overview& overview) {
  json::array counts;
  for (size_t condition = 0; condition < kConditionNames.size(); ++condition) {
    counts.push_back({{"state", kConditionNames[condition]}, {"sessions", overview.sessions_by_condition[condition]}});
  }
  const auto trouble = [](const SessionView& view) {
    return std::tuple(view.blocked, view.condition,
                      view.watched != nullptr ? view.watched->status().backlog.pending_bytes : 0);
  };
  json::array at_risk;
  if (overview.slack != nullptr) {
    for (const auto& [bank, sessions] : overview.slack->at_risk)
      at_risk.push_back({{"bank", overview.map.network.node(bank).name}, {"sessions", sessions}});
  }
  return {
      {"total", overview.sessions.size()},
      {"at_risk", overview.slack != nullptr ? json::value(std::move(at_risk)) : json::value()},
      {"slowed", overview.slowed_sessions},
      {"states", std::move(counts)},
      {"grid", condition_rows(overview)},
      {"unprotected",
       list_sessions(
           overview, [](const SessionView& view) { return view.condition != SessionCondition::kProtected; }, trouble)},
      {"overdue", list_sessions(
                      overview, [](const SessionView& view) { return view.overdue; }, trouble)},
      {"undated", list_sessions(
                      overview, [](const SessionView& view) { return view.undated; }, trouble)},
      {"busiest", list_sessions(
                      overview, [](const SessionView& view) { return view.is_current; },
                      [](const SessionView& view) { return view.bytes_per_second(); })},
      {"closing",
       list_sessions(
           overview, [](const SessionView& view) { return view.session != nullptr && view.session->closing; },
           trouble)}};
}

json::object close_part(const Overview& overview) {
  json::object close{{"outlook", kOutlookNames[static_cast<size_t>(overview.outlook)]},
                     {"blocked_sessions", overview.blocked_sessions},
                     {"overdue_sessions", overview.overdue_sessions},
                     {"undated_sessions", overview.undated_sessions},
                     {"absent_banks", names(overview.map.network, overview.absent_banks)},
                     {"unproven_sessions", overview.unproven_sessions},
                     {"unreported_sessions", overview.unreported_sessions()},
                     {"pending_batches", overview.pending_batches},
                     {"pending_bytes", overview.pending_bytes},
                     {"uncollected_batches", overview.uncollected_batches},
                     {"mbps", overview.bytes_per_second * 8 / 1e6},
                     {"seconds_to_drain", overview.seconds_to_drain}};
  if (overview.seconds_to_deadline) close["seconds_to_deadline"] = *overview.seconds_to_deadline;
  return close;
}

json::array accused_rows(const Network& network, const std::map<NodeId, Accused>& relays) {
  json::array rows;
  for (const auto& [relay, accused] : relays) rows.push_back(accused_row(network, relay, accused));
  return rows;
}

json::array history_rows(const Network& network, const Histories& histories) {
  json::array rows;
  for (const auto& [relay, history] : histories) rows.push_back(history_row(network, relay, history));
  return rows;
}

/// How much longer or narrower the link is than the map says. A few milliseconds on a short one count for little.
double times_worse(const network::Network& network, Ends ends, const node::LinkStatus& measured) {
  constexpr double kSlackMs = 10;
  const network::Link& there = network.link(network.link_between(ends.first, ends.second).value_or(LinkId{}));
  const network::Link& back = network.link(network.link_between(ends.second, ends.first).value_or(LinkId{}));
  return std::max((measured.round_trip_ms.value_or(0) + kSlackMs) / (there.latency_ms + back.latency_ms + kSlackMs),
                  there.capacity_mbps / std::max(measured.mbps.value_or(there.capacity_mbps), 1e-3));
}

/// A node that is down or accused explains its own links, which would crowd out the others. A bank that is cut off does
/// not, since its links are what must be restored.
json::object links_part(const Overview& overview, size_t most_listed) {
  const MeshHealth& health = overview.health;
  const auto explains = [&](NodeId id) {
    return health.explains_links(id) && (overview.map.network.is_relay(id) || !health.cut_off.contains(id));
  };
  json::array failing;
  size_t unexplained = 0;
  for (const auto& [ends, link] : health.failing_links) {
    if (explains(ends.first) || explains(ends.second)) continue;
    // One row stands for both directions.
    if (ends.first > ends.second && health.failing_links.contains({ends.second, ends.first})) continue;
    if (++unexplained <= most_listed) failing.push_back(link_row(overview, ends, nullptr));
  }
  std::vector<std::pair<double, Ends>> worst_first;
  worst_first.reserve(health.differing_links.size());
  for (const auto& [ends, measured] : health.differing_links)
    worst_first.emplace_back(-times_worse(overview.map.network, ends, *measured), ends);
  std::ranges::sort(worst_first);
  json::array differing;
  for (const auto& [rank, ends] : std::span(worst_first).first(std::min(worst_first.size(), most_listed)))
    differing.push_back(link_row(overview, ends, health.differing_links.at(ends)));
  return {{"failing", std::move(failing)},
          {"failing_total", unexplained},
          {"differing", std::move(differing)},
          {"differing_total", health.differing_links.size()}};
}

json::object nodes_part(const Overview& overview) {
  const Network& network = overview.map.network;
  std::map<std::string_view, size_t> versions;
  std::vector<NodeId> down;
  json::array problems;
  for (size_t place = 0; place < network.nodes().size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (overview.health.state(id) == NodeState::kDown) down.push_back(id);
    const WatchedNode* watched = overview.board.current(id, overview.now);
    if (watched == nullptr) continue;
    ++versions[watched->status.program_version];
    const auto add = [&](const std::string& problem) {
      problems.push_back({{"node", network.node(id).name}, {"problem", problem}});
    };
    if (!network.is_relay(id) && overview.health.cut_off.contains(id))
      add("it runs, but is cut off from all its relays");
    if (!watched->status.problem.empty()) add(watched->status.problem);
    for (const uint32_t member : watched->status.group.listed_members) {
      const MemberState state = watched->state_of(member, overview.now);
      if (state == MemberState::kUnknown) add(fmt::format("member {} does not report", member));
      if (state == MemberState::kSilent) add(fmt::format("member {} runs, but does not report", member));
      if (state == MemberState::kDown) add(fmt::format("member {} is down", member));
    }
    if (watched->status.group.member != 0 && !watched->has_spare(overview.now))
      add("no spare, so it cannot afford to lose a member");
  }
  return {{"versions", json::value_from(versions)},
          {"down", names(network, down)},
          {"cut_off", names(network, overview.health.cut_off)},
          {"on_older_maps", names(network, overview.on_older_maps)},
          {"problems", std::move(problems)}};
}

}  // namespace

std::string overview_json(const Overview& overview, const Histories& histories) {
  const Network& network = overview.map.network;
  const Costs& costs = overview.costs;
  std::vector<NodeId> banks_behind = overview.on_older_maps;
  std::erase_if(banks_behind, [&](NodeId id) { return network.is_relay(id); });
  return json::serialize(
      json::object{{"mesh", overview.map.mesh},
                   {"map_version", overview.map.version},
                   {"advice", overview.tier == nullptr ? "none" : (overview.tier->is_final ? "final" : "stripes")},
                   {"close", close_part(overview)},
                   {"costs",
                    {{"gb", costs.gb},
                     {"saved_gb", costs.saved_gb},
                     {"billed", costs.billed},
                     {"optimum", costs.optimum},
                     {"three_copies", costs.three_copies},
                     {"enough", costs.gb >= kLeastPricedGb},
                     {"partial", overview.costs_are_partial}}},
                   {"banks", names(network, overview.banks)},
                   {"silent_banks", names(network, overview.silent_banks)},
                   {"banks_on_older_maps", names(network, banks_behind)},
                   {"nodes", nodes_part(overview)},
                   {"sessions", sessions_part(overview)},
                   {"suspects", accused_rows(network, overview.health.suspects)},
                   {"unconfirmed_suspects", accused_rows(network, overview.health.unconfirmed)},
                   {"recent_suspects", history_rows(network, histories)},
                   {"failing_links", overview.health.failing_links.size()},
                   {"links", links_part(overview, kMostListedLinks)},
                   {"relays", relay_rows(overview)}});
}

std::string links_json(const Overview& overview) { return json::serialize(links_part(overview, SIZE_MAX)); }

std::string allocation_json(const Overview& overview) {
  const Network& network = overview.map.network;
  json::array sessions;
  for (const SessionView& view : overview.sessions) {
    if (view.verdict == nullptr) break;
    const auto& advice = view.verdict->advice;
    sessions.push_back({{"from", network.node(view.from).name},
                        {"to", network.node(view.to).name},
                        {"status", advice ? "feasible" : "infeasible"},
                        {"mbps", advice ? advice->reserved_mbps : 0},
                        {"optimum_per_gb", advice ? advice->optimum_per_gb : 0},
                        {"optimum_link_bytes", advice ? advice->optimum_link_bytes : 0}});
  }
  return json::serialize(json::object{{"final", overview.tier != nullptr && overview.tier->is_final},
                                      {"map_version", overview.map.version},
                                      {"gateways", overview.enrolled_banks},
                                      {"gateways_advised", overview.advised_banks},
                                      {"sessions", std::move(sessions)}});
}

}  // namespace relaymesh::coordinator
