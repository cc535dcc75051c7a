#include "io/worker_pool.h"

#include <sys/resource.h>
#include <unistd.h>

namespace relaymesh::io {

void WorkerPool::close() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  submitted_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  jobs_.clear();
}

void WorkerPool::submit(Task job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    if (++unfinished_ > threads_.size() && threads_.size() < most_threads_) threads_.emplace_back([this] { work(); });
  }
  submitted_.notify_one();
}

void WorkerPool::drain() {
  std::unique_lock lock(mutex_);
  drained_.wait(lock, [this] { return unfinished_ == 0; });
}

void WorkerPool::work() {
  if (niceness_ != 0) setpriority(PRIO_PROCESS, gettid(), niceness_);
  std::unique_lock lock(mutex_);
  while (true) {
    submitted_.wait(lock, [this] { return closing_ || !jobs_.empty(); });
    if (closing_) return;
    Task job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    if (--unfinished_ == 0) drained_.notify_all();
  }
}

}  // namespace relaymesh::io
