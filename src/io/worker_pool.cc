#include "io/worker_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

#include "io/log.h"
#include "io/time_slice.h"

namespace relaymesh::io {

void WorkerPool::close() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  for (Worker& worker : workers_) worker.bell.notify_one();
  for (Worker& worker : workers_) worker.thread.join();
  resting_.clear();
  workers_.clear();
  jobs_.clear();
}

bool WorkerPool::submit(Task& job) {
  std::unique_lock lock(mutex_);
  if (workers_.empty() && !closing_ && !add_worker()) return false;
  jobs_.push_back(std::move(job));
  ++unfinished_;
  call_worker(lock);
  return true;
}

bool WorkerPool::add_worker() {
  if (workers_.size() == most_threads_) return false;
  Worker& added = workers_.emplace_back();
  try {
    added.thread = std::thread([this, &added] { work(added); });
  } catch (const std::system_error& error) {
    workers_.pop_back();
    if (!std::exchange(complained_, true)) log_warning("thread_unavailable", {{"reason", error.what()}});
    return false;
  }
  resting_.push_back(&added);
  return true;
}

void WorkerPool::call_worker(std::unique_lock<std::mutex>& lock) {
  // With none to call, those at work take the jobs in turn.
  if (jobs_.empty() || calling_ || closing_ || (resting_.empty() && !add_worker())) return lock.unlock();
  Worker& worker = *resting_.back();
  resting_.pop_back();
  calling_ = worker.called = true;
  lock.unlock();
  worker.bell.notify_one();
}

void WorkerPool::drain() {
  std::unique_lock lock(mutex_);
  drained_.wait(lock, [this] { return unfinished_ == 0; });
}

void WorkerPool::work(Worker& worker) {
  pthread_setname_np(pthread_self(), name_);
  ask_for(TimeSlice::kUsual);
  if (niceness_ != 0) setpriority(PRIO_PROCESS, gettid(), niceness_);
  std::unique_lock lock(mutex_);
  while (true) {
    worker.bell.wait(lock, [&] { return closing_ || worker.called; });
    calling_ = worker.called = false;
    while (!closing_ && !jobs_.empty()) {
      Task job = std::move(jobs_.front());
      jobs_.pop_front();
      call_worker(lock);
      std::exchange(job, nullptr)();
      lock.lock();
      if (--unfinished_ == 0) drained_.notify_all();
    }
    if (closing_) return;
    resting_.push_back(&worker);
  }
}

}  // namespace relaymesh::io
