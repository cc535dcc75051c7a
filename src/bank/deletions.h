#pragma once

#include <array>
#include <deque>

#include "bank/cursor.h"
#include "bank/taking_watch.h"

namespace relaymesh::bank {

/// Tells a reader's deletions in one folder from those of an `rm -r`, look by look. It does no I/O.
///
/// An `rm -r` deletes the files before the folder, so deletions count only once the folder has outlasted them. One that
/// a new file makes fail leaves the disk as a reader does that has deleted all that it listed. But a reader opens its
/// files. The sets here leave out held files, but for `absent`.
class Deletions {
 public:
  /// Notes what one look has missed, and gives those that no `rm -r` can still be at work on.
  SeqSet outlasted(const SeqSet& absent, bool is_empty);
  /// For a look that found no deletion, with the last batch at that time.
  void note_calm(uint64_t seq) { seq_at_calm_looks_ = {seq_at_calm_looks_.back(), seq}; }
  /// For another folder.
  void forget() { missed_.clear(); }
  [[nodiscard]] bool has_looked() const { return !missed_.empty(); }
  [[nodiscard]] SeqSet last_missed() const { return has_looked() ? missed_.front() : SeqSet(); }

  /// What to save of these unread files, while `seq` is the last batch or is about to be.
  [[nodiscard]] Sweep sweep(const Sweep& saved, const SeqSet& unread, const Takings& seen, uint64_t seq) const;
  /// What to make of the last run's sweep, whose end nobody saw. `present` are those of `unread` that are in view.
  [[nodiscard]] static Sweep resume(const Sweep& saved, const SeqSet& unread, const SeqSet& present);
  /// Whether it has ended as a failed `rm -r` does, as of the last look.
  [[nodiscard]] bool has_failed(const Sweep& sweep, const SeqSet& present, const Takings& seen, uint64_t seq) const;

 private:
  /// What each of the latest looks missed, the last one first.
  std::deque<SeqSet> missed_;
  /// The last batch at each of the last two looks that found no deletion, the earlier first.
  std::array<uint64_t, 2> seq_at_calm_looks_{};
};

}  // namespace relaymesh::bank
