#include "group/election/directory.h"

#include <fmt/ranges.h>

#include <span>

#include "group/election/placement.h"

namespace relaymesh::group {
namespace {

Record latest_record(const Census& census, ShardId shard) {
  Record latest;
  for (const auto& [member, said] : census.present) {
    if (said.shards[shard].record.term > latest.term) latest = said.shards[shard].record;
  }
  return latest;
}

uint64_t batch_bytes(const Census& census, ShardId shard) {
  uint64_t bytes = census.batch_bytes[shard];
  for (const auto& [member, said] : census.present) bytes = std::max(bytes, said.shards[shard].batch_bytes);
  return bytes;
}

/// Each roster must vote the leaver out, and the members that stay must be able to vote without it.
Status check_votes(const Census& census, const Members& after, MemberId leaver) {
  Members absent;
  for (const MemberId member : after) {
    if (!census.present.contains(member)) absent.insert(member);
  }
  // One that has restarted waits for all who are listed (rule 5).
  const auto will_vote = [&](MemberId member) {
    return census.present.contains(member) && (census.present.at(member).has_caught_up || absent.empty());
  };
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const Record record = latest_record(census, shard);
    Members rest = record.roster;
    if (rest.size() > kCopies) rest.erase(leaver);
    if (is_majority(record.former, will_vote) && is_majority(record.roster, will_vote) &&
        is_majority(rest, will_vote) && is_majority(after, will_vote))
      continue;
    if (absent.empty()) return fail("an earlier change of members has yet to end. See `relaymesh group status`");
    return fail("too few members answer for the group to go on without member {}. Start member {} first", leaver,
                fmt::join(absent, " or "));
  }
  return {};
}

/// One that leaves while it is absent takes its copies with it.
Status check_holders(const Census& census, MemberId leaver) {
  if (census.present.contains(leaver)) return {};
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const Record record = latest_record(census, shard);
    if (!record.is_held_by(leaver)) continue;
    const auto other = census.present.find(record.other_holder(leaver));
    if (other != census.present.end() && other->second.shards[shard].holding.counts_for(record)) continue;
    return fail("member {} may have the only copy of shard {}. Start it first{}", leaver, shard,
                other == census.present.end() && record.second != 0
                    ? fmt::format(", or member {}", record.other_holder(leaver))
                    : "");
  }
  return {};
}

Status check_room(const Census& census, const Members& before, const Members& after) {
  const Placement now = place_shards(before, census.weights);
  const Placement then = place_shards(after, census.weights);
  for (const auto& [member, present] : census.present) {
    // A full one takes no copies, and a newcomer may be the remedy.
    if (present.health.is_full && before.contains(member) && after.size() > before.size()) continue;
    const auto is_wanted = [id = member](const std::vector<MemberId>& order) {
      return std::ranges::count(copy_keepers(order), id) > 0;
    };
    bool gains = false;
    uint64_t lacked = 0;  // With the copies that an earlier change has yet to give it.
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (!is_wanted(then[shard]) || present.shards[shard].holding.exists) continue;
      gains = gains || !is_wanted(now[shard]);
      lacked += batch_bytes(census, shard);
    }
    if (!gains || has_room_for_copies(present.free_bytes, lacked)) continue;
    return fail(
        "member {} would need {} MiB free for its new copies, and has {}. Give it more room, or wait until batches "
        "have been collected and let go of",
        member, ((lacked + kLeastRoomAfterCopies) >> 20) + 1, present.free_bytes >> 20);
  }
  return {};
}

}  // namespace

Listing& listing_of(Directory& directory, MemberId member) {
  const auto found = std::ranges::lower_bound(directory.listings, member, {}, &Listing::member);
  return found != directory.listings.end() && found->member == member ? *found
                                                                      : *directory.listings.insert(found, {member});
}

Directory merged(Directory directory, const Directory& other) {
  for (const Listing& theirs : other.listings) {
    Listing& own = listing_of(directory, theirs.member);
    if (std::tie(own.version, own) < std::tie(theirs.version, theirs)) own = theirs;
  }
  return directory;
}

Result<Directory> changed(Directory directory, MemberId member, const std::optional<std::string>& address) {
  if (member == 0 || member > kMaxMembers) return fail("members are numbered from 1 to {}", kMaxMembers);
  Listing& listing = listing_of(directory, member);
  if (address) {
    listing = {member, *address, false, listing.version};
  } else if (listing.version == 0 || listing.is_removed) {
    return fail("the group has no member {}", member);
  } else if (directory.members().size() <= kCopies) {
    return fail("a group keeps {} members or more. Add another first", kCopies);
  } else {
    listing.is_removed = true;
  }
  ++listing.version;
  return directory;
}

Status check_change(const Census& census, const Members& before, const Members& after) {
  for (const MemberId member : before) {
    if (after.contains(member)) continue;
    RM_TRY(check_votes(census, after, member));
    RM_TRY(check_holders(census, member));
  }
  return check_room(census, before, after);
}

}  // namespace relaymesh::group
