#include "gateway/stores.h"

#include <algorithm>

namespace relaymesh::gateway {

void Stores::add_lone(custody::Custody& custody, std::function<bool(NodeId)> serves) {
  by_shard_.fill(&custody);
  lone_serves_ = std::move(serves);
}

void Stores::set(group::ShardId shard, custody::Custody* custody) { by_shard_[shard] = custody; }

Shards Stores::served() const {
  Shards shards;
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) shards[shard] = by_shard_[shard] != nullptr;
  return shards;
}

custody::Custody& Stores::of(NodeId peer) const {
  RM_CHECK(serves(peer));
  return *by_shard_[group::shard_of(peer)];
}

std::vector<custody::Custody*> Stores::all() const {
  std::vector<custody::Custody*> all;
  for (custody::Custody* custody : by_shard_) {
    if (custody != nullptr && (all.empty() || all.back() != custody)) all.push_back(custody);
  }
  return all;
}

std::vector<NodeId> Stores::peers(std::vector<NodeId> (custody::Custody::*list)() const) const {
  std::vector<NodeId> peers;
  for (const custody::Custody* custody : all()) std::ranges::copy((custody->*list)(), std::back_inserter(peers));
  std::ranges::sort(peers);
  return peers;
}

std::vector<ChannelId> Stores::inboxes_left_in_doubt() const {
  std::vector<ChannelId> doubted;
  for (const custody::Custody* custody : all())
    std::ranges::copy(custody->inboxes_left_in_doubt(), std::back_inserter(doubted));
  return doubted;
}

custody::DiskStats Stores::disk_stats() const {
  custody::DiskStats sum;
  for (const custody::Custody* custody : all()) add(sum, custody->disk_stats());
  return sum;
}

void add(custody::DiskStats& sum, custody::DiskStats other) {
  // The limits and the free space are the whole process's.
  const custody::DiskStats earlier = std::exchange(sum, std::move(other));
  if (earlier.failure) sum.failure = earlier.failure;
  if (earlier.shortage) sum.shortage = earlier.shortage;
  sum.journal_bytes += earlier.journal_bytes;
  sum.commits += earlier.commits;
}

}  // namespace relaymesh::gateway
