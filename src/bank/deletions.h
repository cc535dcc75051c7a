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
/// files. The sets here leave out held files.
class Deletions {
 public:
  /// Notes what one look has missed, and gives those that no `rm -r` can still be at work on.
  SeqSet outlasted(const SeqSet& absent);
  /// For a look that found no deletion, with the last batch at that time.
  void note_calm(uint64_t seq);
  /// For files that are about to come after this batch.
  void note_arrival(uint64_t seq);
  /// Notes the held files that the last look was the first to find in view. Gives those, of them and of the `earlier`
  /// ones, that may have come after a listing.
  SeqSet unlisted(const SeqSet& earlier, const SeqSet& moved_in);
  /// For another folder.
  void forget() { missed_.clear(); }
  [[nodiscard]] bool has_looked() const { return !missed_.empty(); }
  [[nodiscard]] SeqSet last_missed() const { return has_looked() ? missed_.front() : SeqSet(); }

  /// What to save of these unread files, while `seq` is the last batch or is about to be.
  [[nodiscard]] Sweep sweep(const Sweep& saved, const SeqSet& unread, const Takings& seen, uint64_t seq) const;
  /// What to make of the last run's sweep, whose end nobody saw. `present` are those of `unread` that are in view.
  [[nodiscard]] static Sweep resume(const Sweep& saved, const SeqSet& unread, const SeqSet& present);
  /// Whether the cursor's sweep has ended as a failed `rm -r` does, as of the last look.
  [[nodiscard]] bool has_failed(const Cursor& cursor, const SeqSet& present, const Takings& seen) const;

 private:
  /// What each of the latest looks missed, the last one first.
  std::deque<SeqSet> missed_;
  /// The last batch at each of the last two looks that found no deletion, the earlier first.
  std::array<uint64_t, 2> seq_at_calm_looks_{};
  /// Where a listing could have ended, since each of the latest such looks, the last one first.
  std::deque<SeqSet> seqs_before_arrivals_{SeqSet()};
  size_t looks_since_move_ = 0;
};

/// The same for held files, which the bank may well delete unopened. It does no I/O.
///
/// An `rm -r` that removes the private folder has them fetched again. It fails only on a file that the collector makes
/// meanwhile: another held one, or the lock or cursor that it has just deleted.
class HeldDeletions {
 public:
  enum class Verdict { kNotYet, kRemoved, kSwept };

  /// For files that are about to be held.
  void note_arrivals(const SeqSet& files, HeldSweep& sweep);
  void note_lost_own_file(HeldSweep& sweep);
  /// An `rm -r` that has got to the inbox is done with the held files that it had begun on.
  void note_inbox_gone();
  /// Notes what one look has missed and found, and judges all that it has missed.
  Verdict judge(const SeqSet& absent, const SeqSet& present, HeldSweep& sweep);
  [[nodiscard]] const SeqSet& last_missed() const { return missed_; }

 private:
  SeqSet missed_;
  size_t looks_since_deletion_ = 0;
  size_t looks_since_arrival_ = 0;
};

}  // namespace relaymesh::bank
