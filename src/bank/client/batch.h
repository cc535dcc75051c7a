#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <set>

#include "base/channel_id.h"
#include "base/result.h"
#include "crypto/hash.h"

// What a gateway says of batches, once it has been checked to be a gateway's word.

namespace relaymesh::bank {

struct Batch {
  uint64_t seq = 0;
  std::string id;
  /// What its file is called: the id, unless the sender gave another name.
  std::string name;
  uint64_t bytes = 0;
  std::string sha256;  ///< In hexadecimal, as is the chain.
  std::string chain;
  /// `void` or `in_doubt` if it was stopped, and so has no bytes. Otherwise empty.
  std::string outcome;
  bool is_pending = false;  ///< Of an outbox: it has no outcome yet.
};

struct Page {
  std::vector<Batch> batches;
  /// Of an outbox only: the last batch's number, and how far the ids have been forgotten.
  uint64_t accepted_through = 0;
  uint64_t forgotten_through = 0;
  uint64_t collected_through = 0;
  /// Of an outbox. While it stays the same, nothing accepted was lost or dropped. A gateway of 0.3.0 gives none.
  std::string epoch;
  /// The same for what is dropped, by the peer's word, so that it outlives the disk. A peer of 0.3.3 gives none.
  std::string peer_epoch;
  /// Of a lookup in an outbox: the SHA-256 of each batch of those ids that was dropped when a fork was resolved.
  std::set<std::string> dropped;
  /// The gateway has lost the list of what a resolution dropped, so `dropped` may lack some.
  bool has_unlisted_drops = false;
  /// How the SHA-256 of each of those begins, by the peer's word. An empty one stands for too many to list.
  std::set<std::string> perhaps_dropped;
  /// Of an outbox. A gateway of 0.4.0 does not say, and is taken to have the default.
  uint64_t name_retention_seconds = 7 * 86400;

  /// Whether the gateway or its peer names these very bytes as dropped.
  [[nodiscard]] bool names_as_dropped(const std::string& sha256) const;
};

/// The failure for an answer that is not what its request calls for, such as a proxy's own page.
tl::unexpected<Error> not_a_gateway(std::string_view expected);

/// `/v1/COLLECTION/PEER`, then `rest`, which may end in a query, and then the channel.
std::string peer_path(std::string_view collection, const PeerChannel& peer, std::string_view rest = {});
/// Of the answer of `GET /v1/peers`: false while that gateway's map may lack sessions.
bool has_all_peers(const boost::json::value& listed);
/// From the same. `direction` is `outbound` or `inbound`.
std::vector<PeerChannel> channels_of(const boost::json::value& peer, std::string_view direction);

Result<Batch> parse_batch(const boost::json::value& batch);
Result<Page> parse_page(const boost::json::value& page);

}  // namespace relaymesh::bank
