#pragma once

#include <bitset>

#include "custody/custody.h"
#include "group/types.h"

namespace relaymesh::gateway {

using Shards = std::bitset<group::kShards>;
/// In a member's answer about all peers: the number of the `Shards` that it looked at.
inline constexpr std::string_view kShardsHeader = "Relaymesh-Shards";

/// The custodies that one worker serves: a lone gateway's one, or in a group, one for each shard that it owns.
class Stores {
 public:
  void add_lone(custody::Custody& custody, std::function<bool(NodeId)> serves);
  /// Null withdraws the shard.
  void set(group::ShardId shard, custody::Custody* custody);

  [[nodiscard]] bool serves(NodeId peer) const {
    return by_shard_[group::shard_of(peer)] != nullptr && (!lone_serves_ || lone_serves_(peer));
  }
  [[nodiscard]] Shards served() const;
  /// For a peer that it serves.
  [[nodiscard]] custody::Custody& of(NodeId peer) const;
  [[nodiscard]] std::vector<custody::Custody*> all() const;

  /// As in `custody::Custody`, of all together.
  [[nodiscard]] std::vector<NodeId> outbox_peers() const { return peers(&custody::Custody::outbox_peers); }
  [[nodiscard]] std::vector<NodeId> inbox_peers() const { return peers(&custody::Custody::inbox_peers); }
  [[nodiscard]] std::vector<ChannelId> inboxes_left_in_doubt() const;
  [[nodiscard]] custody::DiskStats disk_stats() const;

 private:
  [[nodiscard]] std::vector<NodeId> peers(std::vector<NodeId> (custody::Custody::*list)() const) const;

  std::array<custody::Custody*, group::kShards> by_shard_{};
  std::function<bool(NodeId)> lone_serves_;
};

/// Adds another store's.
void add(custody::DiskStats& sum, custody::DiskStats other);

}  // namespace relaymesh::gateway
