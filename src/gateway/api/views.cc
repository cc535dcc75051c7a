#include "gateway/api/views.h"

#include <boost/json/value_from.hpp>

#include "gateway/causes.h"
#include "node/report_names.h"
#include "planner/plan_json.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

json::value cause_view(const std::optional<Cause>& cause) {
  if (!cause) return nullptr;
  return {{"cause", cause->code}, {"explanation", cause->what}, {"next_step", cause->next_step}};
}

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

/// The unnamed channel's members are the session's own.
void add_channels(json::object& session, const std::vector<ChannelId>& channels,
                  const std::function<json::object(const ChannelId&)>& describe) {
  const json::object unnamed = describe(channels.front());
  session.insert(unnamed.begin(), unnamed.end());
  json::array named;
  for (const ChannelId& channel : std::span(channels).subspan(1))
    named.push_back(in_channel(channel.name, describe(channel)));
  if (!named.empty()) session["channels"] = std::move(named);
}

json::object outbox_view(const ApiState& api, const protocol::SessionReport& report, const ChannelId& to) {
  const Gateway& gateway = api.gateway;
  const custody::OutboxStats outbox = gateway.custody(to).outbox_stats(to);
  const node::Backlog backlog = gateway.backlog(to);
  const std::string_view refusal = refusal_of_new(api, report, to.name);
  return {{"state", gateway.state_name(to)},
          {"catching_up", outbox.catching_up},
          {"refusing", refusal.empty() ? json::value() : json::value(refusal)},
          {"problem", cause_view(outbound_cause(gateway, report, to.name))},
          {"accepted_through", outbox.last_seq},
          {"receipted_through", outbox.receipted_seq},
          {"collected_through", outbox.collected_seq},
          {"backlog", {{"batches", backlog.pending_batches}, {"bytes", backlog.pending_bytes}}},
          {"batches_to_fetch", outbox.batches_to_fetch},
          {"spool_bytes", outbox.stored_bytes},
          {"receipted_bytes", outbox.receipted_bytes},
          {"stopped_batches", outbox.stopped_batches},
          {"compression", custody::kCompressionNames[static_cast<size_t>(outbox.compression)]},
          {"compression_limited_by_peer",
           outbox.streamed_bytes > 0 &&
               outbox.compression < gateway.settings().batches.compression.of(gateway.names_of(to))},
          {"compression_saved_bytes", outbox.compression_saved_bytes},
          {"compression_would_save_bytes", outbox.compression_would_save_bytes},
          {"streamed_batch_bytes", outbox.streamed_bytes}};
}

json::object inbox_view(const Gateway& gateway, const protocol::InboundReport& report, const ChannelId& from) {
  const custody::InboxStats inbox = gateway.custody(from).inbox_stats(from);
  return {{"catching_up", inbox.catching_up},
          {"removed", !gateway.receives_from(from)},
          {"problem", cause_view(inbound_cause(gateway, report, from.name))},
          {"forked", inbox.forked || inbox.reader_forked},
          {"full", inbox.full},
          {"stored_through", inbox.last_seq},
          {"collected_through", inbox.collected_seq},
          {"inbox_bytes", inbox.stored_bytes},
          {"refused_streams", inbox.refused_streams}};
}

json::value outbound_view(const ApiState& api, const protocol::SessionReport& report) {
  const Gateway& gateway = api.gateway;
  const network::Network& network = gateway.map().network;
  const network::Session* session = network.find_session(gateway.self(), report.to);
  json::object view{{"from", gateway.name_of(gateway.self())},
                    {"to", gateway.name_of(report.to)},
                    {"z", session != nullptr ? session->z : 0},
                    {"connected", report.connected},
                    {"advised", report.advised},
                    {"standing_by", report.standing_by},
                    {"closing", gateway.is_closing(report.to)},
                    {"held_by", protocol::name(report.held_by)},
                    {"peer_clock_ahead_seconds", report.peer_clock_ahead.count()},
                    {"aborted_streams", report.aborts.count},
                    {"plan", planner::plan_json(network, report.plan)},
                    {"plan_changes", report.plan_changes},
                    {"replans", gateway.replans(report.to).count},
                    {"replan_ms", replan_times_view(gateway.replans(report.to))},
                    {"mbps", report.reserved_mbps},
                    {"optimum_per_gb", report.optimum_per_gb},
                    {"round_trip_ms", to_ms(report.round_trip)},
                    {"stream_bytes", report.stream_bytes},
                    {"in_flight_bytes", report.in_flight_bytes},
                    {"generations", report.generations},
                    {"recoded_generations", report.recoded_generations},
                    {"resent_generations", report.resent_generations},
                    {"bytes", bill_view(report.bytes)},
                    {"dollars", bill_view(report.dollars)}};
  const json::object cut = cut_view(gateway, report);
  view.insert(cut.begin(), cut.end());
  add_channels(view, gateway.channels(report.to, custody::Side::kOutbox),
               [&](const ChannelId& to) { return outbox_view(api, report, to); });
  return view;
}

