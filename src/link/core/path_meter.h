#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace relaymesh::io {

/// A delay that is more than one of the pacer's bursts makes.
inline constexpr Duration kQueue = 4ms;

/// What became of the datagrams that left between two acknowledged ones.
struct Count {
  /// Fewer say little of a rate.
  static constexpr size_t kFullDatagrams = 24;
  static size_t full_bytes(size_t datagram_bytes) { return std::min<size_t>(kFullDatagrams * datagram_bytes, 200'000); }

  Instant began;
  Duration sent_over{};
  Duration arrived_over{};
  size_t datagram_bytes = 0;
  double sent_bytes = 0;
  double lost_bytes = 0;   ///< Below zero if some that an earlier count missed have come.
  double paced_bytes = 0;  ///< Those that left meanwhile while others waited for the pacer.
  bool has_new_hole = false;
  Duration round_trip = Duration::max();  ///< The least.
  /// The delay on the way out, over the least that it has ever been.
  Duration least_delay = Duration::max();
  Duration most_delay{};

  [[nodiscard]] bool is_full() const { return sent_bytes >= static_cast<double>(full_bytes(datagram_bytes)); }
};

/// Turns acknowledgements into counts. It leaves out what is not the path's doing: the time that either end waits for a
/// processor, the drift of their clocks, and datagrams that are only late.
class PathMeter {
 public:
  /// What an acknowledgement says of one datagram.
  struct Sample {
    Instant sent;
    Instant loaded;                   ///< When data or a probe last left, up to then.
    std::optional<Duration> arrived;  ///< On the receiver's clock. The answer to a ping does not say.
    Duration round_trip{};
    Duration held{};  ///< The receiver's word for how long it waited, which `round_trip` leaves out.
    /// All that had been sent when it left, and received when it came.
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
  };

  void on_paced(size_t bytes) { count_.paced_bytes += static_cast<double>(bytes); }
  /// With all that the receiver has asked for, and is not known to have.
  void on_holes(uint64_t asked_bytes, bool any_is_new);
  /// What was lost while nothing came back says nothing of the rate.
  void discard_count() { first_.reset(); }
  std::optional<Count> add(const Sample& sample, size_t datagram_bytes);
  /// Of the last sample on the way out, over the least that it has ever been.
  [[nodiscard]] Duration delay() const { return delay_; }

 private:
  void follow_delay(const Sample& sample);

  Duration least_round_trip_ = Duration::max();
  /// The one-way delay with no queue, by the two clocks.
  std::optional<Duration> least_one_way_;
  Duration delay_back_{};
  Duration delay_{};

  std::optional<Sample> first_;
  Duration first_delay_{};
  uint64_t asked_bytes_ = 0;
  Count count_;
};

}  // namespace relaymesh::io
