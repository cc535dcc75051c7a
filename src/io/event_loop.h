#pragma once

#include <initializer_list>
#include <memory>
#include <thread>

#include "base/runtime.h"

namespace relaymesh::io {

/// Real time, descriptors and worker threads for one thread's cores and sockets. Only `post` and `stop` may be
/// called from another thread. Workers start when they are first needed.
class EventLoop final : public Runtime {
 public:
  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop() override;

  /// Returns after `stop()`, once every job but those in the background has ended. It may be run again.
  void run();
  void stop();

  /// Runs the task on the loop's thread, in order, and never inside this call.
  void post(Task task);
  /// Runs the task when all else that is ready has run, just before the loop sleeps.
  void at_end_of_turn(Task task);
  /// Runs the task at each of these signals, after any that were given before. One loop in a process may do this.
  void on_signals(std::initializer_list<int> signals, Task task);
  /// Makes SIGINT and SIGTERM stop the loop.
  void stop_on_termination();
  /// Makes a busy loop that runs out of work sleep for a moment, whatever comes, so that one wake-up serves several
  /// frames and their writes leave together. Timers are not delayed.
  void gather_input_when_busy();

  /// Whether the loop has lately had little time to sleep.
  [[nodiscard]] bool busy() const;
  /// Whether that has lasted for longer than a burst, and not for want of a processor, so that more threads pay.
  [[nodiscard]] bool overworked() const;
  /// How long input has lately had to wait for the loop. Zero while it keeps up.
  [[nodiscard]] Duration lag() const;

  [[nodiscard]] Instant now() const override;
  [[nodiscard]] WallTime wall_time() const override;
  Random& random() override;
  TimerId schedule(Instant when, Task task) override;
  void cancel(TimerId id) override;
  void offload(Work kind, Task job, Task done) override;

 private:
  friend class Watch;
  struct State;
  std::unique_ptr<State> state_;
};

/// Reports, for as long as it holds, that a descriptor can be read or written. An error counts as both. It
/// is destroyed before the descriptor is closed, and may be destroyed by its own callback.
class Watch {
 public:
  using Callback = std::function<void(bool readable, bool writable)>;
  enum class Urgency : uint8_t {
    /// It takes its turn with the others.
    kUsual,
    /// It is served in every turn, however many others are ready. So it may be called when it is not ready.
    kEveryTurn,
  };

  Watch(EventLoop& loop, int descriptor, Callback callback, Urgency urgency = Urgency::kUsual);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  void want(bool reading, bool writing);
  /// And nothing else.
  void want_errors();

 private:
  friend class EventLoop;
  void set_events(uint32_t events);

  EventLoop& loop_;
  int descriptor_;
  Callback callback_;
  Urgency urgency_;
  uint32_t events_ = 0;
};

/// A loop that runs on a thread of its own until this is destroyed.
class LoopThread {
 public:
  LoopThread();
  ~LoopThread();
  /// Null if the system has no thread to give.
  static std::unique_ptr<LoopThread> try_start();

  EventLoop& loop() { return loop_; }
  /// Runs the task there, and waits for it.
  void call(const Task& task);

 private:
  EventLoop loop_;
  std::thread thread_;
};

}  // namespace relaymesh::io
