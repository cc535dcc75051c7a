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

ByChannel departed_channels(const StoreContext& context, const Book& book) {
  ByChannel departed;
  const network::Network& network = context.map->network;
  const std::optional<NodeId> peer = network.find_node(book.peer());
  const network::Session* session = peer ? network.find_session(context.credentials.self, *peer) : nullptr;
  if (!book.channel().empty() || session == nullptr) return departed;
  for (const Book* other : context.books->session_of(book)) {
    if (other == &book || other->forked() || other->receipted() <= other->collected()) continue;
    if (!session->has_channel(other->channel()) && departed.size() < kMostListedChannels)
      departed[other->channel()] = other->receipted();
  }
  return departed;
}

}  // namespace relaymesh::custody
