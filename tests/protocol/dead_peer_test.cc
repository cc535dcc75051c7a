// A peer that has died must be told from one whose own links are down. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/blame/link_record.h"
#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

using protocol::Intake;

const DrawnNetwork& drawn() {
  static const DrawnNetwork network(
      "a-r1 a-r2 a-r3 r1-r4 r1-r5 r1-r6 r2-r4 r2-r5 r2-r6 r3-r4 r3-r5 r3-r6 r4-b r5-b r6-b", 1000, 5);
  return network;
}

bool refuses_within(StreamMesh& mesh, Duration time) {
  for (Duration done{}; done < time; done += 20ms) {
    if (done % 200ms == 0s) mesh.offer(3000);
    mesh.mesh.time.run_for(20ms);
    if (mesh.intake() == Intake::kRefusing) return true;
  }
  return false;
}

TEST(DeadPeer, BringsNoRefusalThoughItsLastAnswersAreHeldUp) {
  const DrawnNetwork& id = drawn();
  for (Duration apart = 400ms; apart <= 1600ms; apart += 200ms) {
    StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
    trickle(mesh, 1s);
    for (const char* uplink : {"r1", "r2", "r3"}) mesh.mesh.cut(id[uplink], id["a"]);
    trickle(mesh, 600ms);
    mesh.kill(id["b"]);
    for (const char* uplink : {"r1", "r2", "r3"}) {
      mesh.mesh.cut(id[uplink], id["a"], false);
      EXPECT_FALSE(refuses_within(mesh, apart)) << apart / 1ms;
    }
    EXPECT_FALSE(refuses_within(mesh, 15s)) << apart / 1ms;
    EXPECT_EQ(mesh.report().state, protocol::SessionState::kPeerDown);
  }
}

TEST(DeadPeer, IsSentNoBatchUntilItReturns) {
  const DrawnNetwork& id = drawn();
  for (const bool is_killed : {true, false}) {
    StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
    trickle(mesh, 1s);
    is_killed ? mesh.kill(id["b"]) : mesh.receiver().node.pause();
    mesh.mesh.time.run_for(12s);
    ASSERT_EQ(mesh.report().state, protocol::SessionState::kPeerDown);
    const uint64_t generations = mesh.report().generations;
    mesh.offer(1'000'000);
    mesh.mesh.time.run_for(15s);
    EXPECT_EQ(mesh.report().generations, generations);
    is_killed ? mesh.start(id["b"]) : mesh.receiver().node.resume();
    EXPECT_TRUE(mesh.drain(2s));
  }
}

TEST(DeadPeer, IsToldInTimeFromALiveOneWhoseLinksAreRefused) {
  const DrawnNetwork& id = drawn();
  for (const auto& relays : {std::array{"r4", "r5"}, {"r4", "r6"}, {"r5", "r6"}}) {
    StreamMesh mesh(id.network(), id.session());
    trickle(mesh, 1s);
    for (const char* relay : relays) mesh.mesh.reject(id[relay], id["b"]);
    EXPECT_TRUE(refuses_within(mesh, 2500ms));
  }
}

TEST(DeadPeer, IsToldFromALiveOneThoughOnlySomeDialsAreRefusedAndTheRestGoUnanswered) {
  protocol::LinkRecord link(true);
  const Instant start = Instant() + 1h;
  for (int test = 0; test < 9; ++test) {
    const Instant sent = start + test * 300ms;
    link.on_bank_heard(sent, sent + 5ms);
    link.on_failure(test % 2 == 0 ? protocol::LinkFault::kDown : protocol::LinkFault::kSilent, wire::NextLink::kSilent,
                    sent, sent + 10ms);
  }
  EXPECT_TRUE(link.proved());
}

}  // namespace
}  // namespace relaymesh::testing
