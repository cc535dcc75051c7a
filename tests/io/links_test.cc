#include <gmock/gmock.h>

#include <list>

#include "io/link_mesh.h"
#include "io/link_preamble.h"
#include "io/raw_client.h"
#include "io/run_until.h"

namespace relaymesh::io {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::LinkLoss;

constexpr NodeId kA{0};
constexpr NodeId kB{1};
constexpr NodeId kC{2};

wire::Frame frame_of(const Buffer& bytes, size_t head_bytes) {
  return {to_bytes(bytes.view().first(head_bytes)), bytes.slice(head_bytes)};
}

class Links : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(all_up()); }

  bool until(const std::function<bool()>& condition) { return run_until(mesh.loop, condition); }
  bool all_up() {
    return until([&] { return a->up[kB] && a->up[kC] && b->up[kA] && b->up[kC] && c->up[kA] && c->up[kB]; });
  }
  bool carries(TestNode& from, NodeId to_id, TestNode& to) {
    const Buffer bytes = noise(3000, ++seed);
    from.links->send(to_id, frame_of(bytes, 40));
    return until([&] { return !to.frames.empty() && std::ranges::equal(to.frames.back().view(), bytes.view()); });
  }

  LinkMesh mesh{3, GetParam()};
  std::unique_ptr<TestNode> a = mesh.start(kA);
  std::unique_ptr<TestNode> b = mesh.start(kB);
  std::unique_ptr<TestNode> c = mesh.start(kC);
  uint64_t seed = 0;
};

INSTANTIATE_TEST_SUITE_P(Threads, Links, testing::Values(0, 2));

TEST(LinksStartingTogether, EachPairSettlesOnOneConnectionAndFallsSilent) {
  LinkMesh mesh(8, 0);
  std::vector<std::unique_ptr<TestNode>> nodes;
  for (uint16_t i = 0; i < 8; ++i) nodes.push_back(mesh.start(NodeId{i}));
  ASSERT_TRUE(run_until(mesh.loop, [&] {
    return std::ranges::all_of(nodes, [](const auto& node) {
      return node->links->statistics().up == 7 && node->underlay.sockets.size() == 7;
    });
  }));
  for (const auto& node : nodes) node->underlay.written_bytes = 0;
  run_for(mesh.loop, 1200ms);
  for (const auto& node : nodes) {
    EXPECT_THAT(node->losses, IsEmpty());
    EXPECT_EQ(node->underlay.written_bytes, 0);
    EXPECT_EQ(node->links->statistics().failed_handshakes, 0);
  }
}

TEST_P(Links, CarryFramesOfEveryShapeInOrder) {
  std::vector<Buffer> sent;
  for (const size_t size : {1UL, 2UL, 127UL, 128UL, 16'383UL, 16'384UL, 65'530UL, 130'000UL, wire::kMaxFrameBytes}) {
    for (const size_t head : {0UL, 1UL, size / 2, size}) {
      ASSERT_TRUE(until([&] { return a->links->writable(kB); }));
      a->links->send(kB, frame_of(sent.emplace_back(noise(size, ++seed)), head));
    }
  }
  ASSERT_TRUE(until([&] { return b->frames.size() == sent.size(); }));
  for (size_t i = 0; i < sent.size(); ++i) EXPECT_TRUE(std::ranges::equal(b->frames[i].view(), sent[i].view())) << i;
}

TEST_P(Links, AddNoMoreToAFrameThanPlansArePricedFor) {
  a->underlay.written_bytes = 0;
  ASSERT_TRUE(carries(*a, kB, *b));
  EXPECT_EQ(a->underlay.written_bytes, 3000 + wire::kLinkOverheadBytes);
}

