#pragma once

#include "custody/context.h"

// A channel that has left the map has no handshake in which to compare chains. So its sender says on the sessions that
// remain how far each channel's receipts go, and a receiver judges its disk by that.

namespace relaymesh::custody {

/// For this book's channel to tell its peer. Nothing for a named channel, or if the list would be too long.
std::optional<Uncollected> uncollected_to_tell(const Context& context, const Book& book);
/// The named channels of this outbox's session that have left the map. None for a named channel.
Uncollected departed_channels(const Context& context, const Book& book);
/// Whether a head question on this outbox should ask for the peer's list.
bool wants_uncollected(const Context& context, const Book& book);
/// What came on this book's channel.
void note_uncollected(Context& context, const Book& book, std::optional<Uncollected> told);

/// The same for collections, which an old disk would otherwise give its bank again. It leaves room for this book's own.
CollectedThrough collections_to_tell(const Context& context, const Book& book);
void note_collections(Context& context, const Book& book, CollectedThrough told);
/// How far this inbox's sender has said that it was collected. Nothing while it may yet say, and zero if it cannot.
std::optional<uint64_t> told_collection(const Context& context, const Book& inbox);

/// Whether the bank's staff have ended all doubt about that peer's departed channels.
bool is_settled_by_staff(const Context& context, const std::string& peer);

}  // namespace relaymesh::custody
