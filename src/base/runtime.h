#pragma once

#include <functional>
#include <memory>

#include "base/random.h"
#include "base/time.h"

namespace relaymesh {

using Task = std::function<void()>;

enum class Work {
  kCompute,     ///< Short, and on the data path.
  kDisk,        ///< May block.
  kDiskInTurn,  ///< May block, and would only wait for others of its kind, so they share one thread.
  kBackground,  ///< Long, and must not delay the others.
};

/// All that a protocol core knows of time, chance and threads. The event loop is one implementation and the
/// simulator another. A core and its callbacks run on the runtime's one thread, and so do these calls.
class Runtime {
 public:
  using TimerId = uint64_t;

  virtual ~Runtime() = default;

  [[nodiscard]] virtual Instant now() const = 0;
  [[nodiscard]] virtual WallTime wall_time() const = 0;
  virtual Random& random() = 0;

  /// Runs the task at `when` or later, and never inside this call. The id is not zero.
  virtual TimerId schedule(Instant when, Task task) = 0;
  /// Does nothing if the task has run.
  virtual void cancel(TimerId id) = 0;

  /// Runs `job` on any thread, then `done` on this one, never inside this call. Jobs may overlap and finish
  /// in any order, so a job owns all that it touches.
  virtual void offload(Work kind, Task job, Task done) = 0;
};

/// A timer that is cancelled with its owner. The task may destroy the timer.
class Timer {
 public:
  Timer(Runtime& runtime, Task task) : runtime_(runtime), task_(std::move(task)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void set(Instant when) {
    cancel();
    when_ = when;
    id_ = runtime_.schedule(when, [this] {
      id_ = 0;
      const Task task = task_;
      task();
    });
  }
  void set_after(Duration delay) { set(runtime_.now() + delay); }
  /// Keeps an earlier setting.
  void set_by(Instant when) {
    if (!armed() || when < when_) set(when);
  }
  void set_within(Duration delay) { set_by(runtime_.now() + delay); }
  void cancel() {
    if (armed()) runtime_.cancel(id_);
    id_ = 0;
  }
  [[nodiscard]] bool armed() const { return id_ != 0; }

 private:
  Runtime& runtime_;
  Task task_;
  Runtime::TimerId id_ = 0;
  Instant when_;
};

/// Guards callbacks that may outlive their owner, or the state that they were made for.
class Lifetime {
 public:
  /// The result does nothing after `renew()`, or once this is destroyed.
  template <typename F>
  auto guard(F callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }
  void renew() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace relaymesh
