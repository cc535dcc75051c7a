#include "link/dialler.h"

#include <gtest/gtest.h>

#include "links/link_mesh.h"

namespace relaymesh::io {
namespace {

/// A session must accept batches within 2 s of a repair, and a bank may be the only end that can dial.
TEST(Dialler, TriesWithinASecondHoweverLongTheOutage) {
  for (uint32_t failures = 0; failures < 200'000; ++failures) ASSERT_LT(dial_backoff(failures), 1s) << failures;
}

/// Lets the link come up, and then ends it and node B.
bool link_and_part(LinkMesh& mesh, TestNode& a, std::unique_ptr<TestNode> b) {
  if (!mesh.until([&] { return a.up[kB] && b->up[kA]; })) return false;
  b.reset();
  a.links->close(kB, "for the test");
  return mesh.until([&] { return !a.up[kB]; });
}

/// Where the next attempts on B's port come from. It answers none.
std::vector<SocketAddress> next_callers(LinkMesh& mesh, size_t count) {
  const auto wall = UdpSocket::listen(address_of(mesh.map.enrolment(kB).address), false).value();
  std::vector<SocketAddress> callers;
  EXPECT_TRUE(mesh.until([&] {
    wall->read([&] { return mesh.loop.now(); },
               [&](const Arrival&, const Flow& flow) {
                 if (std::ranges::count(callers, flow.peer) == 0) callers.push_back(flow.peer);
               });
    return callers.size() >= count;
  }));
  return callers;
}

TEST(Dialler, LeavesFromTheAddressThatANewMapGivesThoughAnotherWasLastAnswered) {
  LinkMesh mesh(2);
  auto b = mesh.start(kB);
  // It cannot bind this one, so the kernel chooses. Only its own map has it.
  mesh.map.enrolments[index(kA)].address = "192.0.2.1:7400";
  const auto a = mesh.start(kA, {}, "0.0.0.0:0");
  ASSERT_TRUE(link_and_part(mesh, *a, std::move(b)));
  mesh.map.enrolments[index(kA)].address = "127.0.0.2:7400";
  mesh.publish(*a, kA);
  EXPECT_TRUE(next_callers(mesh, 1).at(0).same_host(address_of("127.0.0.2:0")));
}

TEST(Dialler, LeavesFromTheAddressThatWasLastAnsweredIfTheMapMovesNeitherEnd) {
  LinkMesh mesh(2);
  auto b = mesh.start(kB);
  const auto a = mesh.start(kA, {}, "127.0.0.2:0");
  // Only the first attempt is lost, so the second is answered, from the kernel's source.
  std::optional<uint64_t> first_nonce;
  a->underlay.intercept = [&](NodeId, const Datagrams& sent, const DatagramShaper::Deliver& deliver) {
    const std::optional<Handshake> said = Handshake::decode(sent.bytes.view());
    if (said && !first_nonce) first_nonce = said->nonce;
    if (!said || said->nonce != first_nonce) deliver(sent);
  };
  const bool has_parted = link_and_part(mesh, *a, std::move(b));
  a->underlay.intercept = nullptr;
  ASSERT_TRUE(has_parted);
  mesh.publish(*a, kA);
  EXPECT_TRUE(next_callers(mesh, 1).at(0).same_host(address_of("127.0.0.1:0")));
}

TEST(Dialler, TriesTheOtherSourceAtOnceWhenTheOneThatWorkedFallsSilent) {
  LinkMesh mesh(2);
  auto b = mesh.start(kB);
  const auto a = mesh.start(kA, {}, "127.0.0.2:0");
  ASSERT_TRUE(link_and_part(mesh, *a, std::move(b)));
  const SocketAddress second_caller = next_callers(mesh, 2).at(1);
  EXPECT_TRUE(second_caller.same_host(address_of("127.0.0.1:0")));
}

/// Node A only dials out, and its link leaves from its address in the map.
class TwoSources : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  }

  /// Loses all that A sends, until it has knocked from both sources. Returns the delivery of a knock from each.
  std::vector<Task> hold_knocks() {
    std::vector<Task> knocks;
    std::set<uint64_t> nonces;
    a->underlay.intercept = [&](NodeId, const Datagrams& sent, const DatagramShaper::Deliver& deliver) {
      const std::optional<Handshake> said = Handshake::decode(sent.bytes.view());
      if (said && said->step == Handshake::Step::kKnock && nonces.insert(said->nonce).second) {
        knocks.emplace_back([=] { deliver(sent); });
        if (knocks.size() == 1) first_nonce = said->nonce;
      }
    };
    a->links->send(kB, {Bytes(100, 7)});
    EXPECT_TRUE(mesh.until([&] { return knocks.size() >= 2; }));
    a->underlay.intercept = nullptr;
    return knocks;
  }

  LinkMesh mesh{2};
  std::unique_ptr<TestNode> b = mesh.start(kB);
  std::unique_ptr<TestNode> a = mesh.start(kA, {}, "127.0.0.2:0");
  uint64_t first_nonce = 0;
};

TEST_F(TwoSources, ALinkIsMadeAnewFromTheOtherIfOnlyThatIsAnswered) {
  hold_knocks().at(1)();
  a->underlay.intercept = [&](NodeId, const Datagrams& sent, const DatagramShaper::Deliver& deliver) {
    const std::optional<Handshake> said = Handshake::decode(sent.bytes.view());
    if (said && said->nonce != first_nonce) deliver(sent);
  };
  ASSERT_TRUE(mesh.until([&] { return !b->losses.empty(); }));
  EXPECT_TRUE(b->up[kA]) << "it was replaced, and did not time out";
}

TEST_F(TwoSources, ALinkKeepsTheFramesThatItHoldsIfBothAreAnswered) {
  const std::vector<Task> knocks = hold_knocks();
  knocks.at(1)();
  knocks.at(0)();
  ASSERT_TRUE(mesh.until([&] { return b->frames.size() == 1 && !a->silent[kB]; }));
  EXPECT_TRUE(a->losses.empty());
}

}  // namespace
}  // namespace relaymesh::io
