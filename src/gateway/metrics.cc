#include "gateway/metrics.h"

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

void write_session(io::Metrics& metrics, const Gateway& gateway, const protocol::SessionReport& report) {
  const std::string& to = gateway.name_of(report.to);
  const std::string_view current = gateway.state_name(report.to);
  for (std::string_view state : node::kStateNames) {
    metrics.gauge("session_state", "1 for the state that the session is in.", state == current,
                  {{"to", to}, {"state", state}});
  }
  for (const auto& [name, part] : node::kBillParts) {
    metrics.counter("session_link_bytes_total", "Bytes on all links, by what they were for.", report.bytes.*part,
                    {{"to", to}, {"part", name}});
  }
  const PeerMetrics session(metrics, "to", to);
  const Replans& replans = gateway.replans(report.to);
  session.counter("session_billed_dollars_total", "The price of the session's bytes on all links.",
                  report.dollars.total());
  session.gauge("session_round_trip_seconds", "From sending a generation to its acknowledgement.",
                to_seconds(report.round_trip));
  session.counter("session_generations_total", "Generations sent.", report.generations);
  session.counter("session_resent_generations_total", "Generations sent again.", report.resent_generations);
  session.counter("session_replans_total", "Plans made because of a failure.", replans.count);
  session.counter("session_replan_seconds_total", "From learning of failures to using plans without them.",
                  to_seconds(replans.total));
}

void write_outbox(io::Metrics& metrics, const Gateway& gateway, NodeId to) {
  const custody::OutboxStats stats = gateway.custody().outbox_stats(to);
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
}

void write_inbox(io::Metrics& metrics, const Gateway& gateway, const protocol::InboundReport& report) {
  const custody::InboxStats stats = gateway.custody().inbox_stats(report.from);
  const PeerMetrics inbox(metrics, "from", gateway.name_of(report.from));
  inbox.gauge("inbox_uncollected_batches", "Stored batches that the bank has not collected.",
              stats.last_seq - std::min(stats.last_seq, stats.collected_seq));
  inbox.gauge("inbox_stored_bytes", "Bytes in the inbox.", stats.stored_bytes);
  inbox.gauge("inbox_full", "1 while the inbox has no room.", stats.full);
  inbox.gauge("inbox_forked", "1 while the chains disagree.", stats.forked);
  inbox.counter("inbox_received_batches_total", "Batches stored.", stats.received_batches);
  inbox.counter("inbox_received_bytes_total", "Bytes of the batches stored.", stats.received_bytes);
  inbox.counter("inbox_undecodable_generations_total", "Generations refused and reported.", report.undecodable);
}

void write_transport(io::Metrics& metrics, const Gateway& gateway, const Transport& transport) {
  const protocol::Endpoint& endpoint = *transport.endpoint;
  for (const protocol::SessionReport& report : endpoint.sessions()) {
    write_session(metrics, gateway, report);
    write_outbox(metrics, gateway, report.to);
  }
  for (const protocol::InboundReport& report : endpoint.inbound()) write_inbox(metrics, gateway, report);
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

void write_metrics(io::Metrics& metrics, const Gateway& gateway, const RefusalCounts& refusals) {
  gateway.membership().write_metrics(metrics);
  const Transport* transport = gateway.transport();
  metrics.gauge("gateway_displaced", "1 once a newer process has taken this gateway's place.", transport == nullptr);
  if (transport != nullptr) write_transport(metrics, gateway, *transport);

  const custody::DiskStats disk = gateway.custody().disk_stats();
  metrics.gauge("disk_failed", "1 after a failed write or sync.", disk.failure.has_value());
  metrics.gauge("disk_free_bytes", "Room left on the store's file system.", disk.free_bytes);
  metrics.counter("disk_commits_total", "Groups of writes that were synced.", disk.commits);
  for (const auto& [code, count] : refusals) {
    metrics.counter("api_refusals_total", "Requests refused, by error code.", count, {{"code", code}});
  }
}

}  // namespace relaymesh::gateway
