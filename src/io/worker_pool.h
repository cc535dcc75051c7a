#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/runtime.h"

namespace relaymesh::io {

/// Threads that are started one at a time, when a job finds none free.
class WorkerPool {
 public:
  WorkerPool(size_t most_threads, int niceness) : most_threads_(most_threads), niceness_(niceness) {}
  ~WorkerPool() { close(); }

  void submit(Task job);
  /// Waits until every job has ended.
  void drain();
  /// Drops the jobs that have not started, and waits for the rest.
  void close();

 private:
  void work();

  const size_t most_threads_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable submitted_;
  std::condition_variable drained_;
  std::deque<Task> jobs_;
  size_t unfinished_ = 0;
  bool closing_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace relaymesh::io
