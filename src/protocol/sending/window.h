#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/hop/room.h"
#include "protocol/shared_budget.h"
#include "wire/messages.h"

namespace relaymesh::protocol {

/// Bounds what one session has in the mesh. A generation counts until it has *landed*: its last stripe and top-up
/// have reached the receiver, long after it may have been decoded.
///
/// Each link keeps a session's frames in order, so one landing proves that nothing sent earlier still waits on that
/// plan's links. That is how lost symbols are released, with no timer.
///
/// It shuts when it is full, or when landings are overdue: on a shared or narrow link, its bytes may be many seconds.
///
/// Any one relay can keep generations from landing. So a shut window stops only bursts, and the reserved rate goes on
/// as an *overdraft*. A large one pauses if generations are also decoded late, which takes more than z relays.
class Window {
 public:
  /// Of the plan that the next generation takes.
  struct Terms {
    std::optional<wire::PlanId> plan;  ///< None if it has yet to be signed.
    double floor_mbps = 0;
    uint64_t useful_bytes = 0;  ///< What keeps its bottleneck busy. More would only queue.
    bool is_apart = false;      ///< It runs beside the other plans, so it need not wait for what is overdue on them.
    double stretch = 1;         ///< Of the allowance, where routes are long and the nodes' room covers that.
  };
  /// The next generation may have this size, and leave from then on.
  struct Opening {
    size_t most_bytes = 0;
    Instant from;
  };

  explicit Window(SharedBudget& bursts) : loan_(bursts) {}

  void set_declared_mbps(double mbps) { allowance_bytes_ = allowance_bytes(mbps); }
  /// What the receiver has not been heard to decode. It counts even if it is written off, or was never recorded.
  void set_undecoded(uint64_t bytes);

  Opening opening(const Terms& terms);
  /// With no queues, its last stripe would take `delay`.
  void on_sent(wire::PlanId plan, const wire::GenerationHeader& generation, Instant now, Duration delay = {});
  /// An acknowledgement has come, with these landings. All that could have landed before `due` should be among them.
  void on_ack(std::span<const wire::Landed> landings, Instant due);
  /// A generation was decoded this much later than z relays can make it, or still is not.
  void on_late(Duration late_by, Instant now);
  using PlanFilter = std::function<bool(wire::PlanId)>;
  /// Stops waiting for the generations of these plans, which have met a failure.
  void write_off(const PlanFilter& has_failed);
  /// The same for plans that will not be used again, once a later generation has landed.
  void forget(const PlanFilter& is_gone);

  [[nodiscard]] bool has_a_loan() const { return bytes() > allowance_bytes_; }
  /// The slowest route has fallen `kOverdraftTime` behind the reserved rate since the window shut.
  [[nodiscard]] bool is_overdrawn() const;

 private:
  struct Entry {
    uint64_t serial = 0;
    uint64_t generation = 0;
    uint64_t weight = 0;
    Instant soonest_landing;
  };
  struct Ledger {
    std::deque<Entry> unlanded;
    uint64_t bytes = 0;
    uint64_t cleared = 0;  ///< The serial of its newest landing.
  };

  /// What may still wait on the links of the present plan.
  [[nodiscard]] uint64_t bytes() const;
  /// Whether more of that is past due than the receiver would leave untold. A route that lands nothing has
  /// more likely lost it than queued it, so this takes a slow landing too.
  [[nodiscard]] bool is_overdue() const;
  /// The serial of the present plan's newest landing.
  [[nodiscard]] uint64_t own_cleared() const;
  void release(Ledger& ledger, uint64_t generation);
  void settle_loan();

  std::map<wire::PlanId, Ledger> ledgers_;
  uint64_t serials_ = 0;
  uint64_t cleared_ = 0;  ///< The highest of any ledger.
  Instant due_;
  bool lands_slowly_ = false;
  Terms terms_;
  uint64_t allowance_bytes_ = kLeastAllowanceBytes;
  uint64_t undecoded_bytes_ = 0;
  SharedBudget::Share loan_;
  std::optional<uint64_t> shut_at_bytes_;
  Instant next_overdraft_;
  Instant late_until_;
};

}  // namespace relaymesh::protocol
