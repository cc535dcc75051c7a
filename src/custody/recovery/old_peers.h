#pragma once

#include "custody/context.h"
#include "custody/messages.h"

// Release 0.4.1 reads no tombstone. It learns of a channel that has left the map on the unnamed channels that remain:
// a receiver from the sender's lists, and a sender from a mark that the status carries. All that can go with support
// for that release.

namespace relaymesh::custody {

/// Nothing for a book of a named channel.
std::optional<ChannelLists> lists_for_old_peer(const Books& books, const Book& book);

/// The named channels of this outbox's session that have left the map, each with its last receipt if that is not
/// collected. None for a book of a named channel.
ByChannel departed_channels(const StoreContext& context, const Book& book);

}  // namespace relaymesh::custody
