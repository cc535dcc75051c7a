#pragma once

#include "custody/receipts/notary.h"
#include "custody/receipts/receipt_query.h"

// A run holds the receipts of consecutive batches in a tenth of the room: their labels, and a proof only for the last
// under each signed head. docs/contributors/storage.md gives the layout.

namespace relaymesh::custody {

/// Bounds the work of one turn of the loop.
inline constexpr uint64_t kMostRunEntries = 2048;

struct ReceiptRun {
  Bytes bytes;
  /// Short of what was asked for, if no head through `signed_through` covers the rest.
  uint64_t last = 0;
  SigningTime earliest = SigningTime::max();
  SigningTime latest;
};

/// Of the book's entries in (after, through].
Read<ReceiptRun> make_run(const Book& book, const Notary& notary, uint64_t after, uint64_t through,
                          uint64_t signed_through);

struct RunQuery {
  uint64_t after = 0;
  ReceiptFilter filter;
  size_t most = kMaxPageBatches;
};
struct RunReceipts {
  /// With no banks' names.
  std::vector<Receipt> receipts;
  /// The last batch that lies in a gap before or between the runs, which may be in the filter's period. Or zero.
  uint64_t lacks_through = 0;
  /// The batch before the first run.
  uint64_t start = kMaxSeq;
};
/// The runs should follow the batch `previous`. Nothing if the bytes make no sense.
std::optional<RunReceipts> read_runs(ByteView runs, uint64_t previous, const RunQuery& query);

struct RunNames {
  /// One for each gap in the chain.
  std::vector<Chain> stretches;
  std::vector<Collection> collections;
  /// The first for each number that has one.
  std::vector<SignedHead> heads;
};
/// None if the bytes make no sense.
RunNames read_names(ByteView runs);

}  // namespace relaymesh::custody
