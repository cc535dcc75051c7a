#pragma once

#include "custody/book.h"
#include "store/segments.h"

namespace relaymesh::custody {

struct StoreReport {
  struct Session {
    Side side = Side::kOutbox;
    std::string peer;
    uint64_t last_seq = 0;
    uint64_t receipted_seq = 0;  ///< For an outbox.
    uint64_t collected_seq = 0;
    uint64_t stored_batches = 0;
    uint64_t stored_bytes = 0;
    crypto::Digest chain{};
  };
  struct Damage {
    Side side = Side::kOutbox;
    std::string peer;
    BatchInfo batch;
    std::string cause;
  };

  std::string owner;
  /// A power loss cut off a group that had confirmed nothing.
  bool torn = false;
  std::vector<Session> sessions;
  std::vector<Damage> damage;
  /// The first segment that is missing or short.
  std::optional<Error> fault;
  /// To one of the journal's files. The other is sound.
  std::optional<Error> journal_damage;
};

/// Reads every record and every batch, and changes nothing. Fails if its records or names are damaged.
/// With several `readers`, the disk is called from about so many threads.
Result<StoreReport> check_store(store::Disk& disk, size_t readers = 1);

/// Fails if any record or batch is damaged, but for batches that lie within `unread`. The store may be new, or open
/// with its space held.
Status verify_store(store::Disk& disk, const store::SegmentLengths& unread = {});

}  // namespace relaymesh::custody
