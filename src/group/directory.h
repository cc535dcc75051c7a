#pragma once

#include <bitset>
#include <map>
#include <optional>

#include "base/result.h"
#include "group/types.h"

// What may be done to the list of members.

namespace relaymesh::group {

/// Adds one of version zero if there is none.
Listing& listing_of(Directory& directory, MemberId member);

Directory merged(Directory directory, const Directory& other);

/// Adds a member or changes its address, or with no address removes it.
Result<Directory> changed(Directory directory, MemberId member, const std::optional<std::string>& address);

/// The group as one member sees it.
struct Census {
  struct Present {
    bool has_caught_up = false;
    bool is_full = false;
    uint64_t free_bytes = 0;
    std::bitset<kShards> copies;
    std::bitset<kShards> counted_copies;  ///< By rule 7.
  };

  std::map<MemberId, Present> present;
  std::array<Record, kShards> records;
  std::array<uint64_t, kShards> batch_bytes{};
  std::array<double, kShards> weights{};
};

/// Refuses a change of one member that would stop a shard, keep one stopped, or overfill a disk.
Status check_change(const Census& census, const Members& before, const Members& after);

}  // namespace relaymesh::group
