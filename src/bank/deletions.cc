#include "bank/deletions.h"

namespace relaymesh::bank {
namespace {

namespace icl = boost::icl;
using enum Sweep::Sign;

/// How many looks `rm -r` may take: over one file or the folder itself, and over all. The second is the lag behind a
/// reader that never rests.
constexpr size_t kLooksForOneDeletion = 5;
constexpr size_t kLooksForAllDeletions = 60;
/// From its listing to its first deletion.
constexpr size_t kLooksForListing = 2;

}  // namespace

SeqSet Deletions::outlasted(const SeqSet& absent) {
  for (SeqSet& missed : missed_) missed &= absent;
  missed_.push_front(absent);
  missed_.resize(kLooksForAllDeletions + 1);
  const bool has_stopped = missed_[kLooksForOneDeletion] == absent;
  return has_stopped ? absent : missed_.back();
}

void Deletions::note_calm(uint64_t seq) {
  seq_at_calm_looks_ = {seq_at_calm_looks_.back(), seq};
  seqs_before_arrivals_.emplace_front();
  seqs_before_arrivals_.resize(kLooksForOneDeletion + 1);
}

void Deletions::note_arrival(uint64_t seq) {
  if (last_missed().empty()) seqs_before_arrivals_.front() += seq;
}

SeqSet Deletions::unlisted(const SeqSet& earlier, const SeqSet& moved_in) {
  looks_since_move_ = moved_in.empty() ? looks_since_move_ + 1 : 0;
  return last_missed().empty() && looks_since_move_ >= kLooksForOneDeletion ? SeqSet() : earlier + moved_in;
}

Sweep Deletions::sweep(const Sweep& saved, const SeqSet& unread, const Takings& seen, uint64_t seq) const {
  // The listing may have come a little before the first deletion.
  const uint64_t listed = std::max(seq_at_calm_looks_.front(), saved.sign == kArrival ? 0 : saved.listed_through);
  if (!seen.lost_unread.empty()) {
    // Or as long before as one deletion may take, if it ended just where later files began to come.
    const uint64_t lost = std::max(icl::last(seen.lost_unread), saved.sign == kArrival ? 0 : saved.listed_through);
    SeqSet ends(std::max(listed, lost));
    for (const SeqSet& seqs : seqs_before_arrivals_) ends += seqs;
    return {kLoss, icl::first(ends - SeqSet::interval_type::right_open(0, lost))};
  }
  const SeqSet gone = (seen.taken + last_missed()) & unread;
  // Files that were put back end it.
  if (saved.sign > kArrival && gone.empty() && has_looked()) return {};
  if (saved.sign == kLoss) return saved;
  if (saved.sign == kOnlyNewFiles) {
    const SeqSet touched = gone + seen.opened;
    return touched.empty() || icl::last(touched) <= saved.listed_through ? saved : Sweep();
  }
  // An unwatched file that went unopened shows neither a reader nor an `rm -r`.
  const bool has_reader = icl::intersects(gone, seen.taken + seen.opened + seen.watched);
  if (unread.empty() || seq <= listed || has_reader || icl::contains(seen.opened, icl::first(unread))) return {};
  return {kArrival, std::max(listed, icl::first(unread))};
}

Sweep Deletions::resume(const Sweep& saved, const SeqSet& unread, const SeqSet& present) {
  if (saved.sign != kArrival) return saved;
  const SeqSet gone = unread - present;
  if (gone.empty() || present.empty() || icl::first(present) <= std::max(saved.listed_through, icl::last(gone)))
    return {};
  return {kOnlyNewFiles, icl::last(gone)};
}

bool Deletions::has_failed(const Cursor& cursor, const SeqSet& present, const Takings& seen) const {
  const Sweep& sweep = cursor.sweep;
  const bool goes_on = icl::intersects(seen.lost_unread, missed_[0] - missed_[1]);
  // Whoever deletes a file that was just moved in has listed the folder since.
  const bool has_met_move = icl::intersects(cursor.moved_in, present) && !icl::intersects(cursor.moved_in, missed_[0]);
  const SeqSet spared = present - cursor.moved_in;
  return sweep.sign > kArrival && !goes_on && (cursor.seq > sweep.listed_through || has_met_move) &&
         (spared.empty() || icl::first(spared) > sweep.listed_through);
}

void HeldDeletions::note_arrivals(const SeqSet& files, HeldSweep& sweep) {
  // Files that come only once the deleting has begun may have been waiting for the room.
  const bool is_beside_deleting = looks_since_deletion_ == 0 && !sweep.fresh.empty();
  if (files.empty() || !(missed_.empty() || is_beside_deleting)) return;
  sweep.fresh += files;
  looks_since_arrival_ = 0;
}

void HeldDeletions::note_lost_own_file(HeldSweep& sweep) {
  sweep.has_lost_own_file = true;
  looks_since_deletion_ = 0;
}

void HeldDeletions::note_inbox_gone() {
  if (!missed_.empty()) looks_since_deletion_ = kLooksForOneDeletion;
}

HeldDeletions::Verdict HeldDeletions::judge(const SeqSet& absent, const SeqSet& present, HeldSweep& sweep) {
  looks_since_deletion_ = icl::contains(missed_, absent) || absent.empty() ? looks_since_deletion_ + 1 : 0;
  missed_ = absent;
  if (absent.empty()) {
    if (++looks_since_arrival_ > kLooksForListing) sweep.fresh.clear();
    if (looks_since_deletion_ > kLooksForOneDeletion) sweep.has_lost_own_file = false;
    return Verdict::kNotYet;
  }
  if (looks_since_deletion_ < kLooksForOneDeletion) return Verdict::kNotYet;
  missed_.clear();
  // The signs are spent, or files that go as soon as they are held again would come for ever.
  const HeldSweep signs = std::exchange(sweep, {});
  return signs.has_lost_own_file || icl::intersects(signs.fresh, present) ? Verdict::kSwept : Verdict::kRemoved;
}

}  // namespace relaymesh::bank
