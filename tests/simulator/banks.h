#pragma once

#include "simulator/fleet.h"

namespace relaymesh::simulator {

/// The two banks of one channel, as careful callers. The sender repeats each batch until it has a receipt. The
/// receiver reads in order, passes the chain that it last saw, and reports what it has collected.
class Banks {
 public:
  Banks(testing::VirtualTime& time, Fleet& fleet, History& history, Log& log);

  /// Submits a new batch now, of a random size. If it `follows`, it is to be accepted only behind the last one.
  void submit(bool follows) { submit(draw_size(), follows); }
  void submit_small(size_t bytes) { submit(bytes, false); }
  /// Every batch has its receipt and has been read. Where a fork may have lost some, the last one has.
  [[nodiscard]] bool settled() const;
  /// Where there may have been a fork, the reader takes up the chain that its gateway now holds.
  void start_over();
  [[nodiscard]] const History& history() const { return history_; }
  /// From then on the reader never lags, and collects after each read.
  void hurry_from(Instant time) { hurries_from_ = time; }

 private:
  /// How far the receiving bank has read, and the chain there.
  struct Cursor {
    uint64_t seq = 0;
    std::optional<crypto::Digest> chain;
  };

  size_t draw_size();
  void submit(size_t size, bool follows);
  void collect(Gateway& gateway);
  void be_careless();
  void put(Batch& batch);
  void get();
  void on_got(const Gateway& gateway, uint64_t seq, Instant asked, bool confirmed,
              const custody::Outcome<std::optional<Released>>& answer);
  Duration pause(Duration most) { return 1ms + Duration(time_.random().below(most.count())); }
  [[nodiscard]] bool hurries() const { return time_.now() >= hurries_from_; }

  testing::VirtualTime& time_;
  Fleet& fleet_;
  History& history_;
  Log& log_;
  std::map<const Batch*, Timer> retries_;
  Cursor read_;
  Cursor collected_;  ///< Where a collector that crashes starts again.
  Instant hurries_from_ = Instant::max();
  Timer next_slip_{time_, [this] { be_careless(); }};
  Timer next_get_{time_, [this] { get(); }};
};

}  // namespace relaymesh::simulator
