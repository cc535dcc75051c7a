#include "gateway/api/metrics.h"

#include "gateway/api/views.h"
#include "gateway/causes.h"
#include "io/new_and_delete.h"
#include "node/api.h"
#include "node/report_names.h"

namespace relaymesh::gateway {
namespace {

/// No bank can have this name.
constexpr std::string_view kOthers = "(others)";

/// Samples by peer. A hub's busiest peers have all of their own. The rest are summed, but for what an alert must name.
class ByPeer {
 public:
  using Label = std::pair<std::string_view, std::string_view>;

  ByPeer(io::Metrics& metrics, const Gateway& gateway) : metrics_(metrics) {
    std::map<NodeId, double> mbps;
    for (const network::Session& session : gateway.map().network.sessions()) {
      if (session.from == gateway.self()) mbps[session.to] += session.mbps;
      if (session.to == gateway.self()) mbps[session.from] += session.mbps;
    }
    std::vector<std::pair<NodeId, double>> peers(mbps.begin(), mbps.end());
    std::ranges::stable_sort(peers, std::greater(), &std::pair<NodeId, double>::second);
    for (size_t rank = gateway.settings().peers_in_metrics; rank < peers.size(); ++rank)
      others_.insert(gateway.name_of(peers[rank].first));
  }

  [[nodiscard]] bool has_its_own(Label peer) const { return !others_.contains(peer.second); }

  void write(std::string_view name, std::string_view help, double value, Label peer, Label more = {}) const {
    const auto write = name.ends_with("_total") ? &io::Metrics::counter : &io::Metrics::gauge;
    more.first.empty() ? (metrics_.*write)(name, help, value, {peer})
                       : (metrics_.*write)(name, help, value, {peer, more});
  }
  void add(std::string_view name, std::string_view help, double value, Label peer, Label more = {}) const {
    write(name, help, value, has_its_own(peer) ? peer : Label(peer.first, kOthers), more);
  }
  /// Summed over all peers, since each would take a dozen series.
  void add_waits(const custody::WaitCounts& waits, std::string_view channel) const {
    std::array<double, custody::WaitCounts::kBounds.size()> bounds{};
    std::ranges::transform(custody::WaitCounts::kBounds, bounds.begin(),
                           [](Duration wait) { return to_seconds(wait); });
    metrics_.histogram("outbox_receipt_wait_seconds", "From accepting a batch to having its outcome.", bounds,
                       waits.batches, waits.seconds, {{"channel", channel}});
  }

 private:
  io::Metrics& metrics_;
  std::set<std::string_view> others_;
};

/// Writes the samples of one peer, or of one of its named channels. Those have no further label.
class PeerMetrics {
 public:
  PeerMetrics(ByPeer& all, std::string_view label, std::string_view peer, std::string_view channel = {})
      : all_(all), peer_(label, peer), channel_(channel.empty() ? "" : "channel", channel) {}

  void sum(std::string_view name, std::string_view help, double value, ByPeer::Label more = {}) const {
    all_.add(name, help, value, peer_, more.first.empty() ? channel_ : more);
  }
  /// Never summed. A lesser peer has it only if it `matters`.
  void own(std::string_view name, std::string_view help, double value, bool matters, ByPeer::Label more = {}) const {
    if (matters || all_.has_its_own(peer_)) all_.write(name, help, value, peer_, more.first.empty() ? channel_ : more);
  }
  /// The same, for one that matters unless it is zero.
  void sign(std::string_view name, std::string_view help, double value, ByPeer::Label more = {}) const {
    own(name, help, value, value != 0, more);
  }

