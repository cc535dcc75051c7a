#pragma once

#include "custody/history/archiver.h"
#include "custody/messages.h"
#include "custody/receipts/notary.h"

namespace relaymesh::custody {

/// One whole record of a stream.
struct ArrivedRecord {
  Record record;
  // For a BatchRecord.
  crypto::Digest sha256{};
  store::PayloadPtr payload;
  std::unique_ptr<Reservation> room;
};

/// What one channel has brought that no checked signature covers yet. It is the only way into an inbox's book, so
/// the book holds only batches that the sender signed, and names and collections that this bank itself once signed.
class Tail {
 public:
  /// `on_uncrowded` follows the end of `crowded`.
  Tail(StoreContext& context, InboxBook& book, Notary& notary, Task on_uncrowded);

  /// After a failure, only `settle` may be called.
  Status take(ArrivedRecord arrival);
  /// Checks the newest signature, which stands for those before it, and moves what it covers into the book.
  Status settle();
  /// The same, with the signatures off the loop. `done` never runs inside the call, and not at all after a `settle`.
  void settle_later(std::function<void(const Status&)> done);
  [[nodiscard]] bool is_settling() const { return being_checked_.has_value(); }

  [[nodiscard]] bool empty() const { return chain_.last() == book_.last() && !refill_; }
  [[nodiscard]] bool has_signature() const { return sent_ || being_checked_; }
  /// The last batch of the last run whose receipt a client awaits.
  [[nodiscard]] uint64_t awaited_seq() const { return awaited_seq_; }
  /// Whether the names of a refill wait for room on the disk.
  [[nodiscard]] bool lacks_room() const { return refill_ && refill_->lacks_room; }
  /// Whether so many names wait to be checked, archived or copied, or to go, that nothing more may be taken.
  [[nodiscard]] bool crowded() const {
    return step_timer_.armed() || (has_signature() && is_long()) ||
           (refill_ && (refill_->sent || archiver_.is_behind(refill_->names, kMaxSeq)));
  }

 private:
  struct Sent {
    uint64_t seq = 0;
    Signed signed_by;
  };
  /// Names without bytes, which count once they have led to the goal.
  struct Refill {
    Head goal;
    History names;
    /// Once they have, and are being copied into the book.
    std::optional<Signed> sent;
    bool lacks_room = false;
  };

  /// A stream leaves out what a name shares with the last, so its window does not bound their memory.
  [[nodiscard]] bool is_long() const;
  Status check_sent(const Head& head, const Signed& sent) const;
  Status settle_through(const Sent& sent);
  /// Decides the fate of the book's next batch, unless it came with one.
  Read<void> judge_next(Passage passage, SigningTime sent_at);
  Status finish_refill(Refill& refill, const Signed& sent);
  /// A slice of them in each turn of the loop.
  void copy_names(Refill& refill);
  Read<void> copy_slice(const Refill& refill);
  void sign_stored(const Signed& sent);
  Status take_batch(BatchRecord batch, ArrivedRecord& arrival);
  Status take_sent(const SentRecord& record);
  Status take_collected(const CollectedRecord& record);
  Status take_checkpoint(const CheckpointRecord& record);
  Status take_name(Label label);
  Status take_old_head(const OldHeadRecord& record);
  /// For a refill that will replace the book's history.
  void shed_history();

  StoreContext& context_;
  InboxBook& book_;
  Notary& notary_;

  /// Starts at the book's last.
  Chain chain_;
  Reservation names_;
  /// For each batch in the chain.
  std::deque<std::pair<std::unique_ptr<Reservation>, Passage>> arrivals_;
  uint64_t awaited_seq_ = 0;
  std::optional<Sent> sent_;
  /// An earlier one, for as long as `checking_` lasts.
  std::optional<Sent> being_checked_;
  Lifetime checking_;
  /// Of batches in the chain.
  std::deque<SignedHead> old_heads_;
  /// No old head through this number is looked at, which bounds the checks that a sender can cause.
  uint64_t old_heads_after_;
  std::optional<Refill> refill_;
  Archiver archiver_;
  Timer settled_timer_;
  Timer step_timer_;
  bool has_begun_ = false;
};

}  // namespace relaymesh::custody
