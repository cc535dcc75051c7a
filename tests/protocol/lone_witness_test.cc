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

/// Takes a relay's place, and passes on all but the banks' messages.
class Censor final : private wire::Links {
 public:
  Censor(StreamMesh& mesh, NodeId id)
      : node_((mesh.kill(id), mesh.mesh.spawn(id))),
        core_(protocol::Relay::create(node_, *this, mesh.mesh.map(), mesh.mesh.credentials(id))) {
    node_.start(*core_);
  }
  ~Censor() override { node_.kill(true); }

 private:
  bool writable(NodeId to) override { return node_.writable(to); }
  void close(NodeId to, std::string_view reason) override { node_.close(to, reason); }
  void send(NodeId to, wire::Frame frame) override {
    const auto parsed = wire::parse_frame(wire::join(frame)).value();
    const auto* envelope = std::get_if<wire::Envelope>(&parsed);
    if (envelope == nullptr || envelope->cargo != wire::Cargo::kMessage) node_.send(to, std::move(frame));
  }

  VirtualNode& node_;
  std::unique_ptr<protocol::Relay> core_;
};

TEST(LoneWitness, IsNotBelievedOfAPeerThatAnswersTraces) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-b r2-b r3-b", 100, 5);
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  const Censor censor(mesh, id["r3"]);
  trickle(mesh, 3s);
  cut(mesh, id["r1"], id["b"]);
  mesh.kill(id["r2"]);
  trickle(mesh, 3s);
  EXPECT_FALSE(mesh.mesh.time.run_until([&] { return mesh.intake() == Intake::kOpen; }, 6s));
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
