#include "io/worker_pool.h"

#include <sys/resource.h>
#include <unistd.h>

#include <utility>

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

void WorkerPool::submit(Task job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  ++unfinished_;
  call_worker(lock);
}

void WorkerPool::call_worker(std::unique_lock<std::mutex>& lock) {
  if (jobs_.empty() || calling_ || closing_ || (resting_.empty() && workers_.size() == most_threads_)) {
    return lock.unlock();
  }
  if (resting_.empty()) {
    Worker& added = workers_.emplace_back();
    added.thread = std::thread([this, &added] { work(added); });
    resting_.push_back(&added);
  }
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
