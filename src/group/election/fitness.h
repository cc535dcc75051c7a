#pragma once

#include "group/election/directory.h"

// What a member needs, beside a process that answers, before the group can count on it. Each check names the first
// lack. All `members` are present in the census.

namespace relaymesh::group {

/// Those that are listed, and have caught up.
Members voters_in(const Census& census, const Directory& directory);

/// They hear each other, and their disks answer.
Status check_can_vote(const Census& census, const Members& members);

/// Each that would claim a shard, as no witness does.
Status check_can_use_register(const Census& census, const Directory& directory, const Members& members);

/// Any of them could take another's shards at once, and serve them as well, even if a node of the register went too.
Status check_can_stand_in(const Census& census, const Directory& directory, const Members& members);

}  // namespace relaymesh::group
