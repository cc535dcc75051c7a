#pragma once

#include <variant>

#include "custody/inbox/lease_record.h"
#include "custody/types.h"
#include "custody/waiters.h"

namespace relaymesh::custody {

struct StoreContext;
class InboxBook;
class Receiver;

/// A lease, as its holder quotes it. A lost disk gives its numbers out again, so the name counts too.
struct LeaseId {
  uint64_t number = 0;
  std::string collector;
};

struct LeaseRequest {
  std::string collector;
  Duration term{};
  /// A first claim, perhaps of nothing. It promises the later ones.
  std::optional<uint64_t> through;
  /// The lease that this collector has been waiting for, or zero.
  uint64_t after = 0;
  /// For its first claim, if its name has none. A collector that has never collected has no stamp.
  uint64_t stamp = 0;
};

struct LeaseGrant {
  uint64_t number = 0;
  /// What other collectors may have handed over. The stamp changes whenever one may have handed over again.
  Reach others;
  /// What was claimed under this name. A collector that does not know the stamp is a copy, or is restored.
  Reach claimed;
  /// As in `LeaseRecord`. Only the collector can tell whether that lease was its own.
  uint64_t lost_through = 0;
};

/// The latest lease.
struct LeaseStatus {
  LeaseId id;
  /// Until another collector may take over, unless the holder is heard.
  Duration held_for{};
};

/// Gives one inbox one collector at a time.
///
/// The holder *claims* batches before it hands them over to the bank, and a claim under any earlier lease is refused.
/// So the next holder can be told how far the others may have come, however long they are paused. Time decides only
/// when that next one may begin.
///
/// Leases and claims are synced. But a restored disk has lost the later ones, so after a start the holder is presumed
/// to have claimed every batch that there was then. It may have lost whole leases too, so the sender keeps the last
/// `CollectorTurn`: see collector_turns.cc.
class CollectorLease {
 public:
  CollectorLease(StoreContext& context, InboxBook& book, Receiver& receiver);

  [[nodiscard]] LeaseStatus status() const;
  /// Whether that is the latest lease, and is not released. Its term may have run out.
  [[nodiscard]] bool stands(const LeaseId& id) const;

  /// Gives the lease that is in the way, or a new one once it is synced. The holder's own name gets one at once.
  void take(const LeaseRequest& request, Reply<std::variant<LeaseGrant, LeaseStatus>> reply);
  /// Starts the term afresh, and syncs the claim, if there is one. False unless the lease stands.
  void renew(const LeaseId& id, Reach claim, Reply<bool> reply);
  /// `through` is the last that was handed over under it, and takes back any further claim. False unless the lease
  /// stands, or was the last to be released.
  void release(const LeaseId& id, uint64_t through, Reply<bool> reply);

  /// The staff's word that the next change of collector may go on, though the sender cannot be told of it.
  void waive_sender();

  /// Follows every change of the receiver's.
  void follow_receiver();

 private:
  using Taken = std::variant<LeaseGrant, LeaseStatus>;

  /// Why that request cannot be granted now. Nothing if it can.
  [[nodiscard]] std::optional<Outcome<Taken>> obstacle_to(const LeaseRequest& request) const;
  [[nodiscard]] bool resumes(const LeaseRequest& request) const;
  void grant(const LeaseRequest& request, Reply<Taken> reply);
  void record_claim(const LeaseId& id, Reach claim, Reply<bool> reply);
  [[nodiscard]] bool is_latest(const LeaseId& id) const;
  /// No collector can have had a later batch.
  [[nodiscard]] uint64_t last_readable() const;
  /// With what the present holder may have handed over.
  [[nodiscard]] HandedOver handed_so_far() const;
  [[nodiscard]] uint64_t new_stamp() const;
  [[nodiscard]] uint64_t within_chain(uint64_t through) const;
  [[nodiscard]] Outcome<void> check_writable() const;

  /// Whether that collector may claim nothing until the sender has its turn.
  [[nodiscard]] bool needs_sender(const std::string& collector) const;
  /// Comes before a claim is recorded. It waits to hear the sender after a start, and before a change of collector.
  void before_claim(const std::string& collector, Reply<void> go_on);
  /// Stores a record that has a claim, in a new turn if need be, and replies once the collector may hand over.
  void store_claim(LeaseRecord lease, Reply<void> reply);
  void await_turn(uint64_t number, Instant deadline, Reply<void> reply);
  /// A store in another folder than before may be a backup, which lacks leases that the sender never heard of.
  void follow_folder();
  void follow_senders_turn();
  /// This disk has lost that turn, or may have lost its collector's later runs. That collector may have had the
  /// batches through this one.
  void restore_turn(LeaseRecord& lease, const CollectorTurn& turn, uint64_t through) const;
  [[nodiscard]] tl::unexpected<Refusal> refuse_without_sender() const;

  StoreContext& context_;
  InboxBook& book_;
  Receiver& receiver_;
  Waiters awaiting_sender_;
  uint64_t durable_at_start_;
  bool is_waived_ = false;
  Instant started_at_;
  Instant heard_at_;
  /// The holder may have made claims before this start.
  bool lacks_claims_ = true;
  /// The last batch when this start had caught up.
  std::optional<uint64_t> last_at_start_;
};

}  // namespace relaymesh::custody
