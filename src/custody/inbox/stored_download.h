#pragma once

#include "custody/context.h"
#include "custody/custody.h"

namespace relaymesh::custody {

/// Reads an inbox's batches a little ahead of their reader.
class StoredDownload : public Download {
 public:
  /// The entry has its bytes. The book's batches through `durable` may follow it.
  StoredDownload(StoreContext& context, const Book& book, const Entry& entry, uint64_t seq, uint64_t durable);
  StoredDownload(const StoredDownload&) = delete;
  StoredDownload& operator=(const StoredDownload&) = delete;
  ~StoredDownload() override { context_.budgets().chunks_ahead -= loads_.size(); }

  [[nodiscard]] const std::vector<BatchInfo>& batches() const override { return batches_; }
  void extend(size_t most_batches, uint64_t most_bytes) override;
  void seek(uint64_t offset) override;
  void next(Reply<Buffer> reply) override;

 private:
  /// What is read in one go: a chunk, or several short ones.
  struct Load {
    bool ready = false;
    /// None if it could not be read.
    store::Pieces pieces;
  };

  void serve();
  void start_load();

  StoreContext& context_;
  const Book& book_;
  uint64_t durable_;
  std::vector<BatchInfo> batches_;
  /// Of all the batches, end to end.
  store::PayloadPtr payload_;
  size_t next_chunk_ = 0;
  std::deque<Load> loads_;
  size_t next_piece_ = 0;
  size_t bytes_to_skip_ = 0;
  Reply<Buffer> reply_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
