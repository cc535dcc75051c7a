#pragma once

#include "group/election/directory.h"

// The decisions of a takeover, by rules 14 to 16.

namespace relaymesh::group {

/// The directory in which the members that answer go on alone. It is refused unless `stopped` are just the others, and
/// some shard could not change its owner without them.
Result<Directory> taken_over(Directory directory, const Census& census, MemberId self, const Members& stopped,
                             WallTime now);

/// With that member listed again, if it was left behind.
Directory rejoined(Directory directory, MemberId member);

/// What ranks the group at its peers. Before any takeover it follows from the time of the founding, so that a new group
/// outranks an earlier one's takeovers.
uint64_t era_at_peers(const Directory& directory);

/// Every survivor works this out for each shard from the same inventories.
struct Inheritance {
  Record record;
  /// The owner's copy may be anything, or missing. If it is not sound, the shard starts empty.
  bool is_unproven = false;
  /// No survivor has the bytes of some of its batches. It goes on without those.
  bool is_damaged = false;
  /// Their copies may have batches that the owner's lacks.
  Members have_leftovers;
};

Inheritance inheritance_of(ShardId shard, const Directory& directory, const std::map<MemberId, Inventory>& inventories);

}  // namespace relaymesh::group
