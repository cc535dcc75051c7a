#pragma once

#include "node/backlog_age.h"

namespace relaymesh::coordinator {

/// Recent traffic, and its price three ways. The sums forget the past at one pace, so their ratios are recent prices.
struct Costs {
  double gb = 0;
  double billed = 0;
  double optimum = 0;
  double three_copies = 0;
  /// What compression took off, before `gb` was counted and priced.
  double saved_gb = 0;

  Costs& operator+=(const Costs& other);
};

/// Dollars for each GB of a session's payload under the current map. Nothing until the planner knows.
struct Prices {
  std::optional<double> optimum;
  std::optional<double> three_copies;
};

/// One process's running totals for a session.
struct SessionTotals {
  uint64_t delivered_bytes = 0;
  uint64_t acknowledged_bytes = 0;
  double dollars = 0;
  uint64_t packed_bytes = 0;
  uint64_t saved_bytes = 0;

  static SessionTotals of(const node::SessionStatus& status) {
    return {status.delivered_bytes, status.backlog.acknowledged_bytes, status.dollars, status.backlog.packed_bytes,
            status.backlog.saved_bytes};
  }
};

using ChannelAges = std::map<std::string, std::vector<node::BacklogAge::Mark>>;

/// A session's last status, and how it has been changing.
class WatchedSession {
 public:
  static constexpr Duration kCostMemory = 10min;

  /// Unless `from_its_start`, the totals in the status are of an unknown time, and do not count as recent.
  /// `ages` are what an earlier run of the coordinator knew.
  WatchedSession(node::SessionStatus status, Instant now, bool from_its_start, const Prices& prices,
                 const ChannelAges& ages = {});

  /// `earlier` are the totals that the same process last gave, since each member of a group has its own.
  /// While the other bank `stores_nothing`, what its gateway takes into memory is no progress.
  /// `counted_for` is the time between the two totals by that process's clock, since reports may arrive in a bunch.
  void follow(node::SessionStatus status, const SessionTotals& earlier, Instant now, bool restarted,
              bool stores_nothing, const Prices& prices, Duration counted_for = {});

  [[nodiscard]] const node::SessionStatus& status() const { return status_; }
  [[nodiscard]] Instant heard() const { return heard_; }
  [[nodiscard]] bool has_backlog() const { return status_.backlog.pending_batches > 0; }
  /// For how long, up to its last report, it or one of its channels has had something to move and has not.
  [[nodiscard]] Duration stalled_for() const { return heard_ - std::min(last_progress_, held_since_); }
  /// Whether a channel was held when its gateway restarted, and the new process has yet to learn if it still is.
  [[nodiscard]] bool may_be_held() const { return may_be_held_; }
  /// False for a backlog that was there at first sight, until some of it moves.
  [[nodiscard]] bool seen_moving() const { return seen_moving_; }
  [[nodiscard]] Instant oldest_pending_since() const { return oldest_pending_since_; }
  /// Whether a pending batch may be from before that time, for all that its gateway and the coordinator can tell.
  [[nodiscard]] bool may_predate(Instant time) const;
  /// The gateway found its present backlog in its store, where it may have lain since then.
  void doubt_ages(Instant earliest);
  [[nodiscard]] ChannelAges ages(Instant last_deadline) const;
  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }
  /// Whether its pace with this backlog has been measured.
  [[nodiscard]] bool has_a_pace() const;
  /// At its pace while it had a backlog, or at `guess` until that is measured. Nothing if it has no pace.
  [[nodiscard]] std::optional<double> seconds_to_drain(double guess_bytes_per_second) const;
  /// Bytes keep the prices that they had when they moved. `prices` is for those that had none yet.
  [[nodiscard]] Costs costs(Instant now, const Prices& prices) const;
  /// All that it has spent in sight of this coordinator, while the map had an optimum.
  [[nodiscard]] const Costs& spent() const { return spent_; }

 private:
  struct Channel {
    node::BacklogAge age;
    uint64_t receipted_seq = 0;
    Instant held_since;  ///< With no receipt.
    /// A new process takes some time to learn that it is held.
    Instant presumed_held_until;
    /// The batches up to that number were accepted at an unknown time after that one.
    uint64_t undated_through = 0;
    Instant undated_after;
  };

  /// Returns what those bytes of the stream were before compression.
  double unpack(double delivered);
  /// Returns the bytes that moved, each counted once, whether the transport or a receipt tells of it first.
  double count_progress(double delivered, double acknowledged);
  /// A gateway that has restarted, or a new owner, does not know how long its batches have waited.
  void follow_channels(bool stores_nothing);
  void spend(double gb, double saved_gb, double dollars, double seconds, const Prices& prices);

  node::SessionStatus status_;
  Instant heard_;
  Instant last_progress_;
  Instant oldest_pending_since_;
  Instant held_since_;
  std::map<std::string, Channel> channels_;
  /// How many more must show bytes that the receiver has taken, before a new process is believed to have no hold.
  int reports_to_learn_ = 0;
  bool seen_moving_;
  bool may_be_held_ = false;
  /// Delivered less acknowledged, in this backlog: the part of a large batch that has already crossed.
  double ahead_of_receipts_ = 0;
  /// What the transport has been given and has yet to deliver, and what compression took off that.
  double packed_in_flight_ = 0;
  double saved_in_flight_ = 0;
  double bytes_per_second_ = 0;
  double busy_bytes_ = 0;
  double busy_seconds_ = 0;
  Costs costs_;
  Costs spent_;
  double gb_with_no_optimum_ = 0;
  double gb_with_no_three_copies_ = 0;
};

}  // namespace relaymesh::coordinator
