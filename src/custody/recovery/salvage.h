#pragma once

#include "custody/book.h"

namespace relaymesh::custody {

/// What became of one uncollected batch, or of several whose names are damaged.
struct Salvaged {
  Side side = Side::kOutbox;
  PeerChannel with;
  uint64_t first_seq = 0;
  uint64_t last_seq = 0;
  /// Blank if the names are damaged.
  Label label;
  /// Its name in the folder, or why it has none.
  Result<std::string> file;
  bool has_receipt = false;
  crypto::Digest chain{};
};

enum class Salvage : uint8_t {
  kUncollected,
  /// The collected batches that a refill set aside: see `Remnants`.
  kSetAside,
};

/// Copies every such sound batch of a store to a synced file of its own in an empty folder, and reports each
/// session's in order. It needs one sound file of the journal, and changes nothing in the store. Blocks.
Status salvage(store::Disk& from, store::Disk& folder, const std::function<void(const Salvaged&)>& report,
               Salvage wanted = Salvage::kUncollected);

}  // namespace relaymesh::custody
