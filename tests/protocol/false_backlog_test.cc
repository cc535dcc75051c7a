// Failed relays that pass for slow ones. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using protocol::Intake;

/// Takes a relay's place. It gives one neighbour nothing, and says that their link is up and catching up.
class Excuser final : private wire::Links, private wire::LinkListener {
 public:
  Excuser(StreamMesh& mesh, NodeId id, NodeId excused)
      : node_((mesh.kill(id), mesh.mesh.spawn(id))),
        excused_(excused),
        core_(protocol::Relay::create(node_, *this, mesh.mesh.map(), mesh.mesh.credentials(id))) {
    node_.start(*this);
    trickle(mesh, 6s);
    lies_ = true;
  }
  ~Excuser() override { node_.kill(true); }

 private:
  [[nodiscard]] bool hides(NodeId other) const { return lies_ && other == excused_; }

  bool writable(NodeId to) override { return hides(to) || node_.writable(to); }
  void close(NodeId to, std::string_view reason) override { node_.close(to, reason); }
  void send(NodeId to, wire::Frame frame) override {
    if (!hides(to)) node_.send(to, std::move(frame));
  }
  [[nodiscard]] wire::LinkMeasures measures(NodeId to) const override {
    if (!hides(to)) return node_.measures(to);
    wire::LinkMeasures creeping;
    creeping.taken_bytes = node_.now().time_since_epoch() / 1ms;
    creeping.held_bytes = 8'000'000;
    return creeping;
  }

  void on_link_up(NodeId other) override { core_->on_link_up(other); }
  void on_link_down(NodeId other, wire::LinkLoss loss) override {
    if (!hides(other)) core_->on_link_down(other, loss);
  }
  void on_frame(NodeId from, Buffer frame) override { core_->on_frame(from, std::move(frame)); }
  void on_writable(NodeId to) override { core_->on_writable(to); }

  VirtualNode& node_;
  NodeId excused_;
  bool lies_ = false;
  std::unique_ptr<protocol::Relay> core_;
};

constexpr const char* kThreeRoutes = "a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b";

TEST(FalseBacklog, DoesNotKeepADeadNeighbourFromBeingNamed) {
  const DrawnNetwork id("a-r1 a-r2 a-r3 r1-r4 r2-r4$ r3-r4$ r2-r5 r3-r6 r4-b r5-b r6-b");
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  const Excuser excuser(mesh, id["r1"], id["r4"]);
  mesh.kill(id["r4"]);
  trickle(mesh, 70s);
  const auto suspects = mesh.sender().endpoint->health().suspects;
  EXPECT_EQ(std::ranges::count(suspects, id["r4"], &protocol::Suspect::relay), 1);
}

TEST(FalseBacklog, DoesNotPutOffARefusalForEver) {
  const DrawnNetwork id(kThreeRoutes);
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  const Excuser excuser(mesh, id["r1"], id["r4"]);
  mesh.kill(id["r2"]);
  trickle(mesh, 1min);
  EXPECT_GE(mesh.intake(), Intake::kChecking);
  known_bug("kRefusing", [&] { EXPECT_EQ(mesh.intake(), Intake::kRefusing); });
}

TEST(FalseBacklog, RelaysThatAnswerEveryNineSecondsDoNotPutOffARefusalForEver) {
  const DrawnNetwork id(kThreeRoutes);
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  bool has_refused = false;
  for (int turn = 0; turn < 7 && !has_refused; ++turn) {
    for (const char* relay : {"r4", "r5"}) mesh.process(id[relay]).pause();
    trickle(mesh, 9s);
    EXPECT_GE(mesh.intake(), Intake::kChecking);
    has_refused = mesh.intake() == Intake::kRefusing;
    for (const char* relay : {"r4", "r5"}) mesh.process(id[relay]).resume();
    mesh.mesh.time.run_for(20ms);
  }
  known_bug("has_refused", [&] { EXPECT_TRUE(has_refused); });
}

}  // namespace
}  // namespace relaymesh::testing
