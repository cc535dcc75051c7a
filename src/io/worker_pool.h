#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "base/runtime.h"

namespace relaymesh::io {

/// Threads that are started one at a time, when a job finds none free. Waking one costs as much as a short job, so
/// only one is on its way at a time, and it calls the next if jobs are left. The last to rest is called first,
/// since its cache is the warmest.
class WorkerPool {
 public:
  /// Its threads show under `name` in `top` and in profiles.
  WorkerPool(const char* name, size_t most_threads, int niceness)
      : name_(name), most_threads_(most_threads), niceness_(niceness) {}
  ~WorkerPool() { close(); }

  /// False if the pool has no thread, and the system has none to give. The job is then left as it was.
  [[nodiscard]] bool submit(Task& job);
  /// Waits until every job has ended.
  void drain();
  /// Drops the jobs that have not started, and waits for the rest.
  void close();

 private:
  struct Worker {
    std::condition_variable bell;
    bool called = false;
    std::thread thread;
  };

  bool add_worker();
  /// Releases the lock.
  void call_worker(std::unique_lock<std::mutex>& lock);
  void work(Worker& worker);

  const char* const name_;
  const size_t most_threads_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable drained_;
  std::deque<Task> jobs_;
  size_t unfinished_ = 0;
  bool closing_ = false;
  bool calling_ = false;
  bool complained_ = false;
  std::list<Worker> workers_;
  std::vector<Worker*> resting_;
};

}  // namespace relaymesh::io
