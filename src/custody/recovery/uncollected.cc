#include "custody/recovery/uncollected.h"

namespace relaymesh::custody {

std::optional<Uncollected> uncollected_to_tell(const Context& context, const Book& book) {
  if (!book.channel().empty()) return std::nullopt;
  Uncollected uncollected;
  for (const Book& other : context.books->all()) {
    if (other.side() == Side::kOutbox && other.peer() == book.peer() && other.receipted() > other.collected())
      uncollected[other.channel()] = other.receipted();
  }
  return uncollected.size() <= kMostUncollectedChannels ? std::optional(uncollected) : std::nullopt;
}

Uncollected departed_channels(const Context& context, const Book& book) {
  Uncollected departed;
  if (!book.channel().empty()) return departed;
  const network::Network& network = context.map->network;
  for (const Book* other : context.books->session_of(book)) {
    if (other == &book || other->forked() || other->receipted() <= other->collected()) continue;
    const std::optional<NodeId> peer = network.find_node(book.peer());
    const network::Session* session = peer ? network.find_session(context.credentials.self, *peer) : nullptr;
    if (session != nullptr && !session->has_channel(other->channel()) && departed.size() < kMostUncollectedChannels)
      departed[other->channel()] = other->receipted();
  }
  return departed;
}

bool wants_uncollected(const Context& context, const Book& book) {
  return !context.options.commons && book.channel().empty() && !context.uncollected.contains(book.peer());
}

void note_uncollected(Context& context, const Book& book, std::optional<Uncollected> told) {
  if (!told || context.options.commons) return;
  if (book.side() == Side::kOutbox) {
    if (!wants_uncollected(context, book)) return;
    // A bank that only receives may end a doubt, but must not hold up this one's polls by raising one.
    const auto raises_doubt = [&](const auto& channel) {
      const auto* inbox =
          static_cast<const InboxBook*>(context.books->find({Side::kInbox, {book.peer(), channel.first}}));
      return inbox == nullptr || (!inbox->is_open() && inbox->last() < channel.second);
    };
    if (std::ranges::any_of(*told, raises_doubt)) return;
  }
  const auto [known, is_new] = context.uncollected.try_emplace(book.peer());
  known->second = std::move(*told);
  if (is_new) context.on_uncollected(book.peer());
}

bool is_settled_by_staff(const Context& context, const std::string& peer) {
  return std::ranges::count(context.options.settled_peers, peer) > 0;
}

}  // namespace relaymesh::custody
