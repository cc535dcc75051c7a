#include "support/virtual_process.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace relaymesh::testing {
namespace {

// About what a relay takes, in or out.
constexpr double kSecondsPerFrame = 15e-6;
constexpr double kSecondsToWake = 30e-6;

}  // namespace

VirtualProcess::VirtualProcess(VirtualTime& time, double clock_rate)
    : time_(time),
      random_(time.random().fork()),
      clock_rate_(clock_rate),
      true_start_(time.now()),
      own_start_(Duration(random_.below(Duration(1000h).count())) + 10s) {}

Instant VirtualProcess::now() const {
  const Instant exact = own_start_ + std::chrono::floor<Duration>((time_.now() - true_start_) * clock_rate_);
  return last_read_ = std::max(exact, last_read_ + clock_creep);
}

Runtime::TimerId VirtualProcess::schedule(Instant when, Task task) {
  if (when <= now()) return schedule_at_true_time(time_.now(), std::move(task));
  const Duration wait = std::min<Duration>(when - own_start_, 100'000h);
  return schedule_at_true_time(true_start_ + std::chrono::ceil<Duration>(wait / clock_rate_) + 1us, std::move(task));
}

Runtime::TimerId VirtualProcess::schedule_at_true_time(Instant when, Task task) {
  const TimerId id = ++last_id_;
  if (alive_)
    tasks_.try_emplace(tasks_.end(), id, time_.schedule(when, [this, id] { run_in_turn(id); }), std::move(task));
  return id;
}

void VirtualProcess::cancel(TimerId id) {
  if (const auto task = tasks_.extract(id)) time_.cancel(task.mapped().first);
}

void VirtualProcess::offload(Work kind, Task job, Task done) {
  if (kind == Work::kDisk && disk_hangs_) return void(hung_jobs_.emplace_back(std::move(job), std::move(done)));
  const Duration most = kind == Work::kDisk ? disk_delay : kind == Work::kCompute ? 300us : 20ms;
  const Duration least = kind == Work::kDisk ? least_disk_delay : Duration();
  schedule(now() + std::max(least, Duration(random_.below(most.count()))),
           [this, job = std::move(job), done = std::move(done)] {
             job();
             schedule(now() + Duration(random_.below(200)), done);
           });
}

void VirtualProcess::set_disk_hangs(bool hangs) {
  disk_hangs_ = hangs;
  for (auto& [job, done] : std::exchange(hung_jobs_, {})) offload(Work::kDisk, std::move(job), std::move(done));
}

void VirtualProcess::move_to(VirtualMachine& machine, int threads) {
  machine_ = &machine;
  threads_ = threads;
  machine.processes.push_back(this);
}

Instant VirtualProcess::work_on(size_t bytes) {
  const Instant now = time_.now();
  if (machine_ == nullptr) return now;
  double others = 0;
  for (const VirtualProcess* other : machine_->processes)
    others += other != this && other->busy_until_ > now ? other->threads_ : 0;
  double seconds = busy_until_ < now ? kSecondsToWake : 0;
  if (bytes > 0) seconds += kSecondsPerFrame + machine_->seconds_per_byte * static_cast<double>(bytes);
  return busy_until_ =
             std::max(busy_until_, now) + from_seconds(seconds * std::max(1.0, (others + threads_) / machine_->cores));
}

size_t VirtualProcess::bytes_of_a_turn() const {
  constexpr double kUsualBytes = 256 * 1024;
  const double speed = machine_ == nullptr ? 1 : VirtualMachine().seconds_per_byte / machine_->seconds_per_byte;
  return static_cast<size_t>(std::ceil(kUsualBytes * speed));
}

void VirtualProcess::run_in_turn(TimerId id) {
  if (machine_ == nullptr) return run(id);
  tasks_.at(id).first = time_.schedule(work_on(0), [this, id] { run(id); });
}

void VirtualProcess::run(TimerId id) {
  if (paused_) return overdue_.push_back(id);
  if (const auto task = tasks_.extract(id)) task.mapped().second();
}

void VirtualProcess::resume() {
  paused_ = false;
  resumed_ = time_.now();
  for (const TimerId id : std::exchange(overdue_, {})) run(id);
}

void VirtualProcess::die() {
  alive_ = false;
  hung_jobs_.clear();
  for (const auto& [id, task] : std::exchange(tasks_, {})) time_.cancel(task.first);
}

}  // namespace relaymesh::testing
