#pragma once

#include <map>
#include <mutex>

#include "base/channel_id.h"
#include "custody/history/chain.h"

namespace relaymesh::custody {

/// As in `SharedBytes`. It follows from their place, so a store that lends bytes and one that borrows them need not
/// agree on it.
inline uint64_t new_sharing_key(const store::Payload& payload) {
  const store::Extent& first = payload.extents().front();
  return first.checksum ^ (first.segment << 32 | first.offset);
}

/// The large batches whose bytes an outbox may take from another store of the same pool, so that a file for many peers
/// is kept once. An offer lasts while its batch is in memory: until it expires or is archived, or the process ends.
/// Thread-safe.
class Loans {
 public:
  struct Offer {
    /// The number of its store.
    size_t lender = 0;
    PeerChannel to;
    uint64_t seq = 0;
    Label label;
    std::weak_ptr<const store::Payload> payload;
  };

  /// Once its bytes are synced.
  void offer(Offer offer);
  /// The same, unless other bytes of such a batch are on offer, which it then borrows. So of stores that get the same
  /// bytes at once, only one keeps them.
  std::optional<Entry> borrow_or_offer(Offer offer);
  /// The batch of this id and hash in a channel of this name, if one is on offer.
  std::optional<Entry> borrow(const std::string& channel, const std::string& id, const crypto::Digest& sha256);
  /// That store's offers which have been taken up since the last call. Its books must note them as shared.
  std::vector<Offer> take_borrowed(size_t lender);

 private:
  std::recursive_mutex mutex_;
  std::map<std::tuple<std::string, std::string, crypto::Digest>, Offer> offers_;
  size_t size_after_pruning_ = 0;
  std::map<size_t, std::vector<Offer>> borrowed_;
};

}  // namespace relaymesh::custody
