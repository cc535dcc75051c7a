#include "support/virtual_time.h"

namespace relaymesh::testing {

Runtime::TimerId VirtualTime::schedule(Instant when, Task task) {
  when = std::max(when, now_);
  tasks_.emplace(std::pair(when, ++last_id_), std::move(task));
  due_.emplace(last_id_, when);
  return last_id_;
}

void VirtualTime::cancel(TimerId id) {
  if (auto due = due_.extract(id)) tasks_.erase({due.mapped(), id});
}

void VirtualTime::offload(Work /*kind*/, Task job, Task done) {
  schedule(now_ + Duration(random_.below(500)), [job = std::move(job), done = std::move(done)] {
    job();
    done();
  });
}

void VirtualTime::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool VirtualTime::run_until(const std::function<bool()>& condition, Duration limit) {
  const Instant end = now_ + limit;
  while (!condition()) {
    if (tasks_.empty() || tasks_.begin()->first.first > end) {
      now_ = end;
      return false;
    }
    auto next = tasks_.extract(tasks_.begin());
    now_ = next.key().first;
    due_.erase(next.key().second);
    next.mapped()();
  }
  return true;
}

}  // namespace relaymesh::testing
