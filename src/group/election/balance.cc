#include "group/election/balance.h"

#include <utility>

namespace relaymesh::group {
namespace {

constexpr Duration kInterval = 1min;
/// In an interval. Under that, no member is busy.
constexpr uint64_t kLeastRelief = 32 << 20;
constexpr uint64_t kLeastReliefPercent = 20;

std::array<uint64_t, kMaxMembers + 1> by_member(const Owners& owners, const Loads& loads) {
  std::array<uint64_t, kMaxMembers + 1> sums{};
  for (ShardId shard = 0; shard < kShards; ++shard) sums.at(owners[shard]) += loads[shard];
  return sums;
}

/// Makes the move that leaves the least to the busiest member and the taker. False if none helps.
bool relieve_busiest(Owners& owners, const Loads& loads, const Placement& placement, const Sites& sites) {
  const auto sums = by_member(owners, loads);
  const uint64_t most = std::ranges::max(sums);
  uint64_t least = most - most / 100;
  std::optional<std::pair<ShardId, MemberId>> best;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    if (sums[owners[shard]] != most) continue;
    for (const MemberId taker : sites.copy_keepers(placement[shard])) {
      const uint64_t left = std::max(most - loads[shard], sums[taker] + loads[shard]);
      if (left < least) best = {shard, taker};
      least = std::min(least, left);
    }
  }
  if (best) owners[best->first] = best->second;
  return best.has_value();
}

}  // namespace

Owners evened(Owners owners, const Loads& loads, const Placement& placement, const Sites& sites) {
  Owners moved = owners;
  while (relieve_busiest(moved, loads, placement, sites)) {
  }
  const uint64_t before = std::ranges::max(by_member(owners, loads));
  const uint64_t relief = before - std::ranges::max(by_member(moved, loads));
  return relief >= std::max(kLeastRelief, before / 100 * kLeastReliefPercent) ? moved : owners;
}

void Balancer::tick(const MemberContext& context, const std::array<Stance, kShards>& own, const Placement& placement,
                    bool is_calm) {
  if (!is_calm || context.listed.empty() || *context.listed.begin() != context.self) return measured_at_.reset();
  if (measured_at_ && context.now() < *measured_at_ + kInterval) return;
  Owners owners{};
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const MemberId owner = owners[shard] = own[shard].record.owner;
    if (!context.takes_part(owner)) return measured_at_.reset();
    const Position position =
        (owner == context.self ? own : context.heard(owner)->shards)[shard].holding.place.position;
    const uint64_t written = position - std::min(position, std::exchange(positions_[shard], position));
    if (measured_at_) loads_[shard] = (loads_[shard] + written) / 2;
  }
  if (!std::exchange(measured_at_, context.now())) return;
  if (const Owners chosen = evened(owners, loads_, placement, context.sites); chosen != owners)
    balance_ = {balance_.version + 1, context.listed, chosen};
}

std::vector<MemberId> Balancer::order_of(ShardId shard, const Placement& placement,
                                         const MemberContext& context) const {
  std::vector<MemberId> order = placement[shard];
  const MemberId owner = balance_.members == context.listed ? balance_.owners[shard] : 0;
  if (std::ranges::count(context.sites.copy_keepers(order), owner) == 0) return order;
  const auto place = std::ranges::find(order, owner);
  std::rotate(order.begin(), place, place + 1);
  return order;
}

}  // namespace relaymesh::group
