#pragma once

#include "custody/books.h"

namespace relaymesh::custody {

/// Reads all of a store in small steps, while it may be written. Its space is not held, so what cannot be read counts
/// as damage only if the store's newest records still name it. Calls block, and come from one thread at a time.
class Scrub {
 public:
  explicit Scrub(store::DiskPtr disk) : disk_(std::move(disk)) {}

  /// Reads about so many bytes. Fails at damage.
  Status step(uint64_t bytes);
  [[nodiscard]] bool is_done() const { return is_done_; }

 private:
  Status read_on();
  /// Each returns whether it came to the end.
  Result<bool> read_book(const Book& book);
  Result<bool> read_payload(const store::PayloadPtr& payload);

  store::DiskPtr disk_;
  std::unique_ptr<Books> books_;
  int64_t bytes_left_ = 0;  ///< In this step.
  bool is_done_ = false;
  /// What comes next.
  struct {
    size_t book = 0;
    uint64_t seq = 0;
    size_t slice = 0;
    size_t volume = 0;
    size_t chunk = 0;
    /// The book's last batch when it was begun, since it may grow faster than it is read.
    uint64_t through = kMaxSeq;
  } at_;
};

}  // namespace relaymesh::custody
