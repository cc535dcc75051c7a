// Three ways to wait for a socket, each in a chain of processes that pass bare bytes on.
//
//   bench_waits epoll|asio|uring HOPS FRAME_BYTES FRAMES_PER_SECOND

#include <fmt/core.h>
#include <liburing.h>
#include <sys/epoll.h>

#include <boost/asio.hpp>
#include <list>
#include <thread>

#include "child.h"

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using relaymesh::bench::Child;

std::array<char, 256 * 1024> buffer;

void pass_with_epoll(int in, int out) {
  const int set = epoll_create1(0);
  epoll_event event{.events = EPOLLIN};
  epoll_ctl(set, EPOLL_CTL_ADD, in, &event);
  const timespec timeout{.tv_sec = 1};
  while (true) {
    if (epoll_pwait2(set, &event, 1, &timeout, nullptr) < 1) continue;
    const ssize_t bytes = recv(in, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (bytes <= 0 || send(out, buffer.data(), bytes, 0) != bytes) return;
  }
}

void pass_with_asio(int in, int out) {
  asio::io_context context(BOOST_ASIO_CONCURRENCY_HINT_1);
  tcp::socket from(context, tcp::v4(), in);
  tcp::socket to(context, tcp::v4(), out);
  asio::steady_timer timer(context, std::chrono::hours(1));
  timer.async_wait([](auto) {});
  std::function<void()> read = [&] {
    from.async_read_some(asio::buffer(buffer), [&](auto error, size_t bytes) {
      if (!error) asio::async_write(to, asio::buffer(buffer, bytes), [&](auto, size_t) { read(); });
    });
  };
  read();
  context.run();
}

/// Its best case: one system call sends, waits and receives.
void pass_with_uring(int in, int out) {
  io_uring ring{};
  RM_CHECK(io_uring_queue_init(8, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
  __kernel_timespec timeout{.tv_sec = 1};
  for (int bytes = 0; true;) {
    if (bytes > 0) {
      io_uring_sqe* sending = io_uring_get_sqe(&ring);
      io_uring_prep_send(sending, out, buffer.data(), bytes, MSG_WAITALL);
      sending->flags |= IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS;
    }
    io_uring_sqe* receiving = io_uring_get_sqe(&ring);
    io_uring_prep_recv(receiving, in, buffer.data(), buffer.size(), 0);
    receiving->ioprio |= IORING_RECVSEND_POLL_FIRST;
    io_uring_cqe* done = nullptr;
    while (done == nullptr) io_uring_submit_and_wait_timeout(&ring, &done, 1, &timeout, nullptr);
    bytes = done->res;
    io_uring_cqe_seen(&ring, done);
    if (bytes <= 0) return;
  }
}

}  // namespace

int main(int argc, char** argv) {
  RM_CHECK(argc == 5);
  const std::string way = argv[1];
  const size_t hops = std::stoul(argv[2]);
  const size_t frame_bytes = std::stoul(argv[3]);
  const size_t rate = std::stoul(argv[4]);

  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  std::vector<std::pair<int, int>> pipes;
  for (size_t i = 0; i <= hops; ++i) {
    tcp::socket dialled(context);
    dialled.connect(acceptor.local_endpoint());
    dialled.set_option(tcp::no_delay(true));
    pipes.emplace_back(dialled.release(), acceptor.accept().release());
  }
  const auto pass = way == "epoll" ? pass_with_epoll : way == "asio" ? pass_with_asio : pass_with_uring;
  std::list<Child> children;
  for (size_t i = 0; i < hops; ++i) children.emplace_back([&] { pass(pipes[i].second, pipes[i + 1].first); });

  const size_t frames = 2 * rate;
  std::thread sink([&] {
    std::vector<char> unread(buffer.size());
    for (size_t left = frames * frame_bytes; left > 0;)
      left -= recv(pipes[hops].second, unread.data(), unread.size(), 0);
  });
  const auto start = std::chrono::steady_clock::now();
  for (size_t i = 0; i < frames; ++i) {
    std::this_thread::sleep_until(start + i * std::chrono::nanoseconds(1'000'000'000 / rate));
    send(pipes[0].first, buffer.data(), frame_bytes, 0);
  }
  sink.join();
  double cpu = 0;
  for (const Child& child : children) cpu += child.cpu_seconds();
  fmt::print("{} {} hops, {} B: {:.1f} us a frame\n", way, hops, frame_bytes, cpu / hops / frames * 1e6);
}
