// Only one of a silent peer's relays says that it has gone. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

using adversary::Misbehaviour;
using protocol::Intake;

void cut(StreamMesh& mesh, NodeId one, NodeId other) {
  mesh.mesh.cut(one, other);
  mesh.mesh.cut(other, one);
}

/// The cut breaks at any time from before the witness speaks until well after.
TEST(LoneWitness, BehindABrokenCutGetsNoBatchAccepted) {
  for (Duration head_start = 200ms; head_start <= 2400ms; head_start += 200ms) {
    const DrawnNetwork id("a-r1 r1-b a-r3 r3-r7 r7-b r3-r6$ r6-b$", 100, 5);
    StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
    trickle(mesh, 1s);
    cut(mesh, id["r7"], id["b"]);
    trickle(mesh, head_start);
    mesh.kill(id["r7"]);
    for (const NodeId other : mesh.mesh.network().neighbours(id["r3"])) cut(mesh, id["r3"], other);
    mesh.misbehave(id["r1"], Misbehaviour::kDrop);
    trickle(mesh, 3s);
    int accepted = 0;
    for (Duration done{}; done < 6s; done += 200ms) {
      accepted += mesh.intake() == Intake::kOpen ? 1 : 0;
      mesh.mesh.time.run_for(200ms);
    }
    EXPECT_EQ(accepted, 0) << "its link was cut " << head_start / 1ms << " ms before";
  }
}

/// An attacker has just left it, and no test can clear its link while the peer is down.
TEST(LoneWitness, WhoseLinkWasClosedAlreadyStillGetsBatchesSpooled) {
  const DrawnNetwork id("a-r1 a-r2 r1-b r2-b", 100, 5);
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  mesh.misbehave(id["r1"], Misbehaviour::kForge);
  trickle(mesh, 2s);
  mesh.misbehave(id["r1"], std::nullopt);
  mesh.kill(id["r2"]);
  mesh.kill(id["b"]);
  trickle(mesh, 3s);
  for (Duration done{}; done < 12s; done += 200ms) {
    ASSERT_EQ(mesh.intake(), Intake::kOpen) << "after " << done / 1ms << " ms";
    trickle(mesh, 200ms);
  }
}

/// It takes its word back a round trip before the peer is heard.
TEST(LoneWitness, CausesNoRefusalAsThePeerReturns) {
  for (Duration down = 2s; down < 8s; down += 350ms) {
    const DrawnNetwork id("a-r1 a-r2 r1-b r2-b", 100, 30);
    StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
    mesh.kill(id["r2"]);
    trickle(mesh, 1s);
    mesh.kill(id["b"]);
    trickle(mesh, down);
    mesh.start(id["b"]);
    EXPECT_FALSE(mesh.mesh.time.run_until([&] { return mesh.turns_batches_away(); }, 3s)) << down / 1s;
    EXPECT_TRUE(mesh.drain(1s));
  }
}

}  // namespace
}  // namespace relaymesh::testing
