#include "io/threaded_stream.h"

#include <utility>

namespace relaymesh::io {
namespace {

constexpr size_t kChunkBytes = 256 * 1024;
/// Each way, enough that neither loop waits for the other to wake.
constexpr size_t kMostChunks = 8;

}  // namespace

class ThreadedStream::FarEnd final : private StreamListener {
 public:
  std::function<void(Result<Buffer>)> deliver;
  std::function<void(size_t)> report_sent;

  void open(std::unique_ptr<Stream> stream) {
    stream_ = std::move(stream);
    stream_->set_listener(*this);
  }
  void close() { stream_.reset(); }

  void write(const std::vector<Buffer>& pieces) {
    for (const Buffer& piece : pieces) {
      unreported_bytes_ += piece.size();
      stream_->write(piece);
    }
    on_writable();
  }

  void allow_chunk() {
    if (chunks_out_-- == kMostChunks && !ended_) stream_->set_reading(true);
  }

 private:
  void on_readable() override {
    Buffer chunk = Buffer::allocate(kChunkBytes);
    const Result<size_t> bytes = stream_->read_into(chunk.writable());
    if (bytes == size_t{0}) return;
    ended_ = !bytes;
    if (++chunks_out_ == kMostChunks || ended_) stream_->set_reading(false);
    deliver(bytes.map([&](size_t size) { return chunk.slice(0, size); }));
  }

  void on_writable() override {
    if (unreported_bytes_ > 0 && stream_->writable()) report_sent(std::exchange(unreported_bytes_, 0));
  }

  std::unique_ptr<Stream> stream_;
  size_t chunks_out_ = 0;
  size_t unreported_bytes_ = 0;
  bool ended_ = false;
};

ThreadedStream::ThreadedStream(EventLoop& loop, EventLoop& far_loop, Opener open)
    : loop_(loop),
      far_loop_(far_loop),
      far_(std::make_shared<FarEnd>()),
      announce_(loop, [this] { announce_input(); }) {
  const auto on_this_loop = [&](auto callback) {
    return [&loop, guarded = lifetime_.guard(callback)](auto value) {
      loop.post([task = guarded, value]() mutable { task(std::move(value)); });
    };
  };
  far_->deliver = on_this_loop([this](Result<Buffer> chunk) { on_chunk(std::move(chunk)); });
  far_->report_sent = on_this_loop([this](size_t bytes) { on_sent(bytes); });
  far_loop.post([far = far_, &far_loop, open = std::move(open)] { far->open(open(far_loop)); });
}

ThreadedStream::~ThreadedStream() {
  far_loop_.post([far = std::move(far_)] { far->close(); });
}

void ThreadedStream::set_listener(StreamListener& listener) {
  listener_ = &listener;
  set_reading(true);
}

void ThreadedStream::set_reading(bool on) {
  reading_ = on;
  announce_.set_within(0s);
}

void ThreadedStream::on_chunk(Result<Buffer> chunk) {
  if (chunk) {
    chunks_.push_back(std::move(*chunk));
  } else {
    end_ = chunk.error();
  }
  announce_.set_within(0s);
}

void ThreadedStream::announce_input() {
  if (!reading_ || (chunks_.empty() && !end_)) return;
  announce_.set_after(0s);
  listener_->on_readable();
}

Result<size_t> ThreadedStream::read(std::span<const MutableBytes> pieces) {
  if (chunks_.empty() && end_) return tl::unexpected(*end_);
  size_t total = 0;
  for (MutableBytes room : pieces) {
    while (!room.empty() && !chunks_.empty()) {
      Buffer& chunk = chunks_.front();
      const size_t bytes = std::min(room.size(), chunk.size());
      std::copy_n(chunk.data(), bytes, room.data());
      room = room.subspan(bytes);
      total += bytes;
      chunk = chunk.slice(bytes);
      if (!chunk.empty()) continue;
      chunks_.pop_front();
      far_loop_.post([far = far_] { far->allow_chunk(); });
    }
  }
  return total;
}

void ThreadedStream::write(Buffer bytes) {
  if (gathered_.empty()) loop_.at_end_of_turn(lifetime_.guard([this] { hand_over(); }));
  gathered_bytes_ += bytes.size();
  gathered_.push_back(std::move(bytes));
  if (gathered_bytes_ >= kChunkBytes) hand_over();
}

void ThreadedStream::hand_over() {
  if (gathered_.empty()) return;
  far_bytes_ += std::exchange(gathered_bytes_, 0);
  far_loop_.post([far = far_, pieces = std::exchange(gathered_, {})] { far->write(pieces); });
}

bool ThreadedStream::writable() {
  const bool room = far_bytes_ < kMostChunks * kChunkBytes;
  owes_writable_ = owes_writable_ || !room;
  return room;
}

void ThreadedStream::on_sent(size_t bytes) {
  far_bytes_ -= bytes;
  if (std::exchange(owes_writable_, false) && writable()) listener_->on_writable();
}

}  // namespace relaymesh::io
