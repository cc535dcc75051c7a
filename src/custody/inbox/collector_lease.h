#pragma once

#include <map>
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
  /// For its first claim, if its name has none. A collector that has never collected has no stamp. It may make its
  /// position from the grant, so after a start that waits for the sender, as a claim does.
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
/// `CollectorTurn`, and no lease claims or collects until the sender is heard: see collector_turns.cc.
class CollectorLease {
 public:
  CollectorLease(StoreContext& context, InboxBook& book, Receiver& receiver);

  [[nodiscard]] LeaseStatus status() const;

  /// Gives the lease that is in the way, or a new one once it is synced. The holder's own name gets one at once.
  void take(const LeaseRequest& request, Reply<std::variant<LeaseGrant, LeaseStatus>> reply);
  /// Starts the term afresh, and syncs the claim, if there is one. False unless the lease stands.
  void renew(const LeaseId& id, Reach claim, Reply<bool> reply);
  /// `through` is the last that was handed over under it, and takes back any further claim. False unless the lease
  /// stands, or was the last to be released.
  void release(const LeaseId& id, uint64_t through, Reply<bool> reply);

  /// Comes before a collection under that lease. False unless it stands.
  void before_collection(const LeaseId& id, Reply<bool> reply);

  /// The staff's word that one collector may go on without the sender. With no name it is the next that asks, which is
  /// refused if several have lately been waiting.
  Outcome<void> waive_sender(const std::string& collector = "");

  /// Follows every change of the receiver's.
  void follow_receiver();

 private:
  using Taken = std::variant<LeaseGrant, LeaseStatus>;

  /// What this start has done about the runs that its disk may have lost. It only moves down this list.
  enum class Start : uint8_t {
    kUnheard,
    /// It has gone on without the sender, and presumed that the last collector had all that this disk has.
    kUnaided,
    /// The lease's record covers all that any collector may have had.
    kCaughtUp,
  };
  struct Waiver {
    /// Empty until one has used it, unless the staff named one.
    std::string collector;
    /// Unless it is used by then.
    Instant lapses_at = Instant::min();
  };

  /// Whether that is the latest lease, and is not released. Its term may have run out.
  [[nodiscard]] bool stands(const LeaseId& id) const;
  /// Why that request cannot be granted now. Nothing if it can.
  [[nodiscard]] std::optional<Outcome<Taken>> obstacle_to(const LeaseRequest& request);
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
  /// Comes before every claim and collection, and every grant to a collector with no position.
  void await_start(const std::string& collector, Reply<void> go_on);
  /// Comes before a claim is recorded. It also waits to hear the sender before a change of collector.
  void before_claim(const std::string& collector, Reply<void> go_on);
  /// Whether the staff have let that collector go on without the sender. No other can then use their word.
  bool use_waiver(const std::string& collector);
  /// Stores a record that has a claim, in a new turn if need be, and replies once the collector may hand over.
  void store_claim(LeaseRecord lease, Reply<void> reply);
  void await_turn(uint64_t number, Instant deadline, Reply<void> reply);
  void go_on_unaided();
  void follow_start();
  /// The collector that was the last at this start may have had the batches through this one, in a run that is lost.
  void presume_lost_run(uint64_t through);
  /// No sender stores the turns of a channel that has left the map, so any collector may have had its batches.
  void follow_missed_collection();
  void follow_senders_turn();
  /// This disk has lost that turn, whose collector may have had the batches through this one.
  void restore_turn(LeaseRecord& lease, const CollectorTurn& turn, uint64_t through) const;
  [[nodiscard]] tl::unexpected<Refusal> refuse_without_sender(const std::string& collector, Refusal::Code code);

  StoreContext& context_;
  InboxBook& book_;
  Receiver& receiver_;
  Waiters awaiting_sender_;
  uint64_t durable_at_start_;
  /// Of the last turn then.
  std::string alias_at_start_;
  Start start_ = Start::kUnheard;
  /// The last of `Receiver::missed_collection` that the lease's record covers.
  uint64_t missed_through_ = 0;
  Waiver waiver_;
  /// When each of the last few collectors was refused for want of the sender.
  std::map<std::string, Instant> turned_away_;
  Instant started_at_;
  Instant heard_at_;
  /// The holder may have made claims before this start.
  bool lacks_claims_ = true;
  /// The last batch when this start had caught up.
  std::optional<uint64_t> last_at_start_;
};

}  // namespace relaymesh::custody
