#include "base/threads.h"

#include <sched.h>

#include <atomic>
#include <list>
#include <memory>
#include <mutex>

namespace relaymesh {
namespace {

class LooseThreads {
 public:
  LooseThreads() = default;
  LooseThreads(const LooseThreads&) = delete;
  LooseThreads& operator=(const LooseThreads&) = delete;
  ~LooseThreads() {
    for (One& one : threads_) one.thread.detach();
  }

  Status start(std::string_view purpose, std::function<void()> body) {
    join_finished();
    const auto finished = std::make_shared<std::atomic<bool>>();
    auto run = [body = std::move(body), finished] {
      body();
      *finished = true;
    };
    RM_ASSIGN(std::jthread thread, start_thread(purpose, std::move(run)));
    const std::lock_guard lock(mutex_);
    threads_.push_back({std::move(thread), finished});
    return {};
  }

  /// Returns how many are left. Until a thread is joined, libraries may still be freeing what they kept for it.
  size_t join_finished() {
    const std::lock_guard lock(mutex_);
    threads_.remove_if([](const One& one) { return one.finished->load(); });
    return threads_.size();
  }

 private:
  struct One {
    std::jthread thread;
    std::shared_ptr<std::atomic<bool>> finished;
  };

  std::mutex mutex_;
  std::list<One> threads_;
};

LooseThreads& loose_threads() {
  static LooseThreads threads;
  return threads;
}

}  // namespace

size_t usable_processors() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

Status start_loose_thread(std::string_view purpose, std::function<void()> body) {
  return loose_threads().start(purpose, std::move(body));
}

bool join_loose_threads(Duration patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (loose_threads().join_finished() > 0) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

}  // namespace relaymesh
