#pragma once

#include <deque>
#include <utility>

#include "base/runtime.h"
#include "store/disk.h"

namespace relaymesh::group {

/// Runs disk jobs one after another. A job that meets a shortage is run again, and any other failure is final.
class DiskQueue {
 public:
  using Job = std::function<store::DiskStatus()>;

  DiskQueue(Runtime& runtime, std::function<void(const Error&)> on_failure)
      : runtime_(runtime), on_failure_(std::move(on_failure)), retry_timer_(runtime, [this] { run_first(); }) {}

  /// `done` may destroy the queue.
  void add(Job job, Task done) {
    jobs_.emplace_back(std::move(job), std::move(done));
    if (jobs_.size() == 1) run_first();
  }
  /// No job so far is begun, tried again or reported as done. Later ones still wait for one that is running.
  void abandon() {
    if (jobs_.empty()) return;
    jobs_.resize(1);
    jobs_.front() = {[] { return store::DiskStatus(); }, [] {}};
  }
  /// No job begins until each `hold` has had its `release`.
  void hold() { ++holds_; }
  void release() {
    if (--holds_ == 0 && std::exchange(is_due_, false)) run_first();
  }
  /// Whether the last job is behind another, and so has not begun.
  [[nodiscard]] bool has_waiting_job() const { return jobs_.size() > 1; }
  [[nodiscard]] bool is_idle() const { return jobs_.empty(); }

 private:
  void run_first() {
    constexpr Duration kRetryInterval = 250ms;
    is_due_ = holds_ > 0;
    if (is_due_) return;
    auto status = std::make_shared<store::DiskStatus>();
    runtime_.offload(
        Work::kDisk, [status, job = jobs_.front().first] { *status = job(); }, lifetime_.guard([=, this] {
          if (!*status)
            return status->error().is_shortage ? retry_timer_.set_after(kRetryInterval) : on_failure_(status->error());
          const Task done = std::move(jobs_.front().second);
          jobs_.pop_front();
          if (!jobs_.empty()) run_first();
          done();
        }));
  }

  Runtime& runtime_;
  std::function<void(const Error&)> on_failure_;
  std::deque<std::pair<Job, Task>> jobs_;
  size_t holds_ = 0;
  bool is_due_ = false;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
