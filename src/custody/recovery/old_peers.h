#pragma once

#include "custody/books.h"
#include "custody/messages.h"

namespace relaymesh::custody {

/// A receiver of 0.4.1 reads no tombstone, and judges its disk by what the sender says of each channel on the sessions
/// that remain. This is that word, for a book of an unnamed channel. It can go with support for that release.
std::optional<ChannelLists> lists_for_old_peer(const Books& books, const Book& book);

}  // namespace relaymesh::custody
