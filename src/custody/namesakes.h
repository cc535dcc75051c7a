#pragma once

#include "custody/types.h"

// What one side of a channel holds under a name, which may be a batch's id or its file's.

namespace relaymesh::custody {

inline constexpr size_t kMostNamesakes = 100;

/// The searches for one request share it. They all end soon after any has found a batch.
using SearchDeadline = std::shared_ptr<Instant>;

struct Namesake {
  enum class Place : uint8_t {
    kBook,
    /// Its id is forgotten, and its receipt is kept.
    kVault,
    /// The same, and the numbers have since started again, as after a fork.
    kFormerChain,
  };

  BatchInfo batch;
  Place place = Place::kBook;
  /// Nothing without a receipt, or with one of version 1.
  std::optional<SigningTime> stored_at;
};

/// A batch that `Custody::resolve` took out of the chain.
struct DroppedBatch {
  /// Only the id and the hash, if 0.4.1 dropped it.
  BatchInfo batch;
  /// Batches past this number were accepted, or sent again, after it was dropped.
  uint64_t after = 0;
};

/// An upload that did not become a batch.
struct RefusedUpload {
  std::string id;
  std::string name;
  SigningTime at;
  std::string reason;
  /// The last batch at that time.
  uint64_t after = 0;
};

struct Namesakes {
  /// The latest first, up to kMostNamesakes. An old disk gives them too, so `find_sent` or `find_received` must agree.
  std::vector<Namesake> batches;
  /// Why older batches may have been missed. Empty if all were searched.
  std::string shortfall;
  /// Some batches through this one have neither their names nor their receipts here.
  uint64_t lacks_through = 0;

  // Of an outbox.
  std::vector<DroppedBatch> dropped;
  /// A fork's resolution may have dropped others, until about this number.
  uint64_t unlisted_drops_through = 0;
  /// Of the last few since the start.
  std::vector<RefusedUpload> refused;
  /// The ids of the uploads that were under way as the search began, and were no batches yet.
  std::vector<std::string> arriving;
  /// The receiver has just said how far it has stored and collected. It is asked if any of these is uncollected.
  bool peer_answered = false;
};

}  // namespace relaymesh::custody
