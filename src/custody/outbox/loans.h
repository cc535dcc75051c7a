#pragma once

#include <map>
#include <mutex>

#include "base/channel_id.h"
#include "custody/history/chain.h"

namespace relaymesh::custody {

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
  /// The batch of this id and hash in a channel of this name, if one is on offer.
  std::optional<Entry> borrow(const std::string& channel, const std::string& id, const crypto::Digest& sha256);
  /// That store's offers which have been taken up since the last call. Its books must note them as shared.
  std::vector<Offer> take_borrowed(size_t lender);

 private:
  std::mutex mutex_;
  std::map<std::tuple<std::string, std::string, crypto::Digest>, Offer> offers_;
  size_t size_after_pruning_ = 0;
  std::map<size_t, std::vector<Offer>> borrowed_;
};

}  // namespace relaymesh::custody
