#pragma once

#include "custody/custody.h"
#include "custody/inbox/collector_lease.h"
#include "custody/inbox/receiver.h"
#include "custody/waiters.h"

namespace relaymesh::custody {

/// The receiving side of one session, towards the bank. It releases only what is synced.
class Inbox {
 public:
  Inbox(StoreContext& context, InboxBook& book, Task on_stored);

  Receiver& receiver() { return receiver_; }
  [[nodiscard]] const Receiver& receiver() const { return receiver_; }
  CollectorLease& lease() { return lease_; }

  void read(uint64_t seq, std::optional<crypto::Digest> previous_chain, const Deadline& deadline,
            Reply<std::unique_ptr<Download>> reply);
  [[nodiscard]] Outcome<std::vector<BatchInfo>> list(uint64_t after) const;
  [[nodiscard]] Outcome<BatchInfo> find(std::string_view id) const;
  [[nodiscard]] Outcome<Receipt> proof(uint64_t seq) const;
  [[nodiscard]] Outcome<Cursor> collection() const;
  Outcome<void> check_read(const Cursor& read);
  void collect(uint64_t through, Reply<void> reply);

  /// Runs the task once all that is here may be shown, or at once unless the sender seems about to agree to that. So a
  /// reader that asks just after the sending bank has an outcome is not refused.
  void await_agreement(Task task);

  /// Makes every waiting reader look again.
  void wake() { readers_.wake(); }
  void tick();

  [[nodiscard]] InboxStats stats() const;
  [[nodiscard]] const InboxBook& book() const { return book_; }

 private:
  void on_change();
  void announce();
  /// Why this gateway cannot say that there is nothing newer, if it cannot.
  [[nodiscard]] Outcome<void> check_current() const;
  [[nodiscard]] Outcome<void> check_previous(uint64_t seq, const crypto::Digest& chain) const;

  StoreContext& context_;
  InboxBook& book_;
  Waiters readers_;
  /// By the last batch that they wait for.
  Waiters awaiting_agreement_;
  Receiver receiver_;
  CollectorLease lease_{context_, book_, receiver_};
  Instant collected_at_;
  Task on_stored_;
  uint64_t announced_seq_;
  bool knew_collection_ = false;
  /// What had been collected when a reader's chain last differed.
  std::optional<uint64_t> reader_forked_at_;
};

}  // namespace relaymesh::custody
