#include "gateway/reporting/holdings.h"

namespace relaymesh::node {

Backlog backlog_of(const custody::Custody& custody, NodeId to) {
  custody::OutboxStats outbox = custody.outbox_stats(to);
  return {.to = to,
          .pending_batches = outbox.last_seq - std::min(outbox.last_seq, outbox.receipted_seq),
          .pending_bytes = outbox.pending_bytes,
          .acknowledged_bytes = outbox.receipted_bytes,
          .forked = outbox.forked,
          .receipted_seq = outbox.receipted_seq,
          .problem = std::move(outbox.problem),
          .lost_disk_ran_at = outbox.lost_disk_ran_at,
          .inherited = outbox.inherited,
          .tally = outbox.tally};
}

std::vector<Backlog> backlogs_of(const custody::Custody& custody) {
  std::vector<Backlog> all;
  for (const NodeId to : custody.outbox_peers()) all.push_back(backlog_of(custody, to));
  return all;
}

void describe_store(NodeStatus& status, const custody::Custody& custody) {
  for (const NodeId from : custody.inbox_peers()) {
    custody::InboxStats inbox = custody.inbox_stats(from);
    status.inboxes.push_back({from, inbox.forked, inbox.full,
                              inbox.last_seq - std::min(inbox.last_seq, inbox.collected_seq), std::move(inbox.problem),
                              inbox.reader_forked});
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