 private:
  ByPeer& all_;
  ByPeer::Label peer_;
  ByPeer::Label channel_;
};

void write_session(ByPeer& metrics, const ApiState& api, const protocol::SessionReport& report) {
  const Gateway& gateway = api.gateway;
  const PeerMetrics session(metrics, "to", gateway.name_of(report.to));
  // A session is in trouble if any of its channels is.
  bool is_forked = false;
  bool refuses = false;
  std::set<std::string_view> causes;
  for (const ChannelId& to : gateway.channels(report.to, custody::Side::kOutbox)) {
    is_forked |= gateway.state_name(to) == node::kForkedName;
    refuses |= !refusal_of_new(api, report, to.name).empty();
    if (const std::optional<Cause> cause = outbound_cause(gateway, report, to.name)) causes.insert(cause->code);
  }
  const std::string_view current = is_forked ? node::kForkedName : gateway.state_name(report.to);
  std::vector<std::string_view> states(node::kStateNames.begin(), node::kStateNames.end());
  if (current == kRemovedName) states.push_back(current);
  for (std::string_view state : states) {
    session.own("session_state", "1 for the state that the session is in.", state == current,
                state == current && state != node::name_of(protocol::SessionState::kProtected), {"state", state});
  }
  for (const std::string_view cause : causes) {
    session.sign("session_problem", "1 for what stands in the session's way.", 1, {"cause", cause});
  }
  if (report.held_by != protocol::Hold::kNone) {
    session.sum("session_held", "1 for what limits the session's pace.", 1, {"by", protocol::name(report.held_by)});
  }
  for (const auto& [name, part] : node::kBillParts) {
    session.sum("session_link_bytes_total", "Bytes on all links, by what they were for.", report.bytes.*part,
                {"part", name});
  }
  const Replans& replans = gateway.replans(report.to);
  session.sign("session_refusing", "1 while new batches are refused.", refuses);
  session.sign("session_peer_clock_ahead_seconds", "How far the peer's clock is out, if by a minute or more.",
               to_seconds(report.peer_clock_ahead));
  session.sum("session_aborted_streams_total", "Streams that one end could not go on with.", report.aborts.count);
  session.sum("session_billed_dollars_total", "The price of the session's bytes on all links.", report.dollars.total());
  session.own("session_round_trip_seconds", "From sending a generation to its acknowledgement.",
              to_seconds(report.round_trip), false);
  session.sum("session_doubts_total", "Times that tests have put the cut condition in doubt.", report.doubts);
  session.sum("session_doubt_seconds_total", "For how long it has been in doubt, or broken by failures.",
              to_seconds(report.time_in_doubt));
  session.sum("session_generations_total", "Generations sent.", report.generations);
  session.sum("session_resent_generations_total", "Generations sent again.", report.resent_generations);
  session.sum("session_replans_total", "Plans made because of a failure.", replans.count);
  session.sum("session_replan_seconds_total", "From learning of failures to using plans without them.",
              to_seconds(replans.total));
}

void write_outbox(ByPeer& metrics, const Gateway& gateway, const ChannelId& to) {
  const custody::OutboxStats stats = gateway.custody(to).outbox_stats(to);
  const PeerMetrics outbox(metrics, "to", gateway.name_of(to.peer), to.name);
  outbox.sign("outbox_pending_batches", "Accepted batches with no receipt.", gateway.backlog(to).pending_batches);
  outbox.sign("outbox_oldest_pending_seconds", "For how long the first of those has waited.",
              to_seconds(stats.oldest_pending_for));
  metrics.add_waits(stats.waits, to.name);
  outbox.sum("outbox_pending_bytes", "Bytes of accepted batches with no receipt.", stats.pending_bytes);
  outbox.sum("outbox_stored_bytes", "Bytes in the spool.", stats.stored_bytes);
  outbox.sum("outbox_catching_up", "1 while the sender has not compared chains since its start.", stats.catching_up);
  outbox.sum("outbox_accepted_batches_total", "Batches accepted.", stats.accepted_batches);
  outbox.sum("outbox_accepted_bytes_total", "Bytes of the batches accepted.", stats.accepted_bytes);
  outbox.sum("outbox_stopped_batches_total", "Batches that ended void or in doubt.", stats.stopped_batches);
  outbox.own("outbox_receipted_bytes_total", "Bytes of the batches that got a receipt.", stats.receipted_bytes,
             stats.last_seq > stats.receipted_seq);
  outbox.own("outbox_oldest_sent_bytes", "How much has left of the oldest pending batch, while it is being sent.",
             stats.sending_seq == stats.receipted_seq + 1 ? stats.sending_bytes : 0,
             stats.last_seq > stats.receipted_seq);
  outbox.sum("outbox_compression_saved_bytes_total", "Bytes that compression took out.", stats.compression_saved_bytes);
  outbox.sum("outbox_compression_would_save_bytes_total", "Bytes that compression would take out, if it were on.",
             stats.compression_would_save_bytes);
  outbox.sum("outbox_uncollected_batches", "Batches with receipts that the peer has not collected.",
             stats.receipted_seq - std::min(stats.receipted_seq, stats.collected_seq));
  outbox.sign("outbox_one_copy_batches", "Batches that only the peer holds, after this disk was lost.",
              stats.batches_to_fetch);
}

void write_inbox(ByPeer& metrics, const Gateway& gateway, const protocol::InboundReport& report,
                 const ChannelId& from) {
  const custody::InboxStats stats = gateway.custody(from).inbox_stats(from);
  const PeerMetrics inbox(metrics, "from", gateway.name_of(from.peer), from.name);
  inbox.sign("inbox_uncollected_batches", "Stored batches that the bank has not collected.",
             stats.last_seq - std::min(stats.last_seq, stats.collected_seq));
  inbox.own("inbox_collected_through", "The last batch that the bank has collected.", stats.collected_seq,
            stats.last_seq > stats.collected_seq);
  inbox.sum("inbox_stored_bytes", "Bytes in the inbox.", stats.stored_bytes);
  inbox.sign("inbox_full", "1 while the inbox has no room.", stats.full);
  inbox.sign("inbox_forked", "1 while the chains disagree.", stats.forked || stats.reader_forked);
  inbox.sum("inbox_received_batches_total", "Batches stored.", stats.received_batches);
  inbox.sum("inbox_received_bytes_total", "Bytes of the batches stored.", stats.received_bytes);
  if (from.name.empty())
    inbox.sign("inbox_undecodable_generations_total", "Generations refused and reported.", report.undecodable);
}

void write_folders(io::Metrics& metrics, ByPeer& by_peer, const FolderReport& report, const std::string& bank,
                   Instant now) {
  // They report to any one member of a group, so an alert must know which members belong together.
  metrics.gauge("folders_report_age_seconds", "Since the hot folders last reported.", to_seconds(now - report.time),
                {{"bank", bank}});
  for (const auto& [name, peer] : report.peers) {
    for (size_t i = 0; i < FolderReport::kCounts.size(); ++i) {
      const auto& [count, help] = FolderReport::kCounts[i];
      PeerMetrics(by_peer, "peer", name).sign(fmt::format("folders_{}", count), help, peer.counts[i]);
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
    metrics.gauge("group_member_has_leftovers", "1 for a member that keeps batches from before a takeover.",
                  member.has_leftovers, {{"member", std::to_string(member.member)}});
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

void write_refusals(io::Metrics& metrics, const ApiState& api) {
  for (const auto& [code, count] : api.refusals)
    metrics.counter("api_refusals_total", "Requests refused, by error code.", count, {{"code", code}});
}

/// What some workers have for the page.
struct Samples {
  /// Those that are summed as they are.
  io::Metrics metrics;
  protocol::HealthReport health;
  protocol::NodeCounters counters;
  std::optional<custody::DiskStats> disk;

  void add(Samples other) {
    metrics.add(other.metrics);
    node::add(health, std::move(other.health));
    if (disk && other.disk) gateway::add(*disk, std::move(*other.disk));
    counters.plans += other.counters.plans;
    for (const auto& [reason, frames] : other.counters.dropped_frames) counters.dropped_frames[reason] += frames;
    for (const protocol::LinkCounters& link : other.counters.links) {
      auto same = std::ranges::find(counters.links, link.neighbour, &protocol::LinkCounters::neighbour);
      if (same == counters.links.end()) same = counters.links.insert(same, {link.neighbour});
      same->up |= link.up;
      same->sent_bytes += link.sent_bytes;
      same->received_bytes += link.received_bytes;
      same->rejected_bytes += link.rejected_bytes;
      same->queued_bytes += link.queued_bytes;
    }
  }
};

Samples sample_worker(const Gateway& gateway) {
  const ApiState& api = *gateway.api;
  Samples samples;
  if (!gateway.stores().all().empty()) samples.disk = gateway.stores().disk_stats();
  if (&gateway != &api.control.front()) {
    write_refusals(samples.metrics, api);
    if (io::SmallHeap* heap = io::own_small_heap())
      samples.metrics.gauge("heap_bytes", node::kHeapHelp, heap->taken_bytes());
  }
  if (gateway.is_displaced()) return samples;
  ByPeer by_peer(samples.metrics, gateway);
  for (const NodeId to : gateway.outbound_peers()) {
    write_session(by_peer, api, gateway.session(to));
    for (const ChannelId& channel : gateway.channels(to, custody::Side::kOutbox))
      write_outbox(by_peer, gateway, channel);
  }
  for (const protocol::InboundReport& report : gateway.inbound()) {
    for (const ChannelId& channel : gateway.channels(report.from, custody::Side::kInbox))
      write_inbox(by_peer, gateway, report, channel);
  }
  samples.health = gateway.endpoint().health();
  samples.counters = gateway.endpoint().counters();
  return samples;
}

io::Metrics complete_page(Control& control, Samples all) {
  io::Metrics& metrics = all.metrics;
  const Gateway& gateway = control.front();
  const ApiState& api = *gateway.api;
  control.membership().write_metrics(metrics);
  metrics.gauge("gateway_displaced", "1 once a newer process has taken this gateway's place.", gateway.is_displaced());
  metrics.gauge("gateway_workers", "Loops that serve its peers.", control.workers().count());
  if (!gateway.is_displaced()) {
    all.add({.counters = control.switch_counters()});
    metrics.gauge("failing_links", "Links that this gateway has evidence against.", all.health.failing_links.size());
    for (const protocol::Suspect& suspect : all.health.suspects) {
      metrics.gauge("suspect_relay", "1 for a relay that this gateway suspects.", 1,
                    {{"relay", gateway.name_of(suspect.relay)}});
    }
    node::write_link_metrics(metrics, gateway.map(), all.counters, control.links().statistics());
    control.coordinator().write_metrics(metrics);
  }
  if (api.folders) {
    ByPeer by_peer(metrics, gateway);
    write_folders(metrics, by_peer, *api.folders, gateway.name_of(gateway.self()), gateway.runtime().now());
  }
  if (gateway.group() != nullptr) write_group(metrics, gateway.group()->report());
  if (all.disk) write_disk(metrics, *all.disk);
  metrics.gauge("api_held_bytes", "Counted for requests that wait and for unread answers.", api.budget.held_bytes());
  write_refusals(metrics, api);
  return std::move(metrics);
}

}  // namespace

void gather_metrics(Control& control, std::function<void(io::Metrics)> reply) {
  control.workers().sum(sample_worker, [&control, reply = std::move(reply)](Samples all) {
    reply(complete_page(control, std::move(all)));
  });
}

}  // namespace relaymesh::gateway
