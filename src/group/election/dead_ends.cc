#include "group/election/dead_ends.h"

namespace relaymesh::group {
namespace {

/// A relay's failure reaches the members one after another, and should move nothing.
constexpr Duration kFailsAfter = 3s;
/// A new owner takes some seconds to find a session cut off.
constexpr Duration kSucceedsAfter = 15s;
constexpr Duration kLeastPause = 30s;
constexpr Duration kMostPause = 10min;

}  // namespace

void DeadEnds::set_silent_relays(std::vector<NodeId> relays) {
  std::ranges::sort(relays);
  if (!std::ranges::includes(relays, silent_relays_)) trials_ = {};
  silent_relays_ = std::move(relays);
}

std::map<MemberId, const std::vector<NodeId>*> DeadEnds::candidates() const {
  std::map<MemberId, const std::vector<NodeId>*> all;
  for (const MemberId member : context_.listed) {
    if (!context_.is_staying(member)) continue;
    const Heartbeat* said = context_.heard(member);
    if (!context_.goes_last(member)) all[member] = said != nullptr ? &said->contacts.silent_relays : &silent_relays_;
  }
  return all;
}

bool DeadEnds::is_dead_end(MemberId member, ShardId shard) const {
  if (member == context_.self) return trials_[shard].has_failed;
  return context_.heard(member) != nullptr && std::ranges::count(context_.heard(member)->dead_ends, shard) > 0;
}

void DeadEnds::tick(ShardId shard, std::optional<MemberId> owner) {
  if (silent_relays_.empty()) return;
  Trial& trial = trials_[shard];
  bool is_in_doubt = trial.has_failed && owner && is_dead_end(*owner, shard);
  Duration longest = trial.pause;
  if (owner == context_.self) {
    const auto has_others = [&](const auto& one) { return !std::ranges::includes(*one.second, silent_relays_); };
    const bool fails = context_.host.has_cut_off_peer(shard) && std::ranges::any_of(candidates(), has_others);
    is_in_doubt = fails != trial.has_failed;
    longest = fails ? kFailsAfter : kSucceedsAfter;
  }
  const Instant now = context_.now();
  trial.in_doubt_since = is_in_doubt ? std::optional(trial.in_doubt_since.value_or(now)) : std::nullopt;
  if (!trial.in_doubt_since || now - *trial.in_doubt_since < longest + context_.slack) return;
  trial.in_doubt_since.reset();
  trial.has_failed = !trial.has_failed;
  if (trial.has_failed) trial.pause = std::clamp(2 * trial.pause, kLeastPause, kMostPause);
}

std::vector<ShardId> DeadEnds::shards() const {
  std::vector<ShardId> all;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    if (trials_[shard].has_failed) all.push_back(shard);
  }
  return all;
}

Members DeadEnds::hopeless(ShardId shard) const {
  Members members;
  for (const MemberId dead_end : context_.listed) {
    if (!is_dead_end(dead_end, shard)) continue;
    const auto all = candidates();
    for (const auto& [member, silent] : all) {
      if (all.contains(dead_end) && std::ranges::includes(*silent, *all.at(dead_end))) members.insert(member);
    }
  }
  return members;
}

Members DeadEnds::passed_over(ShardId shard) const {
  Members members = hopeless(shard);
  if (!members.empty() && members.size() == candidates().size()) members.clear();
  return members;
}

bool DeadEnds::has_another_to_try(ShardId shard) const {
  const Members tried = hopeless(shard);
  return std::ranges::any_of(candidates(), [&](const auto& one) {
    return !tried.contains(one.first) && !std::ranges::includes(*one.second, silent_relays_);
  });
}

}  // namespace relaymesh::group
