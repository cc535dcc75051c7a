#pragma once

#include <deque>

#include "support/virtual_time.h"

namespace relaymesh::testing {

class VirtualProcess;

/// Processors that some processes share evenly. A process that is on none takes no time at all.
struct VirtualMachine {
  double cores = 1;
  /// About what a relay takes, in or out.
  double seconds_per_byte = 0.5e-9;
  std::vector<const VirtualProcess*> processes;
};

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
  /// By true time.
  [[nodiscard]] bool has_run_since(Instant when) const { return running() || (alive_ && resumed_ >= when); }
  void pause() { paused_ = true; }
  void resume();
  /// While it hangs, no disk job starts.
  void set_disk_hangs(bool hangs);

  /// From now on its work takes time, and the machine must outlast it. Each thread adds a relay's work.
  void move_to(VirtualMachine& machine, int threads = 1);
  /// Queues the handling of a frame of this size, or of a task. Returns the true time at which that is done.
  Instant work_on(size_t bytes);
  [[nodiscard]] Duration queued_work() const { return std::max(busy_until_, time_.now()) - time_.now(); }
  /// It goes on to the next link once it has read this much from one. A turn takes as long on any machine.
  [[nodiscard]] size_t bytes_of_a_turn() const;

  Duration wall_offset{};
  /// Each reading of the steady clock is later than the last by this, as on a real machine. True time stands still
  /// within a task, which would hide code that counts on two readings agreeing.
  Duration clock_creep{};
  /// The longest that a disk job waits to start.
  Duration disk_delay = 2ms;
  Duration least_disk_delay{};

 protected:
  /// Drops every task, and takes no more.
  void die();

 private:
  TimerId schedule_at_true_time(Instant when, Task task);
  void run(TimerId id);
  void run_in_turn(TimerId id);

  VirtualTime& time_;
  Random random_;
  double clock_rate_;
  Instant true_start_;
  Instant own_start_;
  mutable Instant last_read_;
  VirtualMachine* machine_ = nullptr;
  int threads_ = 1;
  Instant busy_until_;
  bool alive_ = true;
  bool paused_ = false;
  Instant resumed_ = Instant::min();
  bool disk_hangs_ = false;
  std::vector<std::pair<Task, Task>> hung_jobs_;
  TimerId last_id_ = 0;
  std::map<TimerId, std::pair<TimerId, Task>> tasks_;  ///< With the shared time's id for each.
  std::deque<TimerId> overdue_;
};

}  // namespace relaymesh::testing
