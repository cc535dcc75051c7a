#include "group/election/directory.h"

#include <fmt/ranges.h>

#include <span>

#include "base/too_old.h"
#include "group/election/placement.h"

namespace relaymesh::group {
namespace {

uint64_t batch_bytes(const Census& census, ShardId shard) {
  uint64_t bytes = census.batch_bytes[shard];
  for (const auto& [member, said] : census.present) bytes = std::max(bytes, said.shards[shard].batch_bytes);
  return bytes;
}

/// One that has restarted waits for all who are listed (rule 5).
bool will_take_part(const Census& census, const Members& listed, MemberId member) {
  const auto is_present = [&](MemberId one) { return census.present.contains(one); };
  return is_present(member) && (census.present.at(member).has_caught_up || std::ranges::all_of(listed, is_present));
}

/// Each roster must vote the leaver out, and the members that stay must be able to vote without it.
Status check_votes(const Census& census, const Members& after, MemberId leaver) {
  Members absent;
  for (const MemberId member : after) {
    if (!census.present.contains(member)) absent.insert(member);
  }
  const auto will_vote = [&](MemberId member) { return will_take_part(census, after, member); };
  // Those that replace a lost site can catch up only once all of its members have been removed.
  const auto may_vote = [&](MemberId member) {
    return census.present.contains(leaver) ? will_vote(member) : census.present.contains(member);
  };
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const Record record = latest_record(census, shard);
    Members rest = record.roster;
    if (rest.size() > kCopies) rest.erase(leaver);
    if (is_majority(record.former, will_vote) && is_majority(record.roster, will_vote) &&
        is_majority(rest, will_vote) && is_majority(after, may_vote))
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

/// A majority may be mostly witnesses.
Status check_keepers(const Census& census, const Directory& after, MemberId leaver) {
  const auto can_hold = [&](MemberId member) { return will_take_part(census, after.members(), member); };
  if (!census.present.contains(leaver) || std::ranges::count_if(after.keepers(), can_hold) >= 2) return {};
  return fail("without member {}, fewer than two that hold batches would take part. Start another first", leaver);
}

/// For each shard, who should have a copy.
std::array<Members, kShards> keepers_by_shard(const Directory& directory, const Census& census) {
  const Sites sites(directory);
  const Placement placement = place_shards(directory.keepers(), census.weights, sites);
  std::array<Members, kShards> keepers;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const std::span wanted = sites.copy_keepers(placement[shard]);
    keepers[shard].insert(wanted.begin(), wanted.end());
  }
  return keepers;
}

Status check_room(const Census& census, const Directory& before, const Directory& after) {
  const std::array<Members, kShards> now = keepers_by_shard(before, census);
  const std::array<Members, kShards> then = keepers_by_shard(after, census);
  const bool adds = after.members().size() > before.members().size();
  for (const auto& [member, present] : census.present) {
    // A full one takes no copies, and a newcomer may be the remedy.
    if (present.health.is_full && before.members().contains(member) && adds) continue;
    bool gains = false;
    uint64_t lacked = 0;  // With the copies that an earlier change has yet to give it.
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (!then[shard].contains(member) || present.shards[shard].holding.exists) continue;
      gains = gains || !now[shard].contains(member);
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

bool is_site_name(std::string_view name) {
  constexpr size_t kLongestName = 32;
  return name.size() <= kLongestName && std::ranges::all_of(name, [](unsigned char letter) {
           return std::isalnum(letter) != 0 || letter == '-' || letter == '_';
         });
}

}  // namespace

Record latest_record(const Census& census, ShardId shard) {
  Record latest;
  for (const auto& [member, said] : census.present) {
    if (said.shards[shard].record.term > latest.term) latest = said.shards[shard].record;
  }
  return latest;
}

Listing& listing_of(Directory& directory, MemberId member) {
  const auto found = std::ranges::lower_bound(directory.listings, member, {}, &Listing::member);
  return found != directory.listings.end() && found->member == member ? *found
                                                                      : *directory.listings.insert(found, {member});
}

Directory merged(Directory directory, const Directory& other) {
  if (directory.era != other.era) return directory.era < other.era ? other : directory;
  for (const Listing& theirs : other.listings) {
    Listing& own = listing_of(directory, theirs.member);
    if (std::tie(own.version, own) < std::tie(theirs.version, theirs)) own = theirs;
  }
  return directory;
}

Result<Directory> changed(Directory directory, const Listing& wanted) {
  const MemberId member = wanted.member;
  if (member == 0 || member > kMaxMembers) return fail("members are numbered from 1 to {}", kMaxMembers);
  if (!is_site_name(wanted.site)) return fail("a site's name has up to 32 letters, digits, '-' and '_'");
  const bool had_sites = directory.has_sites();
  const size_t keepers_before = directory.keepers().size();
  Listing& listing = listing_of(directory, member);
  const bool is_listed = listing.version != 0 && !listing.is_removed;
  ++listing.version;
  if (wanted.is_removed) {
    if (!is_listed && !std::exchange(listing.is_left_behind, false)) return fail("the group has no member {}", member);
    listing.is_removed = true;
  } else {
    if (!is_listed && !listing.is_left_behind) listing = {.member = member, .version = listing.version};
    listing.address = wanted.address;
    if (!wanted.site.empty()) listing.site = wanted.site;
    listing.is_witness |= wanted.is_witness;
    if (listing.site.empty() && (listing.is_witness || (had_sites && !is_listed)))
      return fail("member {} must name its site", member);
  }
  if (directory.keepers().size() < std::min(keepers_before, kCopies))
    return fail("a group keeps {} members or more, beside any witness. Add another first", kCopies);
  return directory;
}

std::string too_old_problem(MemberId member) { return fmt::format("member {} {}", member, kTooOld); }

Status check_change(const Census& census, const Directory& before, const Directory& after) {
  for (const MemberId member : before.members()) {
    if (after.members().contains(member)) continue;
    RM_TRY(check_votes(census, after.members(), member));
    RM_TRY(check_holders(census, member));
  }
  for (const MemberId member : before.keepers()) {
    if (!after.keepers().contains(member)) RM_TRY(check_keepers(census, after, member));
  }
  for (const MemberId member : census.too_old) {
    if (after.members().contains(member) && !before.members().contains(member))
      return fail("{}", too_old_problem(member));
  }
  return check_room(census, before, after);
}

}  // namespace relaymesh::group
