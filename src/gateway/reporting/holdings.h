#pragma once

#include "custody/custody.h"
#include "node/status.h"

// What a store holds, as the coordinator is told it. Sessions that have left the map are included.

namespace relaymesh::node {

Backlog backlog_of(const custody::Custody& custody, const ChannelId& to);
/// One for each channel.
std::vector<Backlog> backlogs_of(const custody::Custody& custody);
/// Adds a channel's to its session's.
void add(Backlog& session, const Backlog& channel);
/// Adds the inboxes and any trouble with the disk. Call it for each of a gateway's stores.
void describe_store(NodeStatus& status, const custody::Custody& custody);

}  // namespace relaymesh::node
