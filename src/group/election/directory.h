#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "group/messages.h"

// What may be done to the list of members.

namespace relaymesh::group {

/// Adds one of version zero if there is none.
Listing& listing_of(Directory& directory, MemberId member);

Directory merged(Directory directory, const Directory& other);

/// As `Member::change_member`.
Result<Directory> changed(Directory directory, const Listing& wanted);

/// The group as one member sees it.
struct Census {
  std::map<MemberId, Heartbeat> present;
  /// As last heard, for a shard that has no owner now.
  std::array<uint64_t, kShards> batch_bytes{};
  std::array<double, kShards> weights{};
  Members too_old;  ///< They run, but are not heard. See `Heartbeat::is_too_old`.
};

std::string too_old_problem(MemberId member);

Record latest_record(const Census& census, ShardId shard);

/// Refuses a change of one member that would stop a shard, keep one stopped, overfill a disk, or add a member that is
/// too old.
Status check_change(const Census& census, const Directory& before, const Directory& after);

}  // namespace relaymesh::group
