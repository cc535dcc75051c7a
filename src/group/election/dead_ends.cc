#include "group/election/dead_ends.h"

namespace relaymesh::group {
namespace {

/// A relay's failure reaches the members one after another, and should move nothing.
constexpr Duration kFailsAfter = 3s;
/// A new owner takes some seconds to find a session cut off.
constexpr Duration kSucceedsAfter = 15s;
constexpr Duration kLeastPause = 30s;
constexpr Duration kMostPause = 10min;
/// A process may get no processor for this long. No batch is refused for good on a shorter silence, or a slower start.
constexpr Duration kLongestWaitForReach = 10s;

}  // namespace

void DeadEnds::set_silent_relays(std::vector<NodeId> relays) {
  std::ranges::sort(relays);
  if (!std::ranges::includes(relays, silent_relays_)) trials_ = {};
  note_silences(own_silences_, relays);
  silent_relays_ = std::move(relays);
}

void DeadEnds::hear(MemberId member, const Heartbeat& heartbeat) {
  const Heartbeat& last = context_.others.at(member).said;
  Dialler& other = others_[member];
  if (last.boot != heartbeat.boot || last.has_caught_up != heartbeat.has_caught_up) other.began = context_.now();
  note_silences(other.silences, heartbeat.contacts.silent_relays);
  for (const ShardId shard : heartbeat.offers) other.last_offered[shard] = context_.now();
}

void DeadEnds::review_offers(uint64_t reach) {
  const bool may_do_better = std::ranges::any_of(context_.others, [&](const auto& other) {
    const Heartbeat& said = other.second.said;
    return context_.is_staying(other.first) && said.reach > reach &&
           !std::ranges::includes(silent_relays_, said.contacts.silent_relays);
  });
  offers_ = may_do_better ? context_.host.shards_carried_without(silent_relays_) : std::vector<ShardId>();
}

void DeadEnds::note_silences(Silences& silences, const std::vector<NodeId>& relays) const {
  std::erase_if(silences, [&](const auto& silence) { return !std::ranges::binary_search(relays, silence.first); });
  for (const NodeId relay : relays) silences.try_emplace(relay, context_.now());
}

std::vector<NodeId> DeadEnds::lastingly_silent(const Silences& silences) const {
  std::vector<NodeId> relays;
  for (const auto& [relay, since] : silences) {
    const auto own = own_silences_.find(relay);
    const bool failed_here_too = own != own_silences_.end() && since <= own->second + kFailsAfter;
    if (failed_here_too || since <= context_.now() - kLongestWaitForReach) relays.push_back(relay);
  }
  return relays;
}

std::map<MemberId, const std::vector<NodeId>*> DeadEnds::candidates(ShardId shard) const {
  std::map<MemberId, const std::vector<NodeId>*> all;
  for (const MemberId member : context_.listed) {
    if (!context_.is_staying(member)) continue;
    const Heartbeat* said = context_.heard(member);
    const bool offers = std::ranges::count(said != nullptr ? said->offers : offers_, shard) > 0;
    if (offers ? !context_.is_slow(member) : !context_.goes_last(member))
      all[member] = said != nullptr ? &said->contacts.silent_relays : &silent_relays_;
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
    const bool fails = context_.host.has_cut_off_peer(shard) && std::ranges::any_of(candidates(shard), has_others);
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

Members DeadEnds::passed_over(ShardId shard) const {
  Members hopeless;
  for (const MemberId dead_end : context_.listed) {
    if (!is_dead_end(dead_end, shard)) continue;
    const auto all = candidates(shard);
    for (const auto& [member, silent] : all) {
      if (all.contains(dead_end) && std::ranges::includes(*silent, *all.at(dead_end))) hopeless.insert(member);
    }
  }
  if (hopeless.empty()) return {};
  Members members = context_.listed;
  for (const auto& [member, silent] : candidates(shard)) {
    if (!hopeless.contains(member)) members.erase(member);
  }
  return members == context_.listed ? Members() : members;
}

bool DeadEnds::has_another_to_try(ShardId shard) const {
  if (silent_relays_.empty()) return false;
  const Instant lately = context_.now() - kLongestWaitForReach;
  std::vector<std::vector<NodeId>> tried{silent_relays_};
  std::vector<std::vector<NodeId>> untried;
  for (const auto& [member, dialler] : others_) {
    const auto other = context_.others.find(member);
    if (other == context_.others.end() || !context_.listed.contains(member) || context_.sites.is_witness(member))
      continue;
    const Acquaintance& known = other->second;
    if (known.has_hung_up || known.heard <= lately) continue;
    if (dialler.began > lately) return true;
    std::vector<NodeId> silent = lastingly_silent(dialler.silences);
    const bool has_offered = dialler.last_offered.contains(shard) && dialler.last_offered.at(shard) > lately;
    if (std::ranges::count(known.said.dead_ends, shard) > 0) {
      // It was tried with these alone, however short its silences.
      tried.push_back(known.said.contacts.silent_relays);
    } else if ((silent.size() <= silent_relays_.size() || has_offered) &&
               (context_.heard(member) == nullptr || context_.is_staying(member))) {
      untried.push_back(std::move(silent));
    }
  }
  return std::ranges::any_of(untried, [&](const auto& silent) {
    return std::ranges::none_of(tried, [&](const auto& failed) { return std::ranges::includes(silent, failed); });
  });
}

}  // namespace relaymesh::group
