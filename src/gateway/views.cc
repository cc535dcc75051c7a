#include "gateway/views.h"

#include "node/report_names.h"
#include "planner/plan_json.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

json::object bill_view(const protocol::BillParts& parts) {
  json::object view;
  for (const auto& [name, part] : node::kBillParts) view[name] = parts.*part;
  view["total"] = parts.total();
  return view;
}

json::array replan_times_view(const Replans& replans) {
  json::array times;
  for (Duration took : replans.recent) times.push_back(to_ms(took));
  return times;
}

json::value outbound_view(const Gateway& gateway, const protocol::SessionReport& report) {
  const network::Network& network = gateway.map().network;
  const custody::OutboxStats outbox = gateway.custody().outbox_stats(report.to);
  const node::Backlog backlog = gateway.backlog(report.to);
  return {{"from", gateway.name_of(gateway.self())},
          {"to", gateway.name_of(report.to)},
          {"z", network.find_session(gateway.self(), report.to)->z},
          {"state", gateway.state_name(report.to)},
          {"connected", report.connected},
          {"catching_up", outbox.catching_up},
          {"advised", report.advised},
          {"standing_by", report.standing_by},
          {"cut", names_view(gateway, report.cut)},
          {"plan", planner::plan_json(network, report.plan)},
          {"plan_changes", report.plan_changes},
          {"replans", gateway.replans(report.to).count},
          {"replan_ms", replan_times_view(gateway.replans(report.to))},
          {"mbps", report.reserved_mbps},
          {"optimum_per_gb", report.optimum_per_gb},
          {"round_trip_ms", to_ms(report.round_trip)},
          {"accepted_through", outbox.last_seq},
          {"receipted_through", outbox.receipted_seq},
          {"collected_through", outbox.collected_seq},
          {"backlog", {{"batches", backlog.pending_batches}, {"bytes", backlog.pending_bytes}}},
          {"batches_to_fetch", outbox.batches_to_fetch},
          {"spool_bytes", outbox.stored_bytes},
          {"receipted_bytes", outbox.receipted_bytes},
          {"compression_saved_bytes", outbox.compression_saved_bytes},
          {"stream_bytes", report.stream_bytes},
          {"in_flight_bytes", report.in_flight_bytes},
          {"generations", report.generations},
          {"recoded_generations", report.recoded_generations},
          {"resent_generations", report.resent_generations},
          {"bytes", bill_view(report.bytes)},
          {"dollars", bill_view(report.dollars)}};
}

json::value inbound_view(const Gateway& gateway, const protocol::InboundReport& report) {
  const custody::InboxStats inbox = gateway.custody().inbox_stats(report.from);
  return {{"from", gateway.name_of(report.from)},
          {"connected", report.connected},
          {"catching_up", inbox.catching_up},
          {"forked", inbox.forked},
          {"full", inbox.full},
          {"stored_through", inbox.last_seq},
          {"collected_through", inbox.collected_seq},
          {"inbox_bytes", inbox.stored_bytes},
          {"generations", report.generations},
          {"undecodable", report.undecodable},
          {"refused_streams", inbox.refused_streams}};
}

json::array evidence_view(const Gateway& gateway, std::span<const protocol::LinkEvidence> links) {
  json::array view;
  for (const protocol::LinkEvidence& link : links) {
    view.push_back({{"from", gateway.name_of(link.from)},
                    {"to", gateway.name_of(link.to)},
                    {"fault", node::name_of(link.fault)},
                    {"age_ms", to_ms(link.age)}});
  }
  return view;
}

}  // namespace

json::value sessions_view(const Gateway& gateway, std::optional<NodeId> peer) {
  const protocol::Endpoint& endpoint = *gateway.transport()->endpoint;
  json::array sessions;
  if (!peer) {
    for (const protocol::SessionReport& report : endpoint.sessions())
      sessions.push_back(outbound_view(gateway, report));
  } else if (gateway.sends_to(*peer)) {
    sessions.push_back(outbound_view(gateway, endpoint.session(*peer)));
  }
  json::array inbound;
  for (const protocol::InboundReport& report : endpoint.inbound()) {
    if (!peer || report.from == peer) inbound.push_back(inbound_view(gateway, report));
  }
  const protocol::HealthReport health = endpoint.health();
  json::array suspects;
  for (const protocol::Suspect& suspect : health.suspects) {
    suspects.push_back(
        {{"relay", gateway.name_of(suspect.relay)}, {"evidence", evidence_view(gateway, suspect.evidence)}});
  }
  const std::optional<std::string> failure = gateway.custody().disk_stats().failure;
  return {{"gateway", gateway.name_of(gateway.self())},
          {"map_version", gateway.map().version},
          {"disk_failure", failure ? json::value(*failure) : json::value()},
          {"sessions", std::move(sessions)},
          {"inbound", std::move(inbound)},
          {"failing_links", evidence_view(gateway, health.failing_links)},
          {"suspects", std::move(suspects)}};
}

json::value peers_view(const Gateway& gateway) {
  json::array peers;
  for (size_t i = 0; i < gateway.map().network.nodes().size(); ++i) {
    const auto peer = static_cast<NodeId>(i);
    const bool outbound = gateway.sends_to(peer);
    const bool inbound = gateway.receives_from(peer);
    if (outbound || inbound)
      peers.push_back({{"name", gateway.name_of(peer)}, {"outbound", outbound}, {"inbound", inbound}});
  }
  return {{"gateway", gateway.name_of(gateway.self())}, {"peers", std::move(peers)}};
}

json::value fork_view(std::string_view to, const std::optional<custody::Fork>& fork) {
  if (!fork) return {{"to", to}, {"forked", false}};
  json::array in_doubt;
  for (const custody::Doubt& doubt : fork->in_doubt) {
    json::object batch = batch_view(doubt.batch);
    batch["had_receipt"] = doubt.had_receipt;
    batch["can_resend"] = doubt.can_resend;
    in_doubt.push_back(std::move(batch));
  }
  return {{"to", to},
          {"forked", true},
          {"reason", fork->reason},
          {"agreed_through", fork->agreed_seq},
          {"receiver_through", fork->receiver_seq},
          {"in_doubt", std::move(in_doubt)}};
}

json::object batch_view(const custody::BatchInfo& batch) {
  return {{"seq", batch.seq}, {"id", batch.id}, {"bytes", batch.bytes}, {"sha256", to_hex(batch.sha256)}};
}

json::array names_view(const Gateway& gateway, std::span<const NodeId> nodes) {
  json::array names;
  for (NodeId node : nodes) names.emplace_back(gateway.name_of(node));
  return names;
}

}  // namespace relaymesh::gateway
