#include "coordinator/metrics.h"

#include "coordinator/causes.h"

namespace relaymesh::coordinator {
namespace {

void write_node_metrics(io::Metrics& metrics, const Overview& overview) {
  const network::Network& network = overview.map.network;
  std::array<size_t, kNodeStateNames.size()> relays{};
  std::map<std::string_view, size_t> by_version;
  for (size_t place = 0; place < network.nodes().size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (network.is_relay(id)) ++relays.at(static_cast<size_t>(overview.health.state(id)));
    if (const WatchedNode* node = overview.board.current(id, overview.now)) ++by_version[node->status.program_version];
  }
  for (size_t state = 0; state < relays.size(); ++state) {
    metrics.gauge("mesh_relays", "Relays in each state.", relays.at(state), {{"state", kNodeStateNames.at(state)}});
  }
  for (const auto& [version, nodes] : by_version) {
    metrics.gauge("mesh_nodes", "Nodes that report, by the version of their program.", nodes, {{"version", version}});
  }
  for (const NodeId bank : overview.banks) {
    const WatchedNode* watched = overview.board.current(bank, overview.now);
    if (watched == nullptr || watched->status.group.member == 0) continue;
    const io::Metrics::Labels labels = {{"bank", network.node(bank).name}};
    metrics.gauge("mesh_silent_members", "Members of the bank's group that have stopped reporting.",
                  watched->missing_members(overview.now).size(), labels);
    metrics.gauge("mesh_unserved_shards", "Shards that no member of the bank's group serves.",
                  watched->status.group.unserved_shards, labels);
  }
  metrics.gauge("mesh_nodes_on_older_maps", "Nodes that last reported another map than this one, and no newer.",
                overview.on_older_maps.size());
  metrics.gauge("mesh_unconfirmed_suspects", "Relays that only one bank accuses.", overview.health.unconfirmed.size());
  metrics.gauge("mesh_differing_links", "Links that an end measures as slower or longer than the map says.",
                overview.health.differing_links.size());
}

}  // namespace

void write_metrics(io::Metrics& metrics, const Overview& overview) {
  const network::Network& network = overview.map.network;
  metrics.gauge("map_version", "The version of the map in use.", overview.map.version);
  metrics.gauge("mesh_advice_final", "Whether the current map has its final plans.",
                overview.tier != nullptr && overview.tier->is_final ? 1 : 0);
  for (const NodeId bank : overview.banks) {
    metrics.gauge("mesh_gateway_silent", "Whether the bank's gateway has stopped reporting.",
                  std::ranges::binary_search(overview.silent_banks, bank) ? 1 : 0, {{"bank", network.node(bank).name}});
  }
  for (size_t condition = 0; condition < kConditionNames.size(); ++condition) {
    metrics.gauge("mesh_sessions", "Sessions in each state.", overview.sessions_by_condition[condition],
                  {{"state", kConditionNames[condition]}});
  }
  for (size_t outlook = 0; outlook < kOutlookNames.size(); ++outlook) {
    metrics.gauge("mesh_close_outlook", "1 for the answer to whether the close will finish.",
                  static_cast<size_t>(overview.outlook) == outlook ? 1 : 0, {{"outlook", kOutlookNames[outlook]}});
  }
  metrics.gauge("mesh_slowed_sessions", "Sessions reserved less than they declared.", overview.slowed_sessions);
  if (overview.slack != nullptr) {
    for (const auto& [bank, sessions] : overview.slack->at_risk) {
      metrics.gauge("mesh_sessions_at_risk", "The bank's sessions that one more failure would make refuse batches.",
                    sessions, {{"bank", network.node(bank).name}});
    }
  }
  metrics.gauge("mesh_pending_bytes", "Bytes accepted that have no receipt yet.", overview.pending_bytes);
  metrics.gauge("mesh_pending_batches", "Batches accepted that have no receipt yet.", overview.pending_batches);
  metrics.gauge("mesh_uncollected_batches", "Batches stored that their bank has not collected.",
                overview.uncollected_batches);
  std::map<std::string_view, size_t> blocked;
  for (const SessionView& view : overview.sessions) {
    if (view.blocked) ++blocked[explain(overview, view).code];
  }
  for (const auto& [cause, sessions] : blocked) {
    metrics.gauge("mesh_blocked_sessions", "Sessions that refuse batches or cannot move theirs.", sessions,
                  {{"cause", cause}});
  }
  metrics.gauge("mesh_drain_seconds", "How long the slowest moving backlog will take.", overview.seconds_to_drain);
  metrics.gauge("mesh_failing_links", "Links that an end or a gateway finds failing.",
                overview.health.failing_links.size());
  for (const auto& [relay, accusation] : overview.health.suspects) {
    metrics.gauge("mesh_suspect_accusers", "Banks that name the relay as suspect.", accusation.banks.size(),
                  {{"relay", network.node(relay).name}, {"carrier", network.node(relay).carrier}});
  }
  write_node_metrics(metrics, overview);
  metrics.gauge("mesh_recent_is_partial", "Whether the recent figures lack a silent bank, or predate this coordinator.",
                overview.costs_are_partial ? 1 : 0);
  const Costs& costs = overview.costs;
  metrics.gauge("mesh_recent_payload_bytes", "Payload of about the last ten minutes, once compressed.", costs.gb * 1e9);
  metrics.gauge("mesh_recent_compression_saved_bytes", "What compression took off that.", costs.saved_gb * 1e9);
  for (const auto& [scheme, dollars] :
       {std::pair{"billed", costs.billed}, {"optimum", costs.optimum}, {"three_copies", costs.three_copies}}) {
    metrics.gauge("mesh_recent_dollars", "The price of about the last ten minutes' traffic.", dollars,
                  {{"scheme", scheme}});
  }
}

}  // namespace relaymesh::coordinator
