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
  if (!told) return;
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

CollectedThrough collections_to_tell(const Context& context, const Book& book) {
  CollectedThrough collected;
  const Book* outbox = book.channel().empty() ? context.books->find({Side::kOutbox, book.peer()}) : nullptr;
  if (outbox == nullptr) return collected;
  for (const Book* other : context.books->session_of(*outbox)) {
    if (other != &book && other->collected() > 0 && collected.size() + 1 < kMostUncollectedChannels)
      collected[other->channel()] = other->collected();
  }
  return collected;
}

void note_collections(Context& context, const Book& book, CollectedThrough told) {
  if (book.channel().empty()) context.collected_through[book.peer()].merge(told);
}

std::optional<uint64_t> told_collection(const Context& context, const Book& inbox) {
  if (const auto told = context.collected_through.find(inbox.peer()); told != context.collected_through.end())
    return told->second.contains(inbox.channel()) ? told->second.at(inbox.channel()) : 0;
  const network::Network& network = context.map->network;
  const NodeId self = context.credentials.self;
  const std::optional<NodeId> peer = network.find_node(inbox.peer());
  const bool may_say = peer && !context.map->enrolment(*peer).keys.empty() &&
                       (network.find_session(*peer, self) != nullptr || network.find_session(self, *peer) != nullptr);
  return may_say ? std::nullopt : std::optional<uint64_t>(0);
}

bool is_settled_by_staff(const Context& context, const std::string& peer) {
  return std::ranges::count(context.options.settled_peers, peer) > 0;
}

}  // namespace relaymesh::custody
