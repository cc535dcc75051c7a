#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "io/event_loop.h"
#include "io/stream.h"

namespace relaymesh::io {

/// A stream whose system calls are made on another loop. That costs a copy of what is read and more wake-ups,
/// so it pays only when the owner's loop is short of time.
class ThreadedStream final : public Stream {
 public:
  using Opener = std::function<std::unique_ptr<Stream>(EventLoop&)>;

  /// `open` runs on `far_loop`, which outlives this and is stopped before `loop` is destroyed.
  ThreadedStream(EventLoop& loop, EventLoop& far_loop, Opener open);
  ~ThreadedStream() override;

  void set_listener(StreamListener& listener) override;
  void set_reading(bool on) override;
  Result<size_t> read(std::span<const MutableBytes> pieces) override;
  void write(Buffer bytes) override;
  bool writable() override;

 private:
  class FarEnd;

  void hand_over();
  void on_chunk(Result<Buffer> chunk);
  void on_sent(size_t bytes);
  void announce_input();

  EventLoop& loop_;
  EventLoop& far_loop_;
  std::shared_ptr<FarEnd> far_;  ///< Touched, and destroyed, only on its own loop.
  StreamListener* listener_ = nullptr;
  bool reading_ = false;
  std::deque<Buffer> chunks_;
  std::optional<Error> end_;
  std::vector<Buffer> gathered_;
  size_t gathered_bytes_ = 0;
  size_t far_bytes_ = 0;
  bool owes_writable_ = false;
  Timer announce_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::io
