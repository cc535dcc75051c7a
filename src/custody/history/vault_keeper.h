#pragma once

#include "custody/receipts/receipt_run.h"

namespace relaymesh::custody {

/// Blocks.
store::DiskResult<Bytes> read_chunks(store::Disk& disk, const Extents& extents);
/// For one that is closed, though perhaps not yet synced.
void read_volume(StoreContext& context, const Volume& volume, const Reply<Bytes>& reply);
/// For any volume of that vault, the open one too. It is read and parsed off the loop.
void sift_volume(StoreContext& context, const Vault& vault, const Volume& volume, const RunQuery& query,
                 const Reply<RunReceipts>& reply);

/// Fills one book's vault, and reads its receipts from there and from the names that are still kept. Copies are cheap.
class VaultKeeper {
 public:
  VaultKeeper(StoreContext& context, Book& book, const Notary& notary)
      : context_(&context), book_(&book), notary_(&notary) {}

  /// For the entries in (after, through], which are about to go. It shares their commit, so a crash loses no receipt.
  void keep(uint64_t after, uint64_t through) const;
  /// No head past `signed_through` is used.
  void read(ReceiptCursor after, const ReceiptFilter& filter, uint64_t signed_through, Reply<ReceiptPage> reply) const;

 private:
  void close_volume() const;
  /// Of the names that are still kept.
  [[nodiscard]] Outcome<ReceiptPage> read_kept(ReceiptCursor after, const ReceiptFilter& filter,
                                               uint64_t signed_through) const;
  /// `end` is the place of the last receipt that was looked at.
  [[nodiscard]] ReceiptPage page_of(RunReceipts read, ReceiptCursor end) const;

  StoreContext* context_;
  Book* book_;
  const Notary* notary_;
};

}  // namespace relaymesh::custody
