// The switch on real links, with its workers on threads.

#include "protocol/switch.h"

#include <gmock/gmock.h>

#include <future>

#include "links/link_mesh.h"

namespace relaymesh::io {
namespace {

/// Sends back each frame that it gets.
struct EchoingWorker final : wire::LinkListener {
  void on_link_up(NodeId /*neighbour*/) override { ++ups; }
  void on_link_down(NodeId /*neighbour*/, wire::LinkLoss /*loss*/) override {}
  void on_writable(NodeId /*neighbour*/) override {}
  void on_frame(NodeId neighbour, Buffer frame) override {
    ++frames;
    if (echoes) port->send(neighbour, {to_bytes(frame.view())});
  }

  protocol::Port* port = nullptr;
  bool echoes = true;
  std::atomic<size_t> ups = 0;
  std::atomic<size_t> frames = 0;
  LoopThread thread;
};

class SwitchOnThreads : public testing::TestWithParam<size_t> {
 protected:
  SwitchOnThreads() {
    for (size_t number = 0; number < workers.size(); ++number) {
      EchoingWorker& worker = workers[number];
      worker.port = &board.port(number);
      worker.thread.call([&] { worker.port->attach(&worker); });
    }
    links->start(board);
  }
  ~SwitchOnThreads() override {
    for (EchoingWorker& worker : workers) worker.thread.call([&] { worker.port->attach(nullptr); });
  }
  void SetUp() override {
    ASSERT_TRUE(mesh.until([&] { return relay->up[kB] && workers[0].ups > 0 && workers[1].ups > 0; }));
  }

  static protocol::Post post_to(EventLoop& loop) { return std::bind_front(&EventLoop::post, &loop); }
  /// It goes to the worker of that number.
  void send_reply(uint32_t worker, uint64_t count) {
    relay->links->send(kB, wire::encode(wire::TraceReply{kB, {{worker, 0}, count}}));
  }

  LinkMesh mesh{2};
  std::unique_ptr<TestNode> relay = mesh.start(kA);
  std::unique_ptr<UdpLinks> links = UdpLinks::listen(mesh.loop, {.threads = GetParam(), .lends_idle_links = true},
                                                     mesh.snapshot(), mesh.credentials(kB))
                                        .value();
  std::array<EchoingWorker, 2> workers;
  protocol::Switch board{mesh.loop,
                         post_to(mesh.loop),
                         *links,
                         {{&workers[0].thread.loop(), post_to(workers[0].thread.loop())},
                          {&workers[1].thread.loop(), post_to(workers[1].thread.loop())}},
                         mesh.snapshot(),
                         kB,
                         [](const network::Network&, NodeId) { return 0; }};
};

TEST_P(SwitchOnThreads, KeepsEachWorkersFramesInOrderBothWays) {
  constexpr size_t kFrames = 4000;
  for (uint64_t count = 0; count < kFrames; ++count) send_reply(count % 2, count);
  ASSERT_TRUE(mesh.until([&] { return relay->frames.size() == kFrames; }));
  std::array<uint64_t, 2> next{0, 1};
  for (const Buffer& frame : relay->frames) {
    const wire::Stamp stamp = std::get<wire::TraceReply>(wire::parse_frame(frame).value()).stamp;
    ASSERT_EQ(stamp.count, std::exchange(next.at(stamp.sent.boot), stamp.count + 2));
  }
  EXPECT_EQ(workers[0].frames, kFrames / 2);
}

TEST_P(SwitchOnThreads, LeavesFramesInTheLinkWhileAWorkerIsStuckAndSaysThatItHasStalled) {
  constexpr size_t kFrames = 6000;
  std::promise<void> freed;
  for (EchoingWorker& worker : workers) worker.thread.call([&] { worker.echoes = false; });
  workers[1].thread.loop().post([waits = freed.get_future().share()] { waits.wait(); });
  for (uint64_t count = 0; count < kFrames; ++count) send_reply(1, count);
  send_reply(0, kFrames);
  const Instant began = mesh.loop.now();
  EXPECT_TRUE(mesh.until([&] {
    bool has_stalled = false;
    workers[0].thread.call([&] { has_stalled = workers[0].port->stalled_at() > began; });
    return has_stalled;
  }));
  EXPECT_EQ(workers[0].frames, 0U);
  freed.set_value();
  EXPECT_TRUE(mesh.until([&] { return workers[0].frames == 1 && workers[1].frames == kFrames; }));
  EXPECT_EQ(workers[0].ups, 1U);
}

INSTANTIATE_TEST_SUITE_P(LinkThreads, SwitchOnThreads, testing::Values(0, 1));

}  // namespace
}  // namespace relaymesh::io
