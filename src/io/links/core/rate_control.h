#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace relaymesh::io {

/// The rate at which a link sends, in IP bytes a second. It starts at what was rented and never passes that. It falls
/// to what is delivered when a queue stands or loss stays high, and grows back while the link is kept busy. A cut for
/// loss is an experiment: it stands only if it was what cured the loss.
class RateControl {
 public:
  /// Loss is judged over at least so many bytes, which on any usual path are 24 datagrams.
  static size_t least_count_bytes(size_t datagram_bytes) { return std::min<size_t>(24 * datagram_bytes, 200'000); }

  /// What an acknowledgement says of the newest datagram to arrive.
  struct Sample {
    Instant sent;
    Duration arrived{};  ///< On the receiver's clock.
    Duration round_trip{};
    Duration held{};  ///< The receiver's word for how long it waited, which `round_trip` leaves out.
    uint64_t received_bytes = 0;
  };
  /// All that had been sent by the time that some datagram left, and received by the time that it came.
  struct Count {
    Instant sent;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
  };

  explicit RateControl(double most) : most_(most), rate_(most) {}

  [[nodiscard]] double rate() const { return rate_; }
  [[nodiscard]] double share() const { return rate_ / most_; }
  /// Whether loss, with no queue, holds it under half of what was rented.
  [[nodiscard]] bool policed() const { return cut_by_loss_ && rate_ < most_ / 2; }
  /// Whether it has cut the rate for loss, and has yet to see that cure it.
  [[nodiscard]] bool judges_cut() const { return cut_.has_value(); }
  /// The round trip, but for what a long queue or a busy host has added to it.
  [[nodiscard]] Duration without_queues(Duration round_trip) const;

  /// These bytes left while others waited for the pacer.
  void on_limited(size_t bytes) { limited_bytes_ += static_cast<double>(bytes); }
  /// Follows a queue if there is one. A full queue drops too, but what it delivers is the better measure.
  void on_sample(const Sample& sample, Instant now);
  void on_count(const Count& count, Duration round_trip, size_t datagram_bytes, Instant now);
  /// What was lost while nothing came back says nothing of the rate.
  void on_silence();
  /// It was the size of the datagrams that lost them, and not their rate.
  void on_loss_explained(Instant now);
  /// Repairs are running short, so whatever is lost now is taken for overload.
  void tolerate_no_loss();

 private:
  /// One count's outcome.
  struct Loss {
    double share;
    double datagrams;
    double sent_per_second;
  };

  /// Returns whether the path shows strain.
  bool follow_loss(const Count& count, size_t datagram_bytes, Instant now);
  /// These return whether the count is over.
  bool judge_loss(const Loss& loss, Instant now);
  bool judge_cut(const Loss& loss, bool sent_before_it, Instant now);
  [[nodiscard]] bool is_high(const Loss& loss) const;
  /// Whether a queue has left it next to nothing, as a spell of jitter can on a link with little traffic.
  [[nodiscard]] bool crawls() const;
  void cut(double loss, double rate_before, Instant now);
  void undo_cut(Instant now);
  Duration queue_of(const Sample& sample);
  void grow(Duration round_trip, Instant now);
  void set(double rate, Instant now);

  double most_;
  double rate_;
  Instant changed_;
  double limited_bytes_ = 0;
  int growths_ = 0;

  // The least delays of this period and the last, since clocks drift and routes change.
  struct Least {
    Duration one_way = Duration::max();
    Duration round_trip = Duration::max();
  };
  Least least_;
  Least earlier_least_;
  Instant period_began_;
  Instant last_sent_;
  Duration last_queue_{};
  std::optional<Sample> queue_began_;
  double last_delivered_ = 0;
  Instant last_delivered_at_;

  std::optional<Count> count_began_;
  int high_counts_ = 0;  ///< In a row.
  double last_high_loss_ = 0;
  struct Cut {
    Instant time;
    double loss;
    double rate_before;
    bool cured_nothing = false;  ///< Even the deepest cut has left the loss too heavy to repair: the path is out.
  };
  std::optional<Cut> cut_;  ///< Until counts show whether it stands.
  double background_loss_ = 0;
  bool tolerates_loss_ = true;
  bool cut_by_loss_ = false;
  /// When a cut last stood. One alone may have coincided with the end of the loss, so it takes two to slow the growth.
  std::optional<Instant> limit_met_;
  bool limit_met_twice_ = false;
};

}  // namespace relaymesh::io
