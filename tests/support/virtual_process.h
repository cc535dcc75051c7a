#pragma once

#include <deque>

#include "support/virtual_time.h"

namespace relaymesh::testing {

/// One process's runtime on a shared virtual time. It has its own clocks, and can be paused and killed.
class VirtualProcess : public Runtime {
 public:
  /// Its steady clock starts anywhere, and runs `clock_rate` times as fast as true time.
  VirtualProcess(VirtualTime& time, double clock_rate);

  [[nodiscard]] Instant now() const override;
  [[nodiscard]] WallTime wall_time() const override { return time_.wall_time() + wall_offset; }
  Random& random() override { return random_; }
  TimerId schedule(Instant when, Task task) override;
  void cancel(TimerId id) override;
  /// The job and its `done` run at two different moments, so a kill can fall between them.
  void offload(Work kind, Task job, Task done) override;
  /// In order with other posted tasks.
  void post(Task task) { schedule_at_true_time(time_.now(), std::move(task)); }

  [[nodiscard]] bool alive() const { return alive_; }
  [[nodiscard]] bool running() const { return alive_ && !paused_; }
  void pause() { paused_ = true; }
  void resume();

  Duration wall_offset{};
  /// The longest that a disk job waits to start.
  Duration disk_delay = 2ms;

 protected:
  /// Drops every task, and takes no more.
  void die();

 private:
  TimerId schedule_at_true_time(Instant when, Task task);
  void run(TimerId id);

  VirtualTime& time_;
  Random random_;
  double clock_rate_;
  Instant true_start_;
  Instant own_start_;
  bool alive_ = true;
  bool paused_ = false;
  TimerId last_id_ = 0;
  std::map<TimerId, std::pair<TimerId, Task>> tasks_;  ///< With the shared time's id for each.
  std::deque<TimerId> overdue_;
};

}  // namespace relaymesh::testing
