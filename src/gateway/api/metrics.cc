#include "gateway/api/metrics.h"

#include "gateway/api/views.h"
#include "gateway/causes.h"
#include "node/api.h"
#include "node/report_names.h"

namespace relaymesh::gateway {
namespace {

/// Writes samples that are labelled with one peer.
class PeerMetrics {
 public:
  PeerMetrics(io::Metrics& metrics, std::string_view label, std::string_view peer)
      : metrics_(metrics), label_(label), peer_(peer) {}

  void counter(std::string_view name, std::string_view help, double value) const {
    metrics_.counter(name, help, value, {{label_, peer_}});
  }
  void gauge(std::string_view name, std::string_view help, double value) const {
    metrics_.gauge(name, help, value, {{label_, peer_}});
  }

 private:
  io::Metrics& metrics_;
  std::string_view label_;
  std::string_view peer_;
};

void write_session(io::Metrics& metrics, const ApiState& api, const protocol::SessionReport& report) {
  const Gateway& gateway = api.gateway;
  const std::string& to = gateway.name_of(report.to);
  const std::string_view current = gateway.state_name(report.to);
  std::vector<std::string_view> states(node::kStateNames.begin(), node::kStateNames.end());
  if (current == kRemovedName) states.push_back(current);
  for (std::string_view state : states) {
    metrics.gauge("session_state", "1 for the state that the session is in.", state == current,
                  {{"to", to}, {"state", state}});
  }
  if (const std::optional<Cause> cause = outbound_cause(gateway, report)) {
    metrics.gauge("session_problem", "1 for what stands in the session's way.", 1,
                  {{"to", to}, {"cause", cause->code}});
  }
  if (report.held_by != protocol::Hold::kNone) {
    metrics.gauge("session_held", "1 for what limits the session's pace.", 1,
                  {{"to", to}, {"by", protocol::name(report.held_by)}});
  }
  for (const auto& [name, part] : node::kBillParts) {
    metrics.counter("session_link_bytes_total", "Bytes on all links, by what they were for.", report.bytes.*part,
                    {{"to", to}, {"part", name}});
  }
  const PeerMetrics session(metrics, "to", to);
  const Replans& replans = gateway.replans(report.to);
  session.gauge("session_refusing", "1 while new batches are refused.", !refusal_of_new(api, report).empty());
  session.gauge("session_peer_clock_ahead_seconds", "How far the peer's clock is out, if by a minute or more.",
                to_seconds(report.peer_clock_ahead));
  session.counter("session_aborted_streams_total", "Streams that one end could not go on with.", report.aborts.count);
  session.counter("session_billed_dollars_total", "The price of the session's bytes on all links.",
                  report.dollars.total());
  session.gauge("session_round_trip_seconds", "From sending a generation to its acknowledgement.",
                to_seconds(report.round_trip));
  session.counter("session_doubts_total", "Times that tests have put the cut condition in doubt.", report.doubts);
  session.counter("session_doubt_seconds_total", "For how long it has been in doubt, or broken by failures.",
                  to_seconds(report.time_in_doubt));
  session.counter("session_generations_total", "Generations sent.", report.generations);
  session.counter("session_resent_generations_total", "Generations sent again.", report.resent_generations);
  session.counter("session_replans_total", "Plans made because of a failure.", replans.count);
  session.counter("session_replan_seconds_total", "From learning of failures to using plans without them.",
                  to_seconds(replans.total));
}

void write_outbox(io::Metrics& metrics, const Gateway& gateway, NodeId to) {
  const custody::OutboxStats stats = gateway.custody(to).outbox_stats(to);
  const PeerMetrics outbox(metrics, "to", gateway.name_of(to));
  outbox.gauge("outbox_pending_batches", "Accepted batches with no receipt.", gateway.backlog(to).pending_batches);
  outbox.gauge("outbox_pending_bytes", "Bytes of accepted batches with no receipt.", stats.pending_bytes);
  outbox.gauge("outbox_stored_bytes", "Bytes in the spool.", stats.stored_bytes);
  outbox.gauge("outbox_catching_up", "1 while the sender has not compared chains since its start.", stats.catching_up);
  outbox.counter("outbox_accepted_batches_total", "Batches accepted.", stats.accepted_batches);
  outbox.counter("outbox_accepted_bytes_total", "Bytes of the batches accepted.", stats.accepted_bytes);
  outbox.counter("outbox_receipted_bytes_total", "Bytes of the batches that got a receipt.", stats.receipted_bytes);
  outbox.counter("outbox_compression_saved_bytes_total", "Bytes that compression took out.",
                 stats.compression_saved_bytes);
  outbox.counter("outbox_compression_would_save_bytes_total", "Bytes that compression would take out, if it were on.",
                 stats.compression_would_save_bytes);
  outbox.gauge("outbox_uncollected_batches", "Batches with receipts that the peer has not collected.",
               stats.receipted_seq - std::min(stats.receipted_seq, stats.collected_seq));
  outbox.gauge("outbox_one_copy_batches", "Batches that only the peer holds, after this disk was lost.",
               stats.batches_to_fetch);
}

void write_inbox(io::Metrics& metrics, const Gateway& gateway, const protocol::InboundReport& report) {
  const custody::InboxStats stats = gateway.custody(report.from).inbox_stats(report.from);
  const PeerMetrics inbox(metrics, "from", gateway.name_of(report.from));
  inbox.gauge("inbox_uncollected_batches", "Stored batches that the bank has not collected.",
              stats.last_seq - std::min(stats.last_seq, stats.collected_seq));
  inbox.gauge("inbox_collected_through", "The last batch that the bank has collected.", stats.collected_seq);
  inbox.gauge("inbox_stored_bytes", "Bytes in the inbox.", stats.stored_bytes);
  inbox.gauge("inbox_full", "1 while the inbox has no room.", stats.full);
  inbox.gauge("inbox_forked", "1 while the chains disagree.", stats.forked || stats.reader_forked);
  inbox.counter("inbox_received_batches_total", "Batches stored.", stats.received_batches);
  inbox.counter("inbox_received_bytes_total", "Bytes of the batches stored.", stats.received_bytes);
  inbox.counter("inbox_undecodable_generations_total", "Generations refused and reported.", report.undecodable);
}

void write_folders(io::Metrics& metrics, const FolderReport& report, const std::string& bank, Instant now) {
  // They report to any one member of a group, so an alert must know which members belong together.
  metrics.gauge("folders_report_age_seconds", "Since the hot folders last reported.", to_seconds(now - report.time),
                {{"bank", bank}});
  for (const auto& [name, peer] : report.peers) {
    for (size_t i = 0; i < FolderReport::kCounts.size(); ++i) {
      const auto& [count, help] = FolderReport::kCounts[i];
      metrics.gauge(fmt::format("folders_{}", count), help, peer.counts[i], {{"peer", name}});
    }
  }
}

void write_group(io::Metrics& metrics, const group::GroupReport& report) {
  const node::GroupStatus status = group_status(report);
  const auto is_own = [&](const group::ShardReport& shard) {
    return shard.is_served && shard.record.owner == report.self;
  };
  metrics.gauge("group_caught_up", "1 once this member takes part in its group.", report.waits_for.empty());
  metrics.gauge("group_register_failing", "1 while etcd could not order a change of owner.",
                !report.register_problem.empty());
  metrics.gauge("group_owned_shards", "Shards that this member serves.", std::ranges::count_if(report.shards, is_own));
  metrics.gauge("group_unserved_shards", "Shards that no member serves.", status.unserved_shards);
  metrics.gauge("group_shards_with_one_copy", "Shards that only their owner has.", status.shards_with_one_copy);
  metrics.gauge("group_sites_at_risk", "1 while a group with sites might not survive the loss of one.",
                !report.site_problem.empty());
  metrics.counter("group_terms_begun_total", "Terms that this member has begun.", report.terms_begun);
  for (const group::MemberReport& member : report.members) {
    if (member.address.empty()) continue;
    metrics.gauge("group_member_answers", "1 for a member that this one hears.", member.answers,
                  {{"member", std::to_string(member.member)}});
    metrics.gauge("group_member_impaired", "1 for a member that runs, but leaves its shards to the others.",
                  !member.problem.empty(), {{"member", std::to_string(member.member)}});
  }
}

void write_disk(io::Metrics& metrics, const custody::DiskStats& disk) {
  metrics.gauge("store_durable", "0 if a reboot would lose the store, as on tmpfs.", disk.durable);
  metrics.gauge("disk_short", "1 while the store waits for space or descriptors.", disk.shortage.has_value());
  metrics.gauge("disk_failed", "1 after a failed write or sync.", disk.failure.has_value());
  metrics.gauge("disk_free_bytes", "Room left on the store's file system.", disk.free_bytes);
  metrics.counter("disk_commits_total", "Groups of writes that were synced.", disk.commits);
  for (const auto& [name, use] :
       {std::pair("spool_bytes", disk.spool_bytes), std::pair("spool_names", disk.spool_names),
        std::pair("inbox_bytes", disk.inbox_bytes), std::pair("inbox_names", disk.inbox_names)}) {
    metrics.gauge("store_limit", "The most that the store may hold.", use.limit, {{"limit", name}});
    metrics.gauge("store_limit_used", "How much of that it holds.", use.used, {{"limit", name}});
  }
}

void write_transport(io::Metrics& metrics, const ApiState& api, const Transport& transport) {
  const Gateway& gateway = api.gateway;
  const protocol::Endpoint& endpoint = *transport.endpoint;
  for (const NodeId to : gateway.outbound_peers()) {
    write_session(metrics, api, gateway.session(to));
    write_outbox(metrics, gateway, to);
  }
  for (const protocol::InboundReport& report : gateway.inbound()) write_inbox(metrics, gateway, report);
  const protocol::HealthReport health = endpoint.health();
  metrics.gauge("failing_links", "Links that this gateway has evidence against.", health.failing_links.size());
  for (const protocol::Suspect& suspect : health.suspects) {
    metrics.gauge("suspect_relay", "1 for a relay that this gateway suspects.", 1,
                  {{"relay", gateway.name_of(suspect.relay)}});
  }
  node::write_link_metrics(metrics, gateway.map(), endpoint.counters(), transport.links->statistics());
  transport.coordinator->write_metrics(metrics);
}

}  // namespace

void write_metrics(io::Metrics& metrics, const ApiState& api) {
  const Gateway& gateway = api.gateway;
  gateway.membership().write_metrics(metrics);
  const Transport* transport = gateway.transport();
  metrics.gauge("gateway_displaced", "1 once a newer process has taken this gateway's place.", transport == nullptr);
  if (transport != nullptr) write_transport(metrics, api, *transport);
  if (api.folders) write_folders(metrics, *api.folders, gateway.name_of(gateway.self()), gateway.runtime().now());

  if (gateway.group() != nullptr) write_group(metrics, gateway.group()->report());
  if (!gateway.stores().all().empty()) write_disk(metrics, gateway.stores().disk_stats());
  for (const auto& [code, count] : api.refusals) {
    metrics.counter("api_refusals_total", "Requests refused, by error code.", count, {{"code", code}});
  }
}

}  // namespace relaymesh::gateway
