#include "gateway/reporting/holdings.h"

namespace relaymesh::node {

namespace {

/// The first stands.
void note_problem(std::string& of_session, const std::string& channel, const std::string& problem, bool is_forked) {
  if (!of_session.empty()) return;
  if (channel.empty()) {
    of_session = problem;
  } else if (is_forked || !problem.empty()) {
    of_session = fmt::format("in channel {}, {}", channel, is_forked ? "the chains disagree" : problem);
  }
}

void add(InboxStatus& session, const std::string& channel, const custody::InboxStats& inbox) {
  session.forked |= inbox.forked;
  session.reader_forked |= inbox.reader_forked;
  session.full |= inbox.full;
  session.uncollected_batches += inbox.last_seq - std::min(inbox.last_seq, inbox.collected_seq);
  note_problem(session.problem, channel, inbox.problem, inbox.forked);
}

}  // namespace

void add(Backlog& session, const Backlog& channel) {
  session.pending_batches += channel.pending_batches;
  session.pending_bytes += channel.pending_bytes;
  session.acknowledged_bytes += channel.acknowledged_bytes;
  session.receipted_seq += channel.receipted_seq;
  session.packed_bytes += channel.packed_bytes;
  session.saved_bytes += channel.saved_bytes;
  session.forked |= channel.forked;
  note_problem(session.problem, channel.channel, channel.problem, channel.forked);
}

Backlog backlog_of(const custody::Custody& custody, const ChannelId& to) {
  const custody::OutboxStats outbox = custody.outbox_stats(to);
  return {.to = to.peer,
          .pending_batches = outbox.last_seq - std::min(outbox.last_seq, outbox.receipted_seq),
          .pending_bytes = outbox.pending_bytes,
          .acknowledged_bytes = outbox.receipted_bytes,
          .forked = outbox.forked,
          .receipted_seq = outbox.receipted_seq,
          .problem = outbox.problem,
          .lost_disk_ran_at = outbox.lost_disk_ran_at,
          .inherited = outbox.inherited,
          .tally = outbox.tally,
          .channel = to.name,
          .is_held = outbox.peer_full || !outbox.problem.empty(),
          .packed_bytes = outbox.streamed_bytes - outbox.compression_saved_bytes,
          .saved_bytes = outbox.compression_saved_bytes};
}

std::vector<Backlog> backlogs_of(const custody::Custody& custody) {
  std::vector<Backlog> all;
  for (const NodeId to : custody.outbox_peers()) {
    all.push_back(backlog_of(custody, to));
    for (const std::string& name : custody.named_channels(to, custody::Side::kOutbox))
      all.push_back(backlog_of(custody, {to, name}));
  }
  return all;
}

void describe_store(NodeStatus& status, const custody::Custody& custody) {
  for (const NodeId from : custody.inbox_peers()) {
    InboxStatus& session = status.inboxes.emplace_back(InboxStatus{from});
    add(session, "", custody.inbox_stats(from));
    for (const std::string& name : custody.named_channels(from, custody::Side::kInbox))
      add(session, name, custody.inbox_stats({from, name}));
  }
  const custody::DiskStats disk = custody.disk_stats();
  if (const std::optional<std::string>& trouble = disk.failure ? disk.failure : disk.shortage) {
    status.stores_nothing = true;
    status.problem = *trouble;
  } else if (!disk.durable && status.problem.empty()) {
    status.problem = "its store is in memory, so a reboot loses batches that have receipts";
  }
}

}  // namespace relaymesh::node
