#pragma once

#include "custody/context.h"

// What fits in the spool and the inbox. Copies that are only retained give way to new batches, oldest first.

namespace relaymesh::custody {

enum class Lack { kNothing, kDisk, kShare };
/// Properties keep out only new batches. Bytes that are fetched back did fit beside those that came before them.
enum class Arrival : uint8_t { kNew, kFetchedBack };

/// Makes room for a batch of `bytes`, of which the book's share already counts `counted`. If it cannot, it says why,
/// and lets go of nothing. Otherwise it calls `take`, which reserves the room before another loop can see it as free.
/// Another loop's copies count as gone at once, and that loop is told to let go of them.
Lack make_room(StoreContext& context, Book& book, uint64_t bytes, uint64_t counted, const Task& take,
               Arrival arrival = Arrival::kNew);

/// How much of the disk must come free, beyond the retained copies, before an empty inbox can take a batch of `bytes`,
/// of which `unpromised` have no room yet. Zero if that would not let it in.
uint64_t disk_shortfall(const StoreContext& context, uint64_t bytes, uint64_t unpromised);

/// Tells the process's other loops what they need to know of these books.
void publish_findings(Commons& commons);

/// Whether the session's share has room for bytes that another outbox already holds.
bool may_share(const StoreContext& context, const Book& book, uint64_t bytes);

/// For batches that were given room, which other programs may have taken since. Returns whether they may go on.
bool make_headroom(StoreContext& context);

/// For names that come back from a peer, which would otherwise take what the journal sets aside for collections.
/// Returns whether they may be written.
bool make_room_for_learned_names(StoreContext& context, uint64_t names);
inline constexpr Duration kRoomRetryInterval = 1s;

/// Lets go of the copies that the store's grant has no room for. Returns `Yield::retained`.
uint64_t limit_retention(StoreContext& context);

/// Beside those that the book has.
bool names_fit(const StoreContext& context, const Book& book, uint64_t names);

/// An inbox's names only serve recovery and look-ups, so it forgets collected ones early. Returns whether they fit.
bool make_room_for_inbox_names(StoreContext& context, Book& book, uint64_t names);

/// The most names that the book keeps of those that it gets back from its peer.
uint64_t most_names(const StoreContext& context, const Book& book);

/// For one side of this disk.
LargestBatch largest_batch(const StoreContext& context, Side side);

/// The most that one session may take of a limit on the spool.
uint64_t largest_share_of_spool(const StoreContext& context, uint64_t limit);

}  // namespace relaymesh::custody
