#include "io/threaded_stream.h"

#include <atomic>
#include <deque>
#include <utility>

namespace relaymesh::io {
namespace {

/// Enough that neither loop waits for the other to wake.
constexpr size_t kMostFarBytes = 4 * 1024 * 1024;
/// A burst that would take this long at the fast rate does not count as fast.
constexpr Duration kLongestBurst = 100ms;
constexpr Duration kStaysFast = 200ms;

}  // namespace

/// Writes through a second descriptor of the socket. Errors reach the owner when it reads.
class ThreadedStream::FarEnd final : private StreamListener {
 public:
  FarEnd(EventLoop& loop, Task on_room) : loop(loop), on_room_(std::move(on_room)) {}

  EventLoop& loop;
  /// Written by the owner, and not yet with the kernel.
  std::atomic<size_t> unsent_bytes = 0;
  /// The owner wants `on_room` once `unsent_bytes` is below this.
  std::atomic<size_t> wanted_below_bytes = 0;

  // These run on `loop`.
  void open(Descriptor socket) {
    socket_.emplace(loop, std::move(socket)).set_listener(*this);
    socket_->set_reading(false);
  }
  void close() {
    socket_.reset();
    lifetime_.renew();
  }
  void write(std::vector<Buffer> pieces) {
    std::ranges::move(pieces, std::back_inserter(waiting_));
    on_writable();
  }

 private:
  void on_readable() override {}

  void on_writable() override {
    if (!socket_) return;
    for (; !waiting_.empty() && socket_->writable(); waiting_.pop_front()) {
      given_bytes_ += waiting_.front().size();
      socket_->write(std::move(waiting_.front()));
    }
    // After the socket's own flush.
    loop.at_end_of_turn(lifetime_.guard([this] { report(); }));
  }

  void report() {
    if (!socket_) return;
    // If the kernel is full, this asks for `on_writable`. Otherwise the flush has left nothing.
    socket_->writable();
    unsent_bytes -= std::exchange(given_bytes_, socket_->unsent_bytes()) - socket_->unsent_bytes();
    if (unsent_bytes < wanted_below_bytes && wanted_below_bytes.exchange(0) > 0) on_room_();
  }

  Task on_room_;
  std::optional<SocketStream> socket_;
  std::deque<Buffer> waiting_;
  size_t given_bytes_ = 0;
  Lifetime lifetime_;
};

ThreadedStream::ThreadedStream(EventLoop& loop, std::unique_ptr<SocketStream> socket, FarLoop far_loop,
                               double fast_bytes_per_second)
    : loop_(loop),
      socket_(std::move(socket)),
      far_loop_(std::move(far_loop)),
      usual_rate_(fast_bytes_per_second, fast_bytes_per_second * to_seconds(kLongestBurst)) {}

ThreadedStream::~ThreadedStream() {
  if (!far_) return;
  EventLoop& far_loop = far_->loop;
  far_loop.post([far = std::move(far_)] { far->close(); });
}

void ThreadedStream::set_listener(StreamListener& listener) {
  listener_ = &listener;
  socket_->set_listener(*this);
}

void ThreadedStream::write(Buffer bytes) {
  const Instant now = loop_.now();
  if (!usual_rate_.take(now, bytes.size())) fast_until_ = now + kStaysFast;
  choose_side();
  if (!sends_far_) return socket_->write(std::move(bytes));
  if (gathered_.empty()) loop_.at_end_of_turn(lifetime_.guard([this] { hand_over(); }));
  far_->unsent_bytes += bytes.size();
  gathered_.push_back(std::move(bytes));
}

void ThreadedStream::choose_side() {
  if (sends_far_ == is_fast()) return;
  sends_far_ = sends_far_ ? far_->unsent_bytes > 0 : socket_->unsent_bytes() == 0 && (far_ || open_far_end());
}

bool ThreadedStream::open_far_end() {
  const auto socket = std::make_shared<Descriptor>(socket_->duplicate());
  if (!socket->valid()) return false;
  far_ = std::make_shared<FarEnd>(
      far_loop_(), [&loop = loop_, notify = lifetime_.guard([this] { on_writable(); })] { loop.post(notify); });
  far_->loop.post([far = far_, socket] { far->open(std::move(*socket)); });
  return true;
}

void ThreadedStream::hand_over() {
  far_->loop.post([far = far_, pieces = std::exchange(gathered_, {})]() mutable { far->write(std::move(pieces)); });
}

bool ThreadedStream::writable() {
  choose_side();
  if (!sends_far_) return socket_->writable();
  // A link that has slowed drains, and so comes back.
  const size_t limit = is_fast() ? kMostFarBytes : 1;
  if (far_->unsent_bytes < limit) return true;
  far_->wanted_below_bytes = (limit + 1) / 2;
  // The other loop may have sent it all, and gone to sleep, before it could see that.
  return far_->unsent_bytes < limit;
}

}  // namespace relaymesh::io
