#include "custody/recovery/old_peers.h"

namespace relaymesh::custody {

std::optional<ChannelLists> lists_for_old_peer(const Books& books, const Book& book) {
  if (!book.channel().empty()) return std::nullopt;
  ChannelLists lists;
  const Book* unnamed = books.find({Side::kOutbox, book.peer()});
  for (const Book* outbox : unnamed != nullptr ? books.session_of(*unnamed) : std::vector<const Book*>()) {
    if (outbox->receipted() > outbox->collected()) lists.uncollected[outbox->channel()] = outbox->receipted();
    if (outbox != &book && outbox->collected() > 0) lists.collected[outbox->channel()] = outbox->collected();
  }
  // A position adds its own channel.
  const bool fits = std::max(lists.uncollected.size(), lists.collected.size() + 1) <= kMostListedChannels;
  return fits ? std::optional(lists) : std::nullopt;
}

}  // namespace relaymesh::custody
