// How a collector takes its turn at an inbox that others may have had.

#include "bank/client/stop_guard.h"
#include "bank/folders/collector.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

SeqSet batches_through(uint64_t last) { return SeqSet(SeqSet::interval_type::left_open(0, last)); }

}  // namespace

void Collector::use_lease(LeaseKeeper& keeper, Leasing leasing) {
  lease_.emplace(keeper, client_, peer_, inbox_.own);
  leasing_ = leasing;
}

Status Collector::take_lease() {
  if (!lease_) return {};
  // Those that the bank is done with count too, while an earlier one keeps them uncollected.
  SeqSet with_bank =
      batches_through(cursor_.seq) - batches_through(cursor_.done_through()) - cursor_.in_doubt - cursor_.missing;
  if (!lease_->stands() && !with_bank.empty()) {
    RM_ASSIGN(const SeqSet staged, staging_.waiting());
    with_bank -= staged;
  }
  RM_ASSIGN(const auto grant, lease_->take(with_bank.empty() ? 0 : boost::icl::last(with_bank), cursor_.turn));
  if (!grant) return {};
  RM_TRY(take_over(*grant));
  lease_->accept();
  return {};
}

Status Collector::take_over(const Lease::Grant& grant) {
  const Turn& turn = cursor_.turn;
  // How far anyone may have come in hand-overs that this cursor has not heard of.
  const uint64_t unheard = std::max({grant.others_stamp != turn.others_stamp ? grant.others_through : 0,
                                     turn.has_made(grant.claimed_stamp) ? 0 : grant.claimed_through,
                                     turn.is_of(lease_->collector()) ? 0 : grant.lost_through});
  const uint64_t others = std::max(unheard, grant.others_through);
  RM_ASSIGN(const SeqSet staged, staging_.waiting());
  const SeqSet to_come = staged + cursor_.missing + SeqSet::interval_type::left_open(cursor_.seq, others);
  const SeqSet doubted = (to_come + cursor_.in_doubt) & batches_through(unheard);
  // The staff may have asked for vanished files before the others handed them over.
  if (const SeqSet shown = cursor_.unread & batches_through(unheard); !shown.empty())
    RM_TRY(doubts_.reopen(shown - doubted));
  Cursor next = cursor_;
  next.turn.collector = lease_->collector();
  next.turn.others_stamp = grant.others_stamp;
  if (!turn.has_made(grant.claimed_stamp) || !(staged & batches_through(cursor_.seq)).empty())
    next.turn.restamp(grant.claimed_stamp);
  if (!doubted.empty()) {
    RM_TRY(staging_.doubt_announcements(doubted));
    RM_TRY(doubts_.reopen(doubted));
    next.in_doubt += doubted;
    RM_TRY(commit({std::move(next)}));
  } else if (next != cursor_) {
    // A full disk must still be able to show what it has staged.
    std::ignore = commit({std::move(next)});
  }
  if (!(to_come & batches_through(others)).empty()) {
    RM_TRY(pass_others_collection());
  } else if (!(staged & batches_through(grant.claimed_through)).empty()) {
    // Only a snapshot of the disk can have collected those, so they need not wait for a gateway that cannot say.
    std::ignore = pass_others_collection();
  }
  if (const SeqSet left = cursor_.in_doubt & doubted; !left.empty()) {
    io::log_warning("taken_over_in_doubt",
                    {{"peer", peer_.label()},
                     {"first", boost::icl::first(left)},
                     {"last", boost::icl::last(left)},
                     {"reason", "an earlier collector may have handed these over, and has not collected them"},
                     {"action", "start that one again, or else stop it for good and settle them"}});
  }
  return {};
}

Status Collector::note_first_turn() {
  if (!lease_ || cursor_.turn.next_stamp != 0 || !knows_cursor_) return {};
  Cursor next = cursor_;
  next.turn.restamp(0);
  return commit({std::move(next)});
}

Status Collector::pass_others_collection() {
  RM_ASSIGN(const Cursor mark, gateways_mark());
  Cursor next = cursor_;
  RM_ASSIGN(const SeqSet staged, staging_.waiting());
  const SeqSet passed = (staged + next.in_doubt + next.missing) & batches_through(mark.seq);
  if (passed.empty() && mark.seq <= next.seq) return {};
  RM_TRY(staging_.drop_through(mark.seq));
  unmoved_ -= passed;
  next.unread -= passed;
  pass_through(mark, passed.empty() ? next.seq + 1 : boost::icl::first(passed), next);
  return commit({std::move(next)});
}

Status Collector::show_under_lease(std::vector<std::filesystem::path>& shown) {
  if (!lease_) return show_staged(shown);
  while (true) {
    RM_ASSIGN(SeqSet due, staging_.waiting());
    due &= batches_through(cursor_.first_held_back() - 1);
    if (due.empty()) return show_staged(shown);
    if (!lease_->stands()) {
      const Cursor before = cursor_;
      RM_TRY(take_lease());
      if (cursor_ != before) continue;
    }
    RM_ASSIGN(const bool is_claimed, lease_->claim(boost::icl::last(due), cursor_.turn.next_stamp));
    if (is_claimed) break;
  }
  Status ended = StopGuard::is_stop_asked() ? fail("stopped") : show_staged(shown);
  // The hot folders' files stay uncollected for now, so only a new stamp shows that they were handed over.
  if (when_ != Collected::kOnceSaved) lease_->restamp(cursor_.turn.next_stamp);
  // The next collector is to have no doubt about those that were shown, nor about those that were not.
  if (const Result<SeqSet> staged = ended ? SeqSet() : staging_.waiting(false); staged && !staged->empty())
    lease_->take_back_after(boost::icl::first(*staged + unmoved_) - 1);
  if (cursor_.done_through() > reported_seq_) std::ignore = report_collected();
  lease_->end_hand_over();
  return ended;
}

}  // namespace relaymesh::bank
