#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <set>

#include "base/time.h"
#include "store/segments.h"

namespace relaymesh::store {

/// What the stores that fill one set of segments share of their disk. Any of their journals may refer to any chunk, so
/// space goes back in *sweeps*: garbage is taken, every store commits, and the last to do so removes it. A store that
/// has failed, or holds its space, therefore keeps all of it. Thread-safe. No call blocks.
class Pool {
 public:
  explicit Pool(std::shared_ptr<Segments> segments, size_t stores = 1)
      : segments_(std::move(segments)), stores_(stores) {}

  [[nodiscard]] const std::shared_ptr<Segments>& segments() const { return segments_; }

  void note_opening(Instant now, uint64_t free_bytes);
  /// Begins a sweep unless one is under way. Returns whether that awaits this store's next commit.
  bool join_sweep(size_t store, Instant now);
  /// Follows that commit. Gives the last store all that is to be removed, and the others nothing.
  Garbage finish_sweep(size_t store, Instant now);
  /// Follows the removal.
  void note_removed(const Garbage& garbage) { bytes_being_removed_ -= garbage.bytes; }
  /// An unused segment whose file may be taken over.
  std::optional<uint64_t> take_spare();

  void note_put(uint64_t bytes) { put_bytes_ += bytes; }
  void note_written(uint64_t bytes) { written_bytes_ += bytes; }
  void note_free_bytes(uint64_t bytes) { free_bytes_ = bytes; }
  void note_journal_bytes(uint64_t before, uint64_t after) { journal_bytes_ += after - before; }

  /// As last measured.
  [[nodiscard]] uint64_t free_bytes() const { return free_bytes_; }
  /// Each of these is what `Store` says of it.
  [[nodiscard]] uint64_t unwritten_bytes() const;
  [[nodiscard]] uint64_t unclaimed_bytes() const;
  [[nodiscard]] uint64_t returning_bytes() const { return segments_->loose_bytes() + bytes_being_removed_; }
  [[nodiscard]] uint64_t room_bytes() const;

 private:
  struct Spare {
    uint64_t segment = 0;
    Instant since;
  };

  /// Takes the full segments as spares, and adds the spares that are not needed.
  void sort_spares(Garbage& garbage, Instant now);

  const std::shared_ptr<Segments> segments_;
  const size_t stores_;
  // Since the start.
  std::atomic<uint64_t> put_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::atomic<uint64_t> free_bytes_ = 0;
  std::atomic<uint64_t> journal_bytes_ = 0;
  std::atomic<uint64_t> bytes_being_removed_ = 0;

  /// Guards the rest, and is taken before the segments' own.
  std::mutex mutex_;
  /// The stores that have yet to commit since `garbage_` was taken. None between sweeps.
  std::set<size_t> awaited_;
  Garbage garbage_;
  Instant holes_due_;
  /// Writing over a file is quicker than freeing one and growing another, and stalls the disk less.
  std::deque<Spare> spares_;
  uint64_t put_bytes_at_sweep_ = 0;
};

/// One store's place in a pool. Their numbers run from zero.
struct Seat {
  std::shared_ptr<Pool> pool;
  size_t number = 0;
};

/// What must stay free beside journals of so many bytes, so that they can be written afresh.
uint64_t reserve_bytes(uint64_t journal_bytes);

}  // namespace relaymesh::store
