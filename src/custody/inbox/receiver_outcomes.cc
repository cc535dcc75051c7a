// Which outcomes a receiver may show, and how one that only its own disk had is put right.
//
// A receiver decides a stoppable batch before the sender hears of it. If that disk is then lost or left behind, another
// decides again, and only the decision that the sender syncs is final. A start cannot tell which of those disks it has.
// So it shows a batch that another disk may have had only once the sender has *agreed* to its outcome.
// tests/models/receipt.cc has the rules, and journal/start-catches-up.md the reasons.

#include "custody/inbox/receiver.h"

namespace relaymesh::custody {
namespace {

/// Nothing waits for an agreement to be synced, so it shares a commit if it can.
constexpr Duration kAgreementPatience = 100ms;

}  // namespace

uint64_t Receiver::showable() const {
  const uint64_t sure = std::max({book_.agreed(), book_.collected(), vouched_through_});
  const bool is_disputable = sure < std::min(durable_, disputable_through_.value_or(kMaxSeq));
  if (!is_disputable || book_.label_format() < kStoppableLabels) return durable_;
  if (!is_stopped() || forked()) return sure;
  // No agreement can come. But no disk has decided anything since the one that saw the end.
  return has_seen_its_end() ? durable_ : sure;
}

void Receiver::vouch_for_outcomes() {
  vouched_through_ = durable_;
  notice_change();
}

void Receiver::bound_disputes(const Position& position) {
  if (!position.agreement) {
    // No agreement will come. But an older sender that has receipts for all that is here has compared the outcomes.
    disputable_through_ = 0;
    if (!position.forked && position.receipted >= link_->last_at_open && book_.label_format() >= kStoppableLabels)
      book_.set_agreed(link_->last_at_open);
    return;
  }
  if (!disputable_through_) disputable_through_ = std::max(durable_at_start_, position.offered);
  // A sender that has lost a backlog gives its numbers to batches that no other disk was offered.
  if (!position.forked)
    disputable_through_ = std::min(*disputable_through_, std::max(link_->last_at_open, position.offered));
  take_agreement(*position.agreement);
  if (!position.forked) return;
  // The bank has dealt with these on a later disk, and the fork lasts until it has collected them here too.
  const auto collected = position.unsigned_collected.find(book_.channel());
  const uint64_t dealt_with =
      std::max(position.awaited, collected != position.unsigned_collected.end() ? collected->second : 0);
  vouched_through_ = std::max(vouched_through_, std::min(dealt_with, durable_));
}

void Receiver::take_agreement(const Agreement& agreement) {
  if (agreement.seq <= book_.agreed() || agreement.seq > durable_ || !book_.chain().has(agreement.seq)) return;
  // If they differ, the sender finds that too, and sends corrections.
  if (book_.chain().stops(agreement.seq) != agreement.stops) return;
  book_.set_agreed(agreement.seq);
  context_.store->when_durable([] {}, kAgreementPatience);
}

Status Receiver::take_correction(const Correction& correction) {
  RM_ASSIGN(const Receipt proof, parse_receipt(correction.proof));
  // A question may come twice.
  if (proof.seq > book_.last() && proof.fate() == Fate::kStored) return {};
  // The first link of a chain names both banks and the channel.
  if (!book_.chain().has(proof.seq) || book_.chain().link(proof.seq) != proof.chain ||
      proof.to != context_.books->owner() || proof.head_seq - proof.seq > kMaxPendingStoppable)
    return fail("a proof came that is of none of these batches");
  RM_ASSIGN(const BatchInfo own, book_.chain().info(proof.seq));
  if (own.fate == proof.fate()) return {};
  RM_TRY(verify_fate(proof, *context_.map));
  // "In doubt" is true whatever the bank has done with the batch.
  if (proof.fate() != Fate::kInDoubt && proof.seq <= std::max(book_.agreed(), book_.collected())) {
    return fail(
        "this disk has batch {} as {}, which is agreed or collected, but this bank has also signed it as {}. Compare "
        "that batch with the sending bank, and move this store aside to have it refilled",
        proof.seq, name_of(own.fate), name_of(proof.fate()));
  }
  if (proof.fate() == Fate::kStored) {
    // The rest of this stream would follow batches that are about to go.
    link_->reader.stop();
    settle();
  }
  const uint64_t last = book_.last();
  const std::optional<Signed> sent = book_.receipted() == last ? book_.newest_head()->sent : std::nullopt;
  RM_TRY(book_.correct_fate(proof.seq, proof.fate()));
  notary_.renew_epoch();
  progress_.reset();
  context_.on_event({Event::Level::kWarning,
                     proof.fate() == Fate::kInDoubt ? "batch_put_in_doubt" : "outcome_corrected", book_.label(),
                     fmt::format("this disk had batch {} as {}, but this bank has signed it as {}", proof.seq,
                                 name_of(own.fate), name_of(proof.fate()))});
  if (book_.last() == last) {
    if (sent) book_.add_head({last, notary_.sign(StatementKind::kStored, book_.chain().end().head()), sent});
    return {};
  }
  numbering_.renew();
  durable_ = std::min(durable_, book_.last());
  vouched_through_ = std::min(vouched_through_, durable_);
  has_all_ = false;
  sync({});
  return {};
}

}  // namespace relaymesh::custody
