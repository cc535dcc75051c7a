#include "group/election/catch_up.h"

#include <fmt/ranges.h>

namespace relaymesh::group {

Status catch_up(MemberContext& context, uint64_t boot) {
  Pledges merged = context.book.pledges;
  Members told;
  Members empty;
  if (merged.is_empty()) empty.insert(context.self);
  for (const auto& [member, other] : context.others) {
    if (std::ranges::count(other.said.heard, Life{context.self, boot}) == 0) continue;
    if (other.said.directory.era != merged.directory.era) continue;
    told.insert(member);
    if (other.said.shards.front().record.term == Term{}) empty.insert(member);
    for (ShardId shard = 0; shard < kShards; ++shard) {
      Pledge& own = merged.shards[shard];
      const Stance& theirs = other.said.shards[shard];
      own.promise = std::max(own.promise, theirs.promise);
      if (theirs.record.term > own.record.term) own.record = theirs.record;
    }
  }
  if (merged.shards.front().record.term.number < merged.directory.era)
    return fail("the end of a takeover. If a survivor restarted during it, run `relaymesh group take-over` again");
  if (merged.is_empty())
    return fail("a member that has the group's records. `relaymesh group create` makes a new group");

  Members voters;
  for (const Pledge& pledge : merged.shards) {
    for (const Members& roster : {pledge.record.roster, pledge.record.former})
      voters.insert(roster.begin(), roster.end());
  }
  Members awaited = context.listed;
  awaited.insert(voters.begin(), voters.end());
  awaited.erase(context.self);
  for (const MemberId member : told) awaited.erase(member);
  for (const MemberId member : Members(awaited)) {
    if (!context.is_gone(member)) continue;
    empty.insert(member);
    awaited.erase(member);
  }
  if (!awaited.empty()) return fail("word from member {}", fmt::join(awaited, " and "));
  // One that is still joining has promised nothing that counts.
  for (const MemberId member : Members(empty)) {
    if (!voters.contains(member)) empty.erase(member);
  }
  // Otherwise every majority that has promised or noted anything has a member who remembers it.
  const auto is_empty = [&](MemberId member) { return empty.contains(member); };
  const bool may_have_forgotten = std::ranges::any_of(merged.shards, [&](const Pledge& pledge) {
    return is_majority(pledge.record.roster, is_empty) || is_majority(pledge.record.former, is_empty);
  });
  if (empty.size() > 1 && may_have_forgotten)
    return fail("the disk of one of members {}, which are all empty or gone", fmt::join(empty, ", "));

  context.book.pledges.shards = merged.shards;
  return {};
}

}  // namespace relaymesh::group
