#include "group/room/steward.h"

#include <numeric>

namespace relaymesh::group {
namespace {

/// Another member's copies take seconds to give way, so they leave this much ready for new batches.
constexpr uint64_t kPartKeptReady = 8;
constexpr uint64_t kMostKeptReadyBytes = uint64_t{4} << 30;

}  // namespace

const RoomNews* Steward::news_of(MemberId member) const {
  if (member == context_.self) return &news_;
  const Heartbeat* said = context_.is_in_touch(member) ? context_.heard(member) : nullptr;
  return said != nullptr ? &said->room : nullptr;
}

Allowance Steward::allowance_from(MemberId member) const {
  const std::vector<Allowance>& all = news_of(member)->allowances;
  const auto own = std::ranges::find(all, Life{context_.self, boot_}, &Allowance::to);
  return own == all.end() ? Allowance{} : *own;
}

void Steward::allot(uint64_t free_bytes, const Stakes& stakes) {
  free_bytes_ = free_bytes;
  news_ = {.use = context_.host.room_use()};
  for (ShardId shard = 0; shard < kShards; ++shard) {
    news_.use.unwritten += stakes[shard].unapplied_bytes;
    if (!stakes[shard].disks.empty()) news_.yields[shard] = context_.host.yield(shard);
  }
  std::vector<Allotment::Taker> takers{{context_.self, boot_, news_.use, allotment_.round()}};
  uint64_t room = less(free_bytes, store::kReserveBytes);
  for (const auto& [member, other] : context_.others) {
    if (const RoomNews* theirs = news_of(member)) {
      takers.push_back({member, other.said.boot, theirs->use, allowance_from(member).heard_round});
    } else if (context_.heard(member) != nullptr) {
      room = less(room, other.said.promised_bytes);
    }
  }
  allotment_.allot(room, takers);
  news_.round = allotment_.round();
  for (const Allotment::Taker& taker : takers) {
    news_.allowances.push_back(
        {{taker.member, taker.boot}, allotment_.limit_of(taker.member), news_of(taker.member)->round});
  }
  limit_retention(stakes);
}

void Steward::limit_retention(const Stakes& stakes) {
  std::vector<uint64_t> retained;
  uint64_t returning = 0;
  for (const Allowance& taker : news_.allowances) {
    const RoomNews& theirs = *news_of(taker.to.member);
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (!stakes[shard].has_copy) continue;
      if (theirs.yields[shard].retained > 0) retained.push_back(theirs.yields[shard].retained);
      returning += theirs.yields[shard].returning;
    }
  }
  returning_.set(returning, context_.now());
  news_.yield = std::accumulate(retained.begin(), retained.end(), returning_.peak());
  const uint64_t most = allotment_.spare() + less(news_.yield, less(store::kReserveBytes, free_bytes_));
  const uint64_t needed = allotment_.unmet() <= most ? allotment_.unmet() : 0;
  const uint64_t ready = std::min((most - needed) / kPartKeptReady, kMostKeptReadyBytes);
  news_.most_retained = level_within(std::move(retained), most - needed - ready);
}

void Steward::tell_stores(const Stakes& stakes) {
  limits_[context_.self] = allowance_from(context_.self).limit;
  for (const auto& [member, other] : context_.others) {
    if (news_of(member) != nullptr) limits_[member] = allowance_from(member).limit;
  }
  uint64_t own_yield = 0;
  for (const store::Yield& yield : news_.yields) own_yield += yield.retained + yield.returning;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    if (stakes[shard].disks.empty()) continue;
    store::Grant grant;
    uint64_t least_free = UINT64_MAX;
    uint64_t least_once_yielded = UINT64_MAX;
    for (const MemberId member : stakes[shard].disks) {
      // Its copies are about to go, and the others' should not go for its sake.
      if (context_.stands_aside(member)) continue;
      grant.limit = std::min(grant.limit, limits_[member]);
      const RoomNews* disk = news_of(member);
      if (disk == nullptr) continue;
      grant.most_retained = std::min(grant.most_retained, disk->most_retained);
      const uint64_t free_bytes = member == context_.self ? free_bytes_ : context_.heard(member)->free_bytes;
      least_free = std::min(least_free, free_bytes);
      least_once_yielded = std::min(least_once_yielded, free_bytes + disk->yield);
    }
    grant.others_yield = less(least_once_yielded - least_free, own_yield);
    context_.host.set_grant(shard, grant);
  }
}

bool Steward::is_too_small(uint64_t size_bytes) const {
  uint64_t largest = 0;
  for (const Allowance& taker : news_.allowances) {
    if (const RoomNews* theirs = news_of(taker.to.member)) largest = std::max(largest, theirs->use.oversized);
  }
  // As an inbox admits them.
  const auto fits = [&](uint64_t bytes) { return largest <= less(bytes, store::kReserveBytes) / 5 * 4; };
  return !fits(size_bytes) && std::ranges::count_if(context_.others, [&](const auto& other) {
                                return context_.is_staying(other.first) && fits(other.second.said.free_bytes);
                              }) >= 2;
}

}  // namespace relaymesh::group