TEST_P(Links, AStalledNeighbourHoldsBackOnlyItsOwnLink) {
  for (Stream* socket : b->underlay.sockets) socket->set_reading(false);
  const Buffer bytes = noise(50'000, 1);
  size_t sent = 0;
  for (int round = 0; round < 20; ++round) {
    for (; a->links->writable(kB); ++sent) a->links->send(kB, frame_of(bytes, 40));
    run_for(mesh.loop, 2ms);
  }
  EXPECT_LT(sent * bytes.size(), GetParam() == 0 ? 2'000'000 : 8'000'000);
  EXPECT_TRUE(carries(*a, kC, *c));

  for (; a->links->writable(kB); ++sent) a->links->send(kB, frame_of(bytes, 40));
  a->writable_calls = 0;
  for (Stream* socket : b->underlay.sockets) socket->set_reading(true);
  EXPECT_TRUE(until([&] { return a->writable_calls > 0 && b->frames.size() == sent; }));
}

TEST_P(Links, GiveUpANeighbourRatherThanQueueWithoutBound) {
  for (Stream* socket : b->underlay.sockets) socket->set_reading(false);
  const Buffer bytes = noise(1'000'000, 1);
  for (int i = 0; i < 100; ++i) a->links->send(kB, frame_of(bytes, 40));
  EXPECT_TRUE(until([&] { return !a->losses.empty(); }));
  EXPECT_LT(a->underlay.written_bytes, 20'000'000);
}

TEST_P(Links, AWrapperMayUseItsSocketsAfterTheLinksAreGone) {
  std::vector<std::unique_ptr<Stream>> kept;
  a->underlay.keep = [&](std::unique_ptr<Stream> socket) { kept.push_back(std::move(socket)); };
  a->links.reset();
  ASSERT_GE(kept.size(), 2);
  // Enough at once to count as fast.
  const Buffer burst = noise(20'000'000, 1);
  for (const auto& socket : kept) socket->write(burst);
  kept.clear();
  EXPECT_TRUE(until([&] { return !b->up[kA] && !c->up[kA]; }));
}

TEST_P(Links, CloseEndsOneLinkLaterAndItComesBack) {
  b->links->send(kA, frame_of(noise(10, 1), 10));
  a->links->close(kB, "malformed");
  EXPECT_TRUE(a->up[kB]);
  ASSERT_TRUE(until([&] { return !a->losses.empty() && !b->losses.empty(); }));
  ASSERT_TRUE(all_up());
  EXPECT_THAT(a->frames, IsEmpty());
  EXPECT_THAT(c->losses, IsEmpty());
  EXPECT_TRUE(carries(*b, kA, *a));
}

TEST_P(Links, ARewrittenHeadIsNeverDelivered) {
  a->underlay.rewrite = [](MutableBytes bytes) { bytes[bytes.size() / 2] ^= 1; };
  a->links->send(kB, frame_of(noise(100, 1), 100));
  a->underlay.rewrite = nullptr;
  ASSERT_TRUE(until([&] { return !b->losses.empty(); }));
  EXPECT_THAT(b->frames, IsEmpty());
  EXPECT_THAT(c->losses, IsEmpty());
}

TEST_P(Links, HideTheHeadAndLeaveTheBodyToItsOwnSealAndTags) {
  const Buffer bytes = noise(300, 1);
  std::string seen;
  a->underlay.rewrite = [&](MutableBytes written) { seen += as_text(written); };
  a->links->send(kB, frame_of(bytes, 100));
  a->underlay.rewrite = nullptr;
  EXPECT_EQ(seen.find(as_text(bytes.view().first(8))), std::string::npos);
  EXPECT_TRUE(seen.ends_with(as_text(bytes.view().subspan(100))));
}

TEST_P(Links, AReplayedFrameIsNeverDelivered) {
  Bytes first;
  a->underlay.rewrite = [&](MutableBytes bytes) {
    if (first.empty()) first = to_bytes(bytes);
    std::ranges::copy(first, bytes.begin());
  };
  for (int i = 0; i < 2; ++i) a->links->send(kB, frame_of(noise(100, 1), 100));
  a->underlay.rewrite = nullptr;
  ASSERT_TRUE(until([&] { return !b->losses.empty(); }));
  EXPECT_EQ(b->frames.size(), 1);
}

TEST_P(Links, ComeBackAfterARestartAndAfterADarkPath) {
  b.reset();
  ASSERT_TRUE(until([&] { return !a->up[kB] && !c->up[kB]; }));
  b = mesh.start(kB);
  b->underlay.dark = true;
  run_for(mesh.loop, 100ms);
  EXPECT_FALSE(a->up[kB]);
  b->underlay.dark = false;
  ASSERT_TRUE(all_up());
  EXPECT_TRUE(carries(*a, kB, *b));
}

TEST_P(Links, ACloneSupersedesTheOldProcess) {
  const auto clone = mesh.start(kB, {}, "127.0.0.1:0");
  ASSERT_TRUE(until([&] { return clone->up[kA] && clone->up[kC] && b->losses.size() == 2; }));
  run_for(mesh.loop, 200ms);
  EXPECT_THAT(b->losses, ElementsAre(LinkLoss::kSuperseded, LinkLoss::kSuperseded));
  EXPECT_THAT(clone->losses, IsEmpty());
  EXPECT_TRUE(carries(*a, kB, *clone));
}

TEST_P(Links, AnOldProcessThatMissedItsNoticeIsToldWhenItDials) {
  const auto clone = mesh.start(kB, {}, "127.0.0.1:0");
  for (Stream* socket : b->underlay.sockets) socket->set_reading(false);
  ASSERT_TRUE(until([&] { return clone->up[kA] && clone->up[kC]; }));
  for (const NodeId id : {kA, kC}) b->links->close(id, "test");
  ASSERT_TRUE(until([&] { return std::ranges::count(b->losses, LinkLoss::kSuperseded) == 2; }));
  EXPECT_THAT(clone->losses, IsEmpty());
}

TEST_P(Links, AnotherKeyCannotPassForANeighbour) {
  const auto impostor = mesh.start(kB, mesh.keys[index(kC)], "127.0.0.1:0");
  ASSERT_TRUE(until([&] { return a->links->statistics().failed_handshakes > 0; }));
  EXPECT_FALSE(impostor->up[kA]);
  EXPECT_THAT(a->losses, IsEmpty());
  EXPECT_TRUE(carries(*a, kB, *b));
}

TEST_P(Links, CallersThatSayNothingOrNonsenseAreBoundedAndDisturbNoLink) {
  const std::string claim(as_text(LinkPreamble{kB, kA}.encode()));
  std::string other_version = claim;
  other_version[4] = 2;
  std::list<RawClient> callers;
  for (const std::string& text : {std::string("GET / HTTP/1.1\r\n"), other_version, claim + std::string(99, 'x'),
                                  std::string(as_text(LinkPreamble{NodeId{999}, kA}.encode()))}) {
    callers.emplace_back(mesh.loop, mesh.map.enrolment(kA).address).send(text);
    EXPECT_TRUE(until([&] { return callers.back().closed; }));
  }
  EXPECT_EQ(a->links->statistics().failed_handshakes, 4);
  for (int i = 0; i < 50; ++i) callers.emplace_back(mesh.loop, mesh.map.enrolment(kA).address).send(claim);
  EXPECT_TRUE(until([&] { return std::ranges::count(callers, false, &RawClient::closed) <= 4; }));
  EXPECT_THAT(a->losses, IsEmpty());
  EXPECT_TRUE(carries(*a, kB, *b));
}

TEST_P(Links, ANewMapRevokesAndRestoresOneNodeAndTouchesNoOtherLink) {
  mesh.map.enrolments[index(kB)].keys.clear();
  mesh.publish(*a, kA);
  ASSERT_TRUE(until([&] { return !b->up[kA] && a->links->statistics().failed_handshakes > 0; }));
  EXPECT_FALSE(a->up[kB]);

  Random random = Random::from_seed(9);
  mesh.keys[index(kB)] = crypto::Identity::generate(random);
  mesh.map.enrolments[index(kB)].keys = {mesh.keys[index(kB)].public_key()};
  mesh.publish(*a, kA);
  mesh.publish(*b, kB);
  mesh.publish(*c, kC);
  ASSERT_TRUE(until([&] { return !c->losses.empty(); }));
  ASSERT_TRUE(all_up());
  EXPECT_EQ(a->losses.size(), 1);
  EXPECT_EQ(c->losses.size(), 1);
}

}  // namespace
}  // namespace relaymesh::io
