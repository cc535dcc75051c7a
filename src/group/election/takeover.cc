#include "group/election/takeover.h"

#include <fmt/ranges.h>

#include "group/election/fitness.h"
#include "group/election/sites.h"

namespace relaymesh::group {
namespace {

// An era is a second, then the member that began it, then room for its terms. So no two takeovers have the same, and
// of two that know nothing of each other the later one wins, if the clocks are right.
constexpr int kTermBits = 26;
constexpr int kMemberBits = 5;
constexpr int64_t kLastSecond = int64_t{1} << 32;
static_assert(kMaxMembers <= 1 << kMemberBits);

uint64_t era_of(uint64_t second, MemberId member) { return (second << kMemberBits | (member - 1U)) << kTermBits; }

uint64_t next_era(const Directory& directory, const Census& census, MemberId self, WallTime now) {
  uint64_t highest = era_at_peers(directory);
  for (const auto& [member, said] : census.present) {
    for (const Stance& stance : said.shards) highest = std::max(highest, stance.promise.number);
    // It is only a peer's word, which must not use up the numbers.
    highest = std::max(highest, std::min(said.fencing_era, era_of(kLastSecond, 1)));
  }
  const uint64_t second = std::clamp<int64_t>(now.time_since_epoch() / 1s, 0, kLastSecond);
  return era_of(std::max(second, (highest >> (kTermBits + kMemberBits)) + 1), self);
}

/// By rules 6 and 7.
bool can_change_owner(const Directory& directory, const Census& census, ShardId shard) {
  const Record record = latest_record(census, shard);
  const auto takes_part = [&](MemberId member) {
    return census.present.contains(member) && census.present.at(member).has_caught_up;
  };
  const auto may_claim = [&](MemberId holder) {
    if (!takes_part(holder)) return false;
    const Holding& holding = census.present.at(holder).shards[shard].holding;
    const MemberId other = record.other_holder(holder);
    return holding.counts_for(record) && (holding.is_live || takes_part(other) || !directory.members().contains(other));
  };
  const Sites sites(directory);
  const auto can_hold = [&](MemberId member) { return takes_part(member) && !sites.is_witness(member); };
  const bool has_two_holders = record.roster.size() == 1 || std::ranges::count_if(record.roster, can_hold) >= 2;
  return is_majority(record.roster, takes_part) && is_majority(record.former, takes_part) && has_two_holders &&
         (may_claim(record.owner) || may_claim(record.second));
}

/// For one that has been removed. It may have the best copy of a shard until another has taken its place.
bool is_still_leaving(const Census& census, MemberId member) {
  if (!census.present.contains(member)) return false;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    if (latest_record(census, shard).roster.contains(member) || census.present.at(member).shards[shard].holding.exists)
      return true;
  }
  return false;
}

Status check_statement(const Directory& directory, const Census& census, const Members& stopped) {
  if (!census.too_old.empty()) return fail("{}", too_old_problem(*census.too_old.begin()));
  for (const MemberId member : stopped) {
    if (!directory.members().contains(member) && !directory.left_behind().contains(member))
      return fail("the group has no member {}", member);
    if (census.present.contains(member)) return fail("member {} answers, so it is not stopped", member);
  }
  for (const auto& [member, said] : census.present) {
    for (const Life& heard : said.heard) {
      if (!census.present.contains(heard.member))
        return fail("member {} hears member {}, so that one is not stopped", member, heard.member);
    }
  }
  Members unnamed;
  for (const MemberId member : directory.members()) {
    if (!census.present.contains(member) && !stopped.contains(member)) unnamed.insert(member);
  }
  if (unnamed.empty()) return {};
  return fail("no answer from member {}. Start it, or make sure that it is stopped and say so",
              fmt::join(unnamed, " or "));
}

Status check_need(const Directory& directory, const Census& census) {
  // Members that took over without these may since have been lost.
  if (std::ranges::any_of(census.present, [](const auto& one) { return one.second.is_fenced; })) return {};
  for (ShardId shard = 0; shard < kShards; ++shard) {
    if (!can_change_owner(directory, census, shard)) return {};
  }
  const Members voters = voters_in(census, directory);
  // A takeover would wait for such a member, as a claim does.
  if (const Status fit = check_can_vote(census, voters); !fit)
    return fail("{}. Mend that, or stop that member and name it too", fit.error().message);
  const Status usable = check_can_use_register(census, directory, voters);
  if (usable) return fail("the members that answer can go on by themselves, so no takeover is needed");
  // Only a group that has left a member behind does without the register.
  if (std::ranges::all_of(directory.members(), [&](MemberId member) { return census.present.contains(member); }))
    return fail("{}, but every member answers. Mend etcd, or set up an empty one", usable.error().message);
  return {};
}

}  // namespace

