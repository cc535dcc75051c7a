// Links on threads of their own, and as they pass between those and the loop.

#include <gmock/gmock.h>

#include <future>

#include "links/link_mesh.h"

namespace relaymesh::io {
namespace {

using testing::IsEmpty;

class LossyUnderlay final : public DatagramShaper {
 public:
  void send(NodeId /*neighbour*/, const Datagrams& datagrams, const Deliver& deliver) override {
    if (++sends_ % 97 != 0) deliver(datagrams);
  }

 private:
  int sends_ = 0;
};

class Loans : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  }

  std::unique_ptr<TestNode> start(NodeId id, EventLoop& loop) {
    auto node = std::make_unique<TestNode>(loop, mesh.snapshot(), mesh.credentials(id),
                                           LinkOptions{.threads = 1, .lends_idle_links = true});
    node->underlay.interface_mtu = 1500;
    node->underlay.make_for_thread = [this, id](Runtime& thread) {
      if (id == kA) thread_of_a = &dynamic_cast<EventLoop&>(thread);
      return std::make_unique<LossyUnderlay>();
    };
    return node;
  }
  void send_next(size_t bytes) { a->links->send(kB, frame_of(sent.emplace_back(noise(bytes, sent.size())), 1)); }
  bool lend() {
    return mesh.until([&] {
      if (a->links->writable(kB)) send_next(100);
      return a->report(kB).is_on_thread && b->report(kA).is_on_thread;
    });
  }
  void expect_all_to_arrive() {
    ASSERT_TRUE(mesh.until([&] { return b->frames.size() >= sent.size(); }));
    ASSERT_EQ(b->frames.size(), sent.size());
    for (size_t i = 0; i < sent.size(); ++i) ASSERT_TRUE(std::ranges::equal(b->frames[i].view(), sent[i].view())) << i;
    EXPECT_THAT(a->losses, IsEmpty());
  }

  LinkMesh mesh{2};
  EventLoop* thread_of_a = nullptr;
  std::unique_ptr<TestNode> a = start(kA, mesh.loop);
  std::unique_ptr<TestNode> b = start(kB, mesh.loop);
  std::vector<Buffer> sent;
};

TEST_F(Loans, LoseAndReorderNoFrameHoweverOftenTheyEnd) {
  for (int round = 0; round < 12; ++round) {
    ASSERT_TRUE(lend());
    for (int i = 0; i < 60 && a->links->writable(kB); ++i) send_next(1 + mesh.loop.random().below(60'000));
    run_for(mesh.loop, round * 200us);
    // A new map is one of the things for which a loop takes its links back.
    round % 2 == 0 ? mesh.publish(*a, kA) : mesh.publish(*b, kB);
    send_next(100);
  }
  expect_all_to_arrive();
}

TEST_F(Loans, TellTheCoreWhenThereIsRoomAgain) {
  for (int round = 0; round < 5; ++round) {
    ASSERT_TRUE(lend());
    while (a->links->writable(kB)) send_next(200'000);
    a->writable_calls = 0;
    ASSERT_TRUE(mesh.until([&] { return a->writable_calls > 0; }));
  }
  expect_all_to_arrive();
}

TEST_F(Loans, KeepNoFrameWaitingForAThreadThatHasNoProcessor) {
  ASSERT_TRUE(lend());
  std::promise<void> resume;
  thread_of_a->post([resumed = resume.get_future().share()] { resumed.wait(); });
  for (int i = 0; i < 20; ++i) send_next(50'000);
  expect_all_to_arrive();
  EXPECT_TRUE(mesh.carries(*b, kA, *a));
  resume.set_value();
}

TEST_F(Loans, EndWithTheLinkWhenTheNeighbourStops) {
  ASSERT_TRUE(lend());
  b.reset();
  ASSERT_TRUE(mesh.until([&] { return !a->up[kB]; }));
  b = start(kB, mesh.loop);
  ASSERT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  EXPECT_TRUE(mesh.carries(*a, kB, *b));
}

TEST_F(Loans, DoNotAnswerForACoreThatHasStopped) {
  b.reset();
  ASSERT_TRUE(mesh.until([&] { return !a->up[kB]; }));
  LoopThread other;
  std::promise<void> resume;
  other.call([&] {
    b = start(kB, other.loop());
    b->work = [&, resumed = resume.get_future().share()](NodeId) {
      if (b->report(kA).is_on_thread) resumed.wait();
    };
  });
  EXPECT_TRUE(mesh.until([&] {
    if (a->links->writable(kB)) send_next(100);
    return a->silent[kB];
  }));
  resume.set_value();
  EXPECT_TRUE(mesh.until([&] {
    size_t arrived = 0;
    other.call([&] { arrived = b->frames.size(); });
    return arrived == sent.size();
  }));
  other.call([&] { b.reset(); });
}

}  // namespace
}  // namespace relaymesh::io
