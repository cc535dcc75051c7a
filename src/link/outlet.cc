#include "link/outlet.h"

#include <mutex>

namespace relaymesh::io {
namespace {

/// Below this rate the wake-ups of another thread cost more than they save.
constexpr double kFastBytesPerSecond = 125e6;
constexpr double kFastAfterBytes = 4e6;
constexpr Duration kFastFor = 100ms;
/// A thread that is this far behind has no processor. The loop takes the datagrams back, and does without it for a
/// time.
constexpr Duration kLongestWait = 3ms;
constexpr Duration kShunFor = 100ms;

}  // namespace

struct Outlet::Queue {
  struct Waiting {
    Datagrams datagrams;
    Instant since;
  };

  void drain(UdpSocket& socket) {
    std::unique_lock lock(mutex);
    while (!waiting.empty()) {
      Datagrams next = std::move(waiting.front().datagrams);
      waiting.pop_front();
      lock.unlock();
      socket.send(std::exchange(next, {}));
      lock.lock();
    }
    has_thread = false;
  }

  std::mutex mutex;
  std::deque<Waiting> waiting;
  std::atomic<bool> has_thread = false;  ///< From when `drain` is posted until it ends.
};

Outlet::Outlet(LinkCommons& commons, std::shared_ptr<UdpSocket> socket)
    : commons_(commons), socket_(std::move(socket)), usual_rate_(kFastBytesPerSecond, kFastAfterBytes) {}

void Outlet::send(const Datagrams& datagrams) {
  if (commons_.threads.empty()) return socket_->send(datagrams);
  const Instant now = commons_.loop.now();
  if (!usual_rate_.take(now, static_cast<double>(datagrams.bytes.size()))) fast_until_ = now + kFastFor;
  // They stay with the thread until that has caught up, which keeps them in order.
  const bool is_for_thread = now < fast_until_ || (queue_ && queue_->has_thread);
  if (!is_for_thread || now < shuns_thread_until_ || !find_thread()) return socket_->send(datagrams);

  std::unique_lock lock(queue_->mutex);
  queue_->waiting.push_back({datagrams, now});
  if (now - queue_->waiting.front().since > kLongestWait) {
    const std::deque<Queue::Waiting> late = std::exchange(queue_->waiting, {});
    lock.unlock();
    shuns_thread_until_ = now + kShunFor;
    for (const Queue::Waiting& next : late) socket_->send(next.datagrams);
  } else if (!queue_->has_thread.exchange(true)) {
    lock.unlock();
    far_loop_->post([socket = socket_, queue = queue_] { queue->drain(*socket); });
  }
}

bool Outlet::find_thread() {
  if (queue_) return true;
  std::unique_ptr<LoopThread>& thread = commons_.threads[commons_.next_thread++ % commons_.threads.size()];
  if (!thread) thread = LoopThread::try_start();
  if (!thread) return false;
  far_loop_ = &thread->loop();
  queue_ = std::make_shared<Queue>();
  return true;
}

}  // namespace relaymesh::io