Result<Directory> taken_over(Directory directory, const Census& census, MemberId self, const Members& stopped,
                             WallTime now) {
  RM_TRY(check_statement(directory, census, stopped));
  RM_TRY(check_need(directory, census));

  directory.era = next_era(directory, census, self, now);
  directory.survivors.clear();
  for (Listing& listing : directory.listings) {
    if (!listing.is_removed || listing.is_left_behind)
      listing.is_removed = listing.is_left_behind = !census.present.contains(listing.member);
    if (!listing.is_removed || is_still_leaving(census, listing.member))
      directory.survivors.push_back({listing.member, census.present.at(listing.member).boot});
  }
  if (!directory.members().contains(self)) return fail("this member has been removed. Ask another");
  if (directory.keepers().empty())
    return fail("no member that holds batches answers. Start one, on an empty disk if need be");
  return directory;
}

Directory rejoined(Directory directory, MemberId member) {
  if (!directory.left_behind().contains(member)) return directory;
  Listing& listing = listing_of(directory, member);
  listing.is_removed = listing.is_left_behind = false;
  ++listing.version;
  return directory;
}

uint64_t era_at_peers(const Directory& directory) {
  const uint64_t founded_ms = directory.first_term() - std::min(directory.first_term(), kLeastTermNumber);
  return directory.era > 0 ? directory.era : era_of(std::min<uint64_t>(founded_ms / 1000, kLastSecond), 1);
}

Inheritance inheritance_of(ShardId shard, const Directory& directory,
                           const std::map<MemberId, Inventory>& inventories) {
  const auto remarks = [&](MemberId member) { return inventories.at(member).remarks; };
  Record latest;
  uint64_t copies_era = 0;
  Members all;
  Members keepers;
  for (const auto& [member, inventory] : inventories) {
    if (inventory.records[shard].term > latest.term) latest = inventory.records[shard];
    all.insert(member);
    // One that has just been made a witness may have yet to hand its copy on.
    const bool is_witness = std::ranges::find(directory.listings, member, &Listing::member)->is_witness;
    if (is_witness && !inventory.holdings[shard].exists) continue;
    keepers.insert(member);
    copies_era = std::max(copies_era, inventory.copies_era);
  }
  // The latest record is that of a takeover that was cut short, and that member had a part in it.
  const auto was_interrupted = [&](MemberId member) {
    return latest.term != Term{} && latest.term == Term{latest.term.number} &&
           remarks(member).last_era >= latest.term.number;
  };
  // A copy that an earlier takeover passed over has batches that must not be sent unasked.
  const auto usable = [&](MemberId member) {
    const Inventory& inventory = inventories.at(member);
    return inventory.copies_era == copies_era || was_interrupted(member) ? inventory.holdings[shard] : Holding{};
  };
  // The heir holds alone at first, so damage that it cannot cut out would replace every other copy.
  const auto sound = [&](MemberId member) {
    return usable(member).is_damaged && !remarks(member).has_sound_records[shard] ? Holding{} : usable(member);
  };
  const MemberId heir = *std::ranges::max_element(keepers, {}, [&](MemberId member) {
    const Holding copy = sound(member);
    // A later stamp may be of a term that has served, though no survivor has its record.
    const auto as_holder = copy.counts_for(latest) ? std::tuple(copy.stamp, !copy.is_damaged, copy.is_live)
                                                   : std::tuple(Term{}, false, false);
    const bool was_chosen =
        copy.exists && !copy.counts_for(latest) && member == latest.owner && was_interrupted(member);
    return std::tuple(copy.counts_for(latest), was_chosen, copy.is_whole(), copy.exists, as_holder, copy.place.position,
                      !copy.is_damaged);
  });

  // A roster of more than one needs a second holder.
  const Members& roster = keepers.size() > 1 ? all : keepers;
  const Holding best = sound(heir);
  Inheritance inheritance{{{directory.era}, heir, 0, roster, roster}, !best.is_whole(), best.is_damaged};
  for (const auto& [member, inventory] : inventories) {
    const Holding copy = usable(member);
    const bool is_within = best.counts_for(latest) && !best.is_damaged && copy.stamp <= best.stamp &&
                           (copy.counts_for(latest) || copy.place.position <= best.place.position);
    if (inventory.holdings[shard].exists && !(copy.exists && (member == heir ? best.exists : is_within)))
      inheritance.have_leftovers.insert(member);
  }
  return inheritance;
}

}  // namespace relaymesh::group
