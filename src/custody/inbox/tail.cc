#include "custody/inbox/tail.h"

#include "base/overloaded.h"
#include "custody/inbox/remnants.h"
#include "custody/room/room.h"

namespace relaymesh::custody {

Tail::Tail(StoreContext& context, InboxBook& book, Notary& notary, Task on_uncrowded)
    : context_(context),
      book_(book),
      notary_(notary),
      chain_(book.chain().end()),
      names_(book.names()),
      old_heads_after_(book.last()),
      archiver_(context, on_uncrowded),
      settled_timer_(context.runtime, on_uncrowded),
      step_timer_(context.runtime, [this, on_uncrowded = std::move(on_uncrowded)] {
        refill_ && refill_->sent ? copy_names(*refill_) : shed_history();
        if (!step_timer_.armed()) Task{on_uncrowded}();
      }) {}

bool Tail::is_long() const {
  constexpr uint64_t kMostWeight = 16 * 1024;
  return weight_of_names(chain_.size(), chain_.detail_bytes()) > kMostWeight;
}

void Tail::shed_history() {
  if (context_.failed()) return;
  if (book_.expired() < book_.collected()) {
    const Remnants remnants(*context_.books, book_);
    const auto is_behind = [this](const Book* remnant) { return archiver_.is_behind(*remnant); };
    if (std::ranges::any_of(remnants.all(), is_behind) || remnants.take_oldest()) step_timer_.set_after(1ms);
  } else if (book_.shed(kMaxSeq)) {
    step_timer_.set_after(1ms);
  }
}

Status Tail::take(ArrivedRecord arrival) {
  Status taken = std::visit(
      Overloaded{[&](BatchRecord& batch) { return take_batch(std::move(batch), arrival); },
                 [&](SentRecord& sent) { return take_sent(sent); },
                 [&](CollectedRecord& collected) { return take_collected(collected); },
                 [&](CheckpointRecord& skip) { return take_checkpoint(skip); },
                 [&](NameRecord& name) { return take_name(std::move(name.label)); },
                 [&](OldHeadRecord& head) { return take_old_head(head); },
                 [](ReturnedRecord&) -> Status { return fail("a returned batch is no part of this chain"); }},
      arrival.record);
  has_begun_ = true;
  if (!refill_ || !refill_->sent) names_.set(refill_ ? refill_->names.size() : chain_.size());
  return taken;
}

Status Tail::take_batch(BatchRecord batch, ArrivedRecord& arrival) {
  if (refill_) return fail("a batch came among the names of collected ones");
  Label label{std::move(batch.id),
              batch.bytes,
              batch.has_bytes() ? arrival.sha256 : batch.sha256,
              std::move(batch.name),
              std::move(batch.details),
              fate_if_stopped(batch.passage)};
  if (batch.has_bytes()) label.fate = Fate::kStored;
  if (check_of(chain_.next_link(label)) != batch.check) {
    return fail("batch {} does not match the sender's chain", chain_.last() + 1);
  }
  chain_.append(std::move(label)).payload = std::move(arrival.payload);
  arrivals_.emplace_back(std::move(arrival.room), batch.passage);
  return {};
}

Status Tail::take_sent(const SentRecord& record) {
  if (refill_) return finish_refill(*refill_, record.sent);
  sent_ = {chain_.last(), record.sent};
  if (record.is_awaited) awaited_seq_ = chain_.last();
  return {};
}

Status Tail::take_collected(const CollectedRecord& record) {
  const Head& head = record.head;
  if (has_begun_) return fail("a collection came in the middle of a stream");
  if (!notary_.is_genuine(StatementKind::kCollected, head, record.collected)) {
    return fail("this bank did not sign that {} batches were collected, or did so with a key that is revoked",
                head.seq);
  }
  if (head.seq > book_.last()) {
    refill_.emplace(Refill{head, History(context_.books->shelf(), chain_.base())});
  } else if (head.seq > book_.collected()) {
    RM_ASSIGN(const Head own, book_.chain().head(head.seq));
    if (own != head) return fail("the collection is of another chain");
    book_.collect(head.seq, context_.clock());
  }
  return {};
}

Status Tail::take_checkpoint(const CheckpointRecord& record) {
  const Checkpoint& checkpoint = record.checkpoint;
  if (!refill_ || refill_->names.last() != book_.last() || checkpoint.seq <= book_.last() ||
      checkpoint.seq > refill_->goal.seq) {
    return fail("a checkpoint came that no signed collection covers");
  }
  // Nothing shows that the checkpoint follows from these batches, so the collection does not vouch for them.
  if (book_.collected() < book_.last()) return fail("a checkpoint would skip batches that are not collected");
  refill_->names = History(context_.books->shelf(), checkpoint);
  shed_history();
  return {};
}

Status Tail::take_name(Label label) {
  if (!refill_ || refill_->names.last() >= refill_->goal.seq)
    return fail("a name came that no signed collection covers");
  History& names = refill_->names;
  names.append(std::move(label));
  archiver_.tend(names, kMaxSeq);
  return {};
}

Status Tail::take_old_head(const OldHeadRecord& record) {
  const Head head = refill_ ? refill_->names.end().head() : chain_.head(chain_.last());
  if (head.seq <= std::max(old_heads_after_, book_.last())) return {};
  // The refill goes on without them, as it must if this map lacks a key.
  const SignedHead old{head.seq, record.stored, record.sent};
  const bool is_signed = notary_.is_known(head, old);
  old_heads_after_ = is_signed ? head.seq : kMaxSeq;
  if (!is_signed) return {};
  refill_ ? refill_->names.add_head(old) : old_heads_.push_back(old);
  return {};
}

Status Tail::check_sent(const Head& head, const Signed& sent) const {
  if (notary_.is_genuine(StatementKind::kSent, head, sent)) return {};
  return fail("no key that the map lists for {} signed the batches through {}", book_.peer(), head.seq);
}

Status Tail::finish_refill(Refill& refill, const Signed& sent) {
  const History& names = refill.names;
  if (names.end().head() != refill.goal) return fail("the names do not lead to what this bank signed as collected");
  RM_TRY(check_sent(refill.goal, sent));
  refill.sent = sent;
  copy_names(refill);
  return {};
}

// They are proved, so a book that a crash leaves part way is a true one, and the next refill goes on from there.
void Tail::copy_names(Refill& refill) {
  if (context_.failed()) return;
  // Their collection covers all that is here, which may be what fills the disk.
  book_.collect(book_.last(), context_.clock());
  const uint64_t count = refill.goal.seq - std::max(book_.last(), refill.names.base().seq);
  refill.lacks_room = !make_room_for_learned_names(context_, count);
  if (refill.lacks_room) return step_timer_.set_after(kRoomRetryInterval);
  // After a checkpoint, or into an empty book, there is nothing to join them to.
  if (refill.names.base().seq > book_.last() || (book_.last() == 0 && refill.names.archived() > 0)) {
    book_.replace(std::move(refill.names));
    book_.collect(book_.last(), context_.clock());
    book_.expire(book_.last());
    notary_.renew_epoch();
  }
  const bool has_bytes = book_.expired() < book_.last();
  if (!archiver_.is_behind(book_) && !copy_slice(refill)) return;
  book_.collect(book_.last(), context_.clock());
  // So that nothing looks through them for bytes.
  if (!has_bytes) book_.expire(book_.last());
  names_.set(refill.goal.seq - book_.last());
  if (book_.last() < refill.goal.seq) {
    step_timer_.set_after(1ms);
  } else {
    chain_ = Chain(book_.chain().end());
    sign_stored(refill.sent.value_or(Signed{}));
    refill_.reset();
  }
  // Those that do not fit go only now, since they reach the vault through the book.
  const uint64_t most = most_names(context_, book_);
  if (book_.chain().size() > most && context_.options.receipt_retention > Duration())
    book_.forget_oldest(book_.chain().size() - most);
}

Read<void> Tail::copy_slice(const Refill& refill) {
  const uint64_t through = std::min(refill.goal.seq, book_.last() + archiver_.slice_entries());
  RM_ASSIGN(std::vector<Entry> entries, refill.names.entries(book_.last(), through));
  RM_ASSIGN(const std::vector<SignedHead> heads, refill.names.heads_from(book_.last() + 1, through));
  for (Entry& entry : entries) book_.append(std::move(entry.label), nullptr);
  for (const SignedHead& head : heads) book_.add_head(head);
  return {};
}

Status Tail::settle() {
  const std::optional<Sent> sent = sent_ ? sent_ : being_checked_;
  sent_ = being_checked_ = std::nullopt;
  checking_.renew();
  return sent ? settle_through(*sent) : Status();
}

void Tail::settle_later(std::function<void(const Status&)> done) {
  RM_CHECK(sent_ && !being_checked_);
  const Sent sent = being_checked_.emplace(*sent_);
  sent_.reset();
  const Head head = chain_.head(sent.seq);
  notary_.prepare({{StatementKind::kSent, head, sent.signed_by}}, head,
                  checking_.guard([this, sent, done = std::move(done)] {
                    being_checked_.reset();
                    done(settle_through(sent));
                  }));
}

Read<void> Tail::judge_next(Passage passage, SigningTime sent_at) {
  if (passage != Passage::kFirst && passage != Passage::kOfferedBefore) return {};
  const uint64_t seq = book_.last() + 1;
  const SigningTime now = std::max(sent_at, signing_time(context_.runtime.wall_time()));
  RM_ASSIGN(const bool stops, book_.must_stop(chain_.at(seq).label, now));
  if (stops) chain_.set_fate(seq, fate_if_stopped(passage));
  return {};
}

Status Tail::settle_through(const Sent& sent) {
  if (is_long()) settled_timer_.set_within(0us);
  RM_TRY(check_sent(chain_.head(sent.seq), sent.signed_by));
  for (; book_.last() < sent.seq; arrivals_.pop_front()) {
    RM_TRY(judge_next(arrivals_.front().second, sent.signed_by.time));
    Entry& entry = chain_.at(book_.last() + 1);
    if (is_stopped(entry.label.fate)) entry.payload.reset();
    book_.append(entry.label, std::move(entry.payload));
  }
  for (; !old_heads_.empty() && old_heads_.front().seq <= sent.seq; old_heads_.pop_front())
    book_.restore_head(old_heads_.front());
  chain_.forget_through(sent.seq);
  names_.set(chain_.size());
  sign_stored(sent.signed_by);
  return {};
}

void Tail::sign_stored(const Signed& sent) {
  book_.add_head({book_.last(), notary_.sign(StatementKind::kStored, book_.chain().end().head()), sent});
}

}  // namespace relaymesh::custody
