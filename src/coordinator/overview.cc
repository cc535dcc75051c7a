#include "coordinator/overview.h"

namespace relaymesh::coordinator {
namespace {

constexpr Duration kStalledAfter = 10s;

Standing standing_of(const WatchedSession& watched, Instant heard) {
  using protocol::SessionState;
  const node::SessionStatus& status = watched.status;
  if (status.backlog.forked) return Standing::kForked;
  if (status.state == SessionState::kInfeasible) return Standing::kInfeasible;
  if (status.state == SessionState::kPeerDown) return Standing::kPeerDown;
  if (heard - watched.last_progress >= kStalledAfter) return Standing::kStalled;
  return status.state == SessionState::kDegraded ? Standing::kDegraded : Standing::kProtected;
}

void watch(SessionView& view, const WatchedSession& watched, Instant heard) {
  const node::Backlog& backlog = watched.status.backlog;
  view.watched = &watched;
  view.standing = standing_of(watched, heard);
  view.blocked = view.standing >= Standing::kInfeasible || heard - watched.last_progress >= kStalledAfter;
  // A session that has just had a burst has no measured pace yet, but its reserved rate is a floor.
  const double reserved_mbps =
      view.verdict != nullptr && view.verdict->advice ? view.verdict->advice->reserved_mbps : 0;
  const double pace = std::max(watched.bytes_per_second, reserved_mbps * 1e6 / 8);
  if (!view.blocked && pace > 0) view.seconds_to_drain = static_cast<double>(backlog.pending_bytes) / pace;
}

SessionView view_session(const Overview& overview, size_t place, const StatusBoard& board, Instant now) {
  SessionView view{.session = &overview.map.network.sessions()[place]};
  if (const Tier* tier = overview.tier) {
    view.verdict = &tier->allocation.verdicts[place];
    if (tier->is_final) view.three_copies_per_gb = tier->three_copies_per_gb[place];
  }
  if (const WatchedGateway* gateway = board.gateway(view.session->from, now)) {
    const auto found = gateway->sessions.find(view.session->to);
    if (found != gateway->sessions.end()) watch(view, found->second, gateway->heard);
  }
  return view;
}

void add_session(Overview& overview, const SessionView& view) {
  overview.sessions.push_back(view);
  ++overview.sessions_by_standing[static_cast<size_t>(view.standing)];
  if (view.blocked) ++overview.blocked_sessions;
  if (view.verdict != nullptr && view.verdict->slowed_by) ++overview.slowed_sessions;
  if (view.watched == nullptr) return;

  const WatchedSession& watched = *view.watched;
  overview.pending_batches += static_cast<double>(watched.status.backlog.pending_batches);
  overview.pending_bytes += static_cast<double>(watched.status.backlog.pending_bytes);
  overview.bytes_per_second += watched.bytes_per_second;
  overview.seconds_to_drain = std::max(overview.seconds_to_drain, view.seconds_to_drain);
  if (view.verdict == nullptr || !view.verdict->advice) return;
  overview.costs.gb += watched.recent_gb;
  overview.costs.billed += watched.recent_dollars;
  overview.costs.optimum += watched.recent_gb * view.verdict->advice->optimum_per_gb;
  overview.costs.three_copies += watched.recent_gb * view.three_copies_per_gb;
}

void add_health(Overview& overview, NodeId bank, const protocol::HealthReport& health) {
  for (const protocol::LinkEvidence& link : health.failing_links) {
    if (link.fault != protocol::LinkFault::kSlow) overview.failing_links.emplace(link.from, link.to);
  }
  for (const protocol::Suspect& suspect : health.suspects) {
    Accusation& accusation = overview.suspects[suspect.relay];
    accusation.banks.insert(bank);
    for (const protocol::LinkEvidence& link : suspect.evidence) {
      Duration& age = accusation.evidence.try_emplace({link.from, link.to, link.fault}, link.age).first->second;
      age = std::min(age, link.age);
    }
  }
}

void add_bank(Overview& overview, NodeId bank, const WatchedGateway* gateway) {
  overview.banks.push_back(bank);
  if (gateway == nullptr) return overview.silent_banks.push_back(bank);
  if (gateway->map_version < overview.map.version) overview.banks_on_older_maps.push_back(bank);
  if (overview.tier != nullptr && overview.tier->banks.at(bank).tag == gateway->advice_tag) ++overview.advised_banks;
  add_health(overview, bank, gateway->health);
}

Outlook outlook_of(const Overview& overview) {
  if (overview.blocked_sessions > 0) return Outlook::kBlocked;
  if (overview.seconds_to_deadline && overview.seconds_to_drain > *overview.seconds_to_deadline) return Outlook::kLate;
  return overview.silent_banks.empty() ? Outlook::kOnCourse : Outlook::kUnknown;
}

}  // namespace

Overview survey(const network::Map& map, const Tier* tier, const StatusBoard& board, Instant now,
                std::optional<Duration> to_deadline) {
  Overview overview{.map = map, .tier = tier};
  for (size_t place = 0; place < map.enrolments.size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (!map.network.is_relay(id) && !map.enrolment(id).keys.empty()) add_bank(overview, id, board.gateway(id, now));
  }
  for (size_t place = 0; place < map.network.sessions().size(); ++place) {
    add_session(overview, view_session(overview, place, board, now));
  }
  if (to_deadline) overview.seconds_to_deadline = to_seconds(*to_deadline);
  overview.outlook = outlook_of(overview);
  return overview;
}

void write_metrics(io::Metrics& metrics, const Overview& overview) {
  const network::Network& network = overview.map.network;
  metrics.gauge("map_version", "The version of the map in use.", overview.map.version);
  metrics.gauge("mesh_advice_final", "Whether the current map has its final plans.",
                overview.tier != nullptr && overview.tier->is_final ? 1 : 0);
  for (const NodeId bank : overview.banks) {
    metrics.gauge("mesh_gateway_silent", "Whether the bank's gateway has stopped reporting.",
                  std::ranges::binary_search(overview.silent_banks, bank) ? 1 : 0, {{"bank", network.node(bank).name}});
  }
  for (size_t standing = 0; standing < kStandingNames.size(); ++standing) {
    metrics.gauge("mesh_sessions", "Sessions in each state.", overview.sessions_by_standing[standing],
                  {{"state", kStandingNames[standing]}});
  }
  for (size_t outlook = 0; outlook < kOutlookNames.size(); ++outlook) {
    metrics.gauge("mesh_close_outlook", "1 for the answer to whether the close will finish.",
                  static_cast<size_t>(overview.outlook) == outlook ? 1 : 0, {{"outlook", kOutlookNames[outlook]}});
  }
  metrics.gauge("mesh_slowed_sessions", "Sessions reserved less than they declared.", overview.slowed_sessions);
  metrics.gauge("mesh_pending_bytes", "Bytes accepted that have no receipt yet.", overview.pending_bytes);
  metrics.gauge("mesh_drain_seconds", "How long the slowest moving backlog will take.", overview.seconds_to_drain);
  metrics.gauge("mesh_failing_links", "Links that some gateway finds failing.", overview.failing_links.size());
  for (const auto& [relay, accusation] : overview.suspects) {
    metrics.gauge("mesh_suspect_accusers", "Banks that name the relay as suspect.", accusation.banks.size(),
                  {{"relay", network.node(relay).name}, {"carrier", network.node(relay).carrier}});
  }
  const Costs& costs = overview.costs;
  metrics.gauge("mesh_recent_payload_bytes", "Payload of about the last ten minutes.", costs.gb * 1e9);
  for (const auto& [scheme, dollars] :
       {std::pair{"billed", costs.billed}, {"optimum", costs.optimum}, {"three_copies", costs.three_copies}}) {
    metrics.gauge("mesh_recent_dollars", "The price of about the last ten minutes' traffic.", dollars,
                  {{"scheme", scheme}});
  }
}

}  // namespace relaymesh::coordinator