json::value inbound_view(const Gateway& gateway, const protocol::InboundReport& report) {
  json::object view{{"from", gateway.name_of(report.from)},
                    {"connected", report.connected && !is_silent(gateway, report)},
                    {"silent_ms", to_ms(silence_of(gateway, report))},
                    {"peer_clock_ahead_seconds", report.peer_clock_ahead.count()},
                    {"generations", report.generations},
                    {"undecodable", report.undecodable}};
  add_channels(view, gateway.channels(report.from, custody::Side::kInbox),
               [&](const ChannelId& from) { return inbox_view(gateway, report, from); });
  return view;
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

std::vector<std::string> keys_of(const network::Enrolment& enrolment) {
  constexpr size_t kMostKeys = 16;
  std::vector<crypto::PublicKey> keys = enrolment.keys;
  keys.insert(keys.end(), enrolment.former_keys.rbegin(), enrolment.former_keys.rend());
  std::vector<std::string> texts;
  for (size_t i = 0; i < std::min(keys.size(), kMostKeys); ++i) texts.push_back(to_hex(keys[i]));
  return texts;
}

SessionsReport sessions_report(const ApiState& api, std::optional<NodeId> peer) {
  const Gateway& gateway = api.gateway;
  const custody::DiskStats disk = gateway.stores().disk_stats();
  SessionsReport all{gateway.name_of(gateway.self()), gateway.map().version, disk.failure, disk.durable,
                     gateway_problems(gateway)};
  if (gateway.ties().reaches_no_coordinator()) {
    all.problems.emplace_back(
        "no coordinator answers. Batches still flow, but new maps and the ledger may wait: see "
        "`coordinator_unreachable` in the gateway's log");
  }
  // Such an inbox may hold nothing, and so have no row of its own.
  for (const ChannelId& from : gateway.stores().inboxes_left_in_doubt()) {
    if (!peer || from.peer == peer) all.problems.push_back(gateway.custody(from).inbox_stats(from).problem);
  }
  if (const Instant now = gateway.runtime().now(); api.folders)
    all.hot_folders = peer ? api.folders->about(*peer, gateway.map().network).view(now) : api.folders->view(now);
  for (const NodeId to : peer ? gateway.stores().outbox_peers() : gateway.outbound_peers()) {
    if (!peer || to == peer) all.sessions.push_back(SessionsReport::session(outbound_view(api, gateway.session(to))));
  }
  for (const protocol::InboundReport& report : gateway.inbound()) {
    if (!peer || report.from == peer)
      all.inbound.push_back(SessionsReport::inbound_session(inbound_view(gateway, report)));
  }
  const protocol::HealthReport health = gateway.endpoint().health();
  for (json::value& link : evidence_view(gateway, health.failing_links))
    all.failing_links.push_back(SessionsReport::failing_link(std::move(link)));
  for (const protocol::Suspect& suspect : health.suspects) {
    all.suspects.push_back(SessionsReport::suspect(
        {{"relay", gateway.name_of(suspect.relay)}, {"evidence", evidence_view(gateway, suspect.evidence)}}));
  }
  return all;
}

PeersReport peers_report(const Gateway& gateway) {
  PeersReport report{.gateway = gateway.name_of(gateway.self()),
                     .complete = !gateway.awaits_map(),
                     .map_version = gateway.map().version};
  const std::vector<NodeId> uncollected = gateway.inbound_peers();
  for (size_t i = 0; i < gateway.map().network.nodes().size(); ++i) {
    const auto peer = static_cast<NodeId>(i);
    const bool outbound = gateway.sends_to(peer);
    const bool inbound = gateway.receives_from(peer) || std::ranges::count(uncollected, peer) > 0;
    if (!outbound && !inbound) continue;
    report.peers.push_back(
        {gateway.name_of(peer), outbound, inbound, keys_of(gateway.map().enrolment(peer)),
         gateway.stores().serves(peer) && gateway.custody(peer).outbox_stats(peer).peer_is_stranger});
    PeersReport::Peer& listed = report.peers.back();
    const network::Network& network = gateway.map().network;
    if (const auto* session = network.find_session(gateway.self(), peer)) listed.outbound_channels = session->channels;
    if (gateway.stores().serves(peer)) {
      for (const ChannelId& from : gateway.channels(peer, custody::Side::kInbox)) {
        if (!from.name.empty()) listed.inbound_channels.push_back(from.name);
      }
    } else if (const auto* session = network.find_session(peer, gateway.self())) {
      listed.inbound_channels = session->channels;
    }
  }
  return report;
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
          {"ends_by_itself", fork->ends_by_itself},
          {"ends_if_sent_again", fork->ends_if_sent_again},
          {"agreed_through", fork->agreed_seq},
          {"receiver_through", fork->receiver_seq},
          {"in_doubt", std::move(in_doubt)}};
}

