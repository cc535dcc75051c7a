#pragma once

#include <vector>

#include "io/socket_stream.h"
#include "protocol/hop/token_bucket.h"

namespace relaymesh::io {

/// A socket whose sending moves to another loop for as long as it is fast. Sending costs several times what
/// reading does, and reading elsewhere would only trade the kernel's copy for one of our own.
class ThreadedStream final : public Stream, private StreamListener {
 public:
  /// Gives the other loop, which lasts as long as this function does, and is stopped before `loop` is destroyed.
  using FarLoop = std::function<EventLoop&()>;

  /// Below this rate the wake-ups cost more than they save, and the bytes that wait on the other loop, outside
  /// the core's fair queues, would take long to leave.
  static constexpr double kFastBytesPerSecond = 125e6;

  ThreadedStream(EventLoop& loop, std::unique_ptr<SocketStream> socket, FarLoop far_loop,
                 double fast_bytes_per_second = kFastBytesPerSecond);
  ~ThreadedStream() override;

  void set_listener(StreamListener& listener) override;
  void set_reading(bool on) override { socket_->set_reading(on); }
  Result<size_t> read(std::span<const MutableBytes> pieces) override { return socket_->read(pieces); }
  void write(Buffer bytes) override;
  bool writable() override;

 private:
  class FarEnd;

  void on_readable() override { listener_->on_readable(); }
  void on_writable() override { listener_->on_writable(); }
  /// The side changes only when all that was written is with the kernel, which keeps the bytes in order.
  void choose_side();
  bool open_far_end();
  void hand_over();
  [[nodiscard]] bool is_fast() const { return loop_.now() < fast_until_; }

  EventLoop& loop_;
  std::unique_ptr<SocketStream> socket_;
  FarLoop far_loop_;
  StreamListener* listener_ = nullptr;
  protocol::TokenBucket usual_rate_;
  Instant fast_until_;

  std::shared_ptr<FarEnd> far_;  ///< Made when it is first needed.
  bool sends_far_ = false;
  std::vector<Buffer> gathered_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::io
