#include "bank/deletions.h"

namespace relaymesh::bank {
namespace {

namespace icl = boost::icl;
using enum Sweep::Sign;

/// How many looks `rm -r` may take: over one file, and over all. The second is the lag behind a reader that never
/// rests.
constexpr size_t kLooksForOneDeletion = 5;
constexpr size_t kLooksForAllDeletions = 60;

}  // namespace

SeqSet Deletions::outlasted(const SeqSet& absent, bool is_empty) {
  for (SeqSet& missed : missed_) missed &= absent;
  missed_.push_front(absent);
  missed_.resize(kLooksForAllDeletions + 1);
  // With no file left, the folder would be next.
  const bool has_stopped = missed_[is_empty ? 1 : kLooksForOneDeletion] == absent;
  return has_stopped ? absent : missed_.back();
}

Sweep Deletions::sweep(const Sweep& saved, const SeqSet& unread, const Takings& seen, uint64_t seq) const {
  // The listing may have come a little before the first deletion.
  const uint64_t listed = std::max(seq_at_calm_looks_.front(), saved.sign == kArrival ? 0 : saved.listed_through);
  if (!seen.lost_unread.empty()) return {kLoss, std::max(listed, icl::last(seen.lost_unread))};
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

bool Deletions::has_failed(const Sweep& sweep, const SeqSet& present, const Takings& seen, uint64_t seq) const {
  const bool goes_on = icl::intersects(seen.lost_unread, missed_[0] - missed_[1]);
  return sweep.sign > kArrival && !goes_on && seq > sweep.listed_through &&
         (present.empty() || icl::first(present) > sweep.listed_through);
}

}  // namespace relaymesh::bank