json::object in_channel(const std::string& channel, json::object view) {
  if (!channel.empty()) view["channel"] = channel;
  return view;
}

json::object batch_view(const custody::BatchInfo& batch) {
  json::object view{{"seq", batch.seq},
                    {"id", batch.id},
                    {"bytes", batch.bytes},
                    {"sha256", to_hex(batch.sha256)},
                    {"chain", to_hex(batch.chain)}};
  if (!batch.name.empty()) view["name"] = batch.name;
  if (const auto& time = batch.details.accepted_at) view["accepted_at"] = custody::to_text(*time);
  if (batch.details.more.empty()) return view;
  if (const auto properties = batch.details.properties(); !properties.empty())
    view["properties"] = json::value_from(properties);
  if (const auto time = batch.details.expires_at()) view["expires_at"] = custody::to_text(*time);
  if (is_stopped(batch.fate)) view["outcome"] = name_of(batch.fate);
  if (batch.fate == custody::Fate::kWithdrawn) view["withdrawn"] = true;
  return view;
}

json::object sent_view(const custody::SentBatch& sent) {
  constexpr std::array<std::string_view, 3> kStates{"pending", "receipted", "collected"};
  json::object view = batch_view(sent.batch);
  view["state"] = is_stopped(sent.batch.fate) ? name_of(sent.batch.fate) : kStates.at(static_cast<size_t>(sent.state));
  return view;
}

uint64_t sent_bytes(const custody::OutboxStats& outbox, const custody::SentBatch& sent) {
  if (sent.state != custody::SentBatch::State::kPending || sent.batch.seq < outbox.sending_seq) return sent.batch.bytes;
  return sent.batch.seq == outbox.sending_seq ? outbox.sending_bytes : 0;
}

json::object cut_view(const Gateway& gateway, const protocol::SessionReport& report) {
  json::array relays;
  for (const NodeId relay : report.cut) relays.emplace_back(gateway.name_of(relay));
  json::array links;
  for (const auto& [from, to] : report.cut_links) {
    links.push_back({{"from", gateway.name_of(from)}, {"to", gateway.name_of(to)}});
  }
  return {{"cut", std::move(relays)}, {"cut_links", std::move(links)}, {"cut_has_failed", report.cut_has_failed}};
}

std::string_view refusal_of_new(const ApiState& api, const protocol::SessionReport& report,
                                const std::string& channel) {
  if (const std::string_view code = standing_refusal(api.gateway, report, channel); !code.empty()) return code;
  return api.gateway.spool_is_full({report.to, channel}) ? "spool_full" : "";
}

}  // namespace relaymesh::gateway
