#pragma once

#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "crypto/identity.h"
#include "network/network.h"

namespace relaymesh::network {

/// A bank's signed word of how far a channel had come when it left the map. See network/final_statement.h.
struct FinalStatement {
  /// A version of the map by which the channel has ended. It says nothing of a later end.
  uint64_t ended_by = 0;
  /// No later batch has a receipt.
  uint64_t last = 0;
  /// The receiving bank needs no batch through this one any more.
  uint64_t collected = 0;
  /// The receiver's own signed head for `collected`, as custody writes it. Empty if the signer had none.
  Bytes mark;
  crypto::Signature signature{};

  bool operator==(const FinalStatement&) const = default;
};

/// Says that a channel left the map. It stays there for good, even if the channel returns, so a disk of any age learns
/// of it. A session that leaves has one for each of its channels. One with no statement is *bare*.
struct Tombstone {
  NodeId from{};
  NodeId to{};
  std::string channel;
  /// The first that is known to lack the channel, and when that was signed.
  uint64_t version = 0;
  WallTime time;
  std::optional<FinalStatement> senders;
  std::optional<FinalStatement> receivers;
  /// Of an unnamed channel: its session as the last map had it, which a return is compared with. Up to 0.5.0, none.
  std::optional<Session> terms;

  /// A map has them in this order.
  [[nodiscard]] std::tuple<NodeId, NodeId, std::string_view, uint64_t> key() const {
    return {from, to, channel, version};
  }
  bool operator==(const Tombstone&) const = default;
};

}  // namespace relaymesh::network
