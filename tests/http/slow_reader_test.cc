#include <gmock/gmock.h>
#include <sys/socket.h>

#include "base/descriptor.h"
#include "http/http_server.h"
#include "io/address.h"
#include "io/run_until.h"

namespace relaymesh::io {
namespace {

constexpr Duration kPatience = 1s;
constexpr size_t kBodyBytes = 16 * 1024 * 1024;

/// The server and the reader share one loop, so whatever holds up the reader holds up the server's timers too.
class SlowReader : public ::testing::Test {
 protected:
  void SetUp() override {
    const auto answer = [](HttpExchangePtr exchange) { exchange->respond({.body = noise(kBodyBytes, 1)}); };
    server_ = HttpServer::listen(loop_, {.listen = "127.0.0.1:0", .patience = kPatience}, answer).value();
    const int small = 4096;
    ASSERT_EQ(::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &small, sizeof small), 0);
    const SocketAddress address = resolve(server_->address(), Lookup::kNumericOnly).value().front();
    ASSERT_EQ(::connect(socket_.get(), address.get(), address.size), 0);
    ASSERT_TRUE(write_all(socket_, as_bytes("GET / HTTP/1.1\r\nConnection: close\r\n\r\n")));
  }

  /// Takes what has come, which is a few kB, after each turn of this length.
  void read_every(Duration interval, size_t turns) {
    std::array<char, 64 * 1024> block;
    Timer timer(loop_, [&] {
      const ssize_t got = ::recv(socket_.get(), block.data(), block.size(), MSG_DONTWAIT);
      bytes_ += std::max<ssize_t>(got, 0);
      if (got == 0 || (got < 0 && errno != EAGAIN) || --turns == 0) return loop_.stop();
      timer.set_after(interval);
    });
    timer.set_after(interval);
    loop_.run();
  }

  EventLoop loop_;
  std::unique_ptr<HttpServer> server_;
  Descriptor socket_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  size_t bytes_ = 0;
};

TEST_F(SlowReader, GetsTheWholeAnswerThoughTheSocketIsSeldomWritable) {
  read_every(kPatience / 50, 100);
  read_every(0s, SIZE_MAX);
  EXPECT_GT(bytes_, kBodyBytes);
}

TEST_F(SlowReader, IsCutOffOnceItStops) {
  read_every(kPatience / 50, 10);
  read_every(3 * kPatience, 1);
  read_every(0s, SIZE_MAX);
  EXPECT_LT(bytes_, kBodyBytes);
}

}  // namespace
}  // namespace relaymesh::io
