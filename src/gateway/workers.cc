#include "gateway/workers.h"

#include <pthread.h>

#include <latch>

#include "base/threads.h"
#include "io/warm_heap.h"

namespace relaymesh::gateway {

void Workers::add(const std::function<std::unique_ptr<Gateway>(io::EventLoop&)>& make) {
  Worker& worker = workers_.emplace_back();
  worker.gateway = make(worker.loop);
}

Status Workers::start() {
  is_running_ = are_apart();
  for (Worker& worker : workers_) {
    RM_ASSIGN(worker.thread, start_thread("a worker", [&loop = worker.loop] {
                pthread_setname_np(pthread_self(), "worker");
                const io::WarmHeap heap(loop, io::WarmHeap::Threads::kOneOfMany);
                loop.run();
              }));
  }
  return {};
}

void Workers::settle() {
  if (!is_running_) return;
  const auto busy = std::make_shared<std::latch>(workers_.size());
  tell_all([busy](Gateway&) { busy->count_down(); });
  busy->wait();
  take_replies();
}

void Workers::halt() {
  if (!is_running_) return;
  tell_all([](const Gateway& gateway) { gateway.loop().stop(); });
  for (Worker& worker : workers_) worker.thread = {};
  is_running_ = false;
  take_replies();
}

Workers::~Workers() {
  halt();
  std::exchange(awaited_, {});
  // One worker's store may post to another's loop as it closes.
  for (Worker& worker : workers_) worker.gateway.reset();
  // What a loop drops may tell its worker something, which is by then the control loop.
  std::exchange(workers_, {});
}

void Workers::tell(size_t worker, std::function<void(Gateway&)> task) {
  if (!is_running_) return task(at(worker));
  Task run = [&gateway = at(worker), task = std::move(task)] { task(gateway); };
  switch_ != nullptr ? switch_->post(worker, std::move(run)) : workers_[worker].loop.post(std::move(run));
}

void Workers::tell_control(Task task) {
  if (!is_running_) return task();
  std::unique_lock lock(mutex_);
  replies_.push_back(std::move(task));
  if (replies_.size() > 1) return;
  lock.unlock();
  loop_.post(lifetime_.guard([this] { take_replies(); }));
}

void Workers::take_replies() {
  std::vector<Task> replies;
  {
    const std::lock_guard lock(mutex_);
    replies.swap(replies_);
  }
  for (Task& reply : replies) std::exchange(reply, nullptr)();
}

}  // namespace relaymesh::gateway
