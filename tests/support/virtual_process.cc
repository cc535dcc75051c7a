#include "support/virtual_process.h"

#include <cmath>
#include <utility>

namespace relaymesh::testing {

VirtualProcess::VirtualProcess(VirtualTime& time, double clock_rate)
    : time_(time),
      random_(time.random().fork()),
      clock_rate_(clock_rate),
      true_start_(time.now()),
      own_start_(Duration(random_.below(Duration(1000h).count())) + 10s) {}

Instant VirtualProcess::now() const {
  return own_start_ + std::chrono::floor<Duration>((time_.now() - true_start_) * clock_rate_);
}

Runtime::TimerId VirtualProcess::schedule(Instant when, Task task) {
  if (when <= now()) return schedule_at_true_time(time_.now(), std::move(task));
  const Duration wait = std::min<Duration>(when - own_start_, 100'000h);
  return schedule_at_true_time(true_start_ + std::chrono::ceil<Duration>(wait / clock_rate_) + 1us, std::move(task));
}

Runtime::TimerId VirtualProcess::schedule_at_true_time(Instant when, Task task) {
  const TimerId id = ++last_id_;
  if (alive_) tasks_.try_emplace(tasks_.end(), id, time_.schedule(when, [this, id] { run(id); }), std::move(task));
  return id;
}

void VirtualProcess::cancel(TimerId id) {
  if (const auto task = tasks_.extract(id)) time_.cancel(task.mapped().first);
}

void VirtualProcess::offload(Work kind, Task job, Task done) {
  const Duration most = kind == Work::kDisk ? disk_delay : kind == Work::kCompute ? 300us : 20ms;
  schedule(now() + Duration(random_.below(most.count())), [this, job = std::move(job), done = std::move(done)] {
    job();
    schedule(now() + Duration(random_.below(200)), done);
  });
}

void VirtualProcess::run(TimerId id) {
  if (paused_) return overdue_.push_back(id);
  if (const auto task = tasks_.extract(id)) task.mapped().second();
}

void VirtualProcess::resume() {
  paused_ = false;
  for (const TimerId id : std::exchange(overdue_, {})) run(id);
}

void VirtualProcess::die() {
  alive_ = false;
  for (const auto& [id, task] : std::exchange(tasks_, {})) time_.cancel(task.first);
}

}  // namespace relaymesh::testing
