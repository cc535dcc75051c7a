#include "io/threaded_stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "io/run_until.h"

namespace relaymesh::io {
namespace {

/// Any write is over it.
constexpr double kAlwaysFast = 1;
/// A burst of a megabyte is over it, and a few bytes are not.
constexpr double kFastInBursts = 1e6;

class Threaded : public ::testing::Test, private StreamListener {
 protected:
  void connect(double fast_bytes_per_second) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    peer = Descriptor(ends[1]);
    const auto far_loop = [this]() -> EventLoop& { return thread.emplace().loop(); };
    stream.emplace(loop, std::make_unique<SocketStream>(loop, Descriptor(ends[0])), far_loop, fast_bytes_per_second);
    stream->set_listener(*this);
  }

  /// Writes whenever the stream says that it has room, as a link does.
  void send(const Buffer& bytes) {
    sent.insert(sent.end(), bytes.view().begin(), bytes.view().end());
    unwritten = bytes;
    on_writable();
  }

  /// Returns false at the end of the stream.
  bool receive() {
    std::array<uint8_t, 65536> piece{};
    for (;;) {
      const ssize_t bytes = ::read(peer.get(), piece.data(), piece.size());
      if (bytes <= 0) return bytes < 0;
      received.insert(received.end(), piece.begin(), piece.begin() + bytes);
    }
  }
  bool all_arrives() {
    return run_until(loop, [&] { return receive() && received.size() == sent.size(); }) && received == sent;
  }

  EventLoop loop;
  std::optional<LoopThread> thread;
  std::optional<ThreadedStream> stream;
  Descriptor peer;
  Buffer unwritten;
  Bytes sent;
  Bytes received;
  bool ended = false;

 private:
  void on_readable() override {
    std::array<uint8_t, 16> piece{};
    ended = !stream->read_into(piece);
    stream->set_reading(!ended);
  }
  void on_writable() override {
    while (!unwritten.empty() && stream->writable()) {
      const size_t bytes = std::min<size_t>(unwritten.size(), 70'001);
      stream->write(unwritten.slice(0, bytes));
      unwritten = unwritten.slice(bytes);
    }
  }
};

TEST_F(Threaded, ASlowLinkStartsNoThread) {
  connect(ThreadedStream::kFastBytesPerSecond);
  send(noise(3'000'000, 1));
  EXPECT_TRUE(all_arrives());
  EXPECT_FALSE(thread);
}

TEST_F(Threaded, BytesKeepTheirOrderAsTheSendingMovesAwayAndBack) {
  connect(kFastInBursts);
  for (uint64_t round = 0; round < 3; ++round) {
    send(noise(9'000'000, round));
    // Long enough to stop counting as fast, with bytes still waiting on the other loop.
    ASSERT_TRUE(run_until(loop, [&] { return receive() && thread && received.size() + 7'000'000 > sent.size(); }));
    run_for(loop, 300ms);
    ASSERT_TRUE(all_arrives());
    run_for(loop, 300ms);
    send(noise(100, round));
    ASSERT_TRUE(all_arrives());
  }
}

TEST_F(Threaded, APeerThatDoesNotReadHoldsTheWriterBack) {
  connect(kAlwaysFast);
  send(noise(20'000'000, 1));
  run_for(loop, 50ms);
  EXPECT_TRUE(thread);
  EXPECT_GT(unwritten.size(), 14'000'000);
  EXPECT_TRUE(all_arrives());
}

TEST_F(Threaded, EitherEndHearsTheOtherClose) {
  connect(kAlwaysFast);
  send(noise(20'000'000, 1));
  run_for(loop, 10ms);
  peer = Descriptor();
  EXPECT_TRUE(run_until(loop, [&] { return ended; }));

  stream.reset();
  connect(kAlwaysFast);
  send(noise(20'000'000, 1));
  run_for(loop, 10ms);
  stream.reset();
  EXPECT_TRUE(run_until(loop, [&] { return !receive(); }));
}

}  // namespace
}  // namespace relaymesh::io
