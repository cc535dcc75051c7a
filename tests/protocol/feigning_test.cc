// All times are virtual.

#include <gmock/gmock.h>

#include "protocol/hop/keyring.h"
#include "protocol/small_mesh.h"
#include "wire/trace.h"

namespace relaymesh::testing {
namespace {

/// Takes a relay's place, and pretends to be slow.
class Feigner final : private wire::Links {
 public:
  Feigner(StreamMesh& mesh, NodeId id)
      : node_((mesh.kill(id), mesh.mesh.spawn(id))),
        keyring_(mesh.mesh.map(), mesh.mesh.credentials(id)),
        core_(protocol::Relay::create(node_, *this, mesh.mesh.map(), mesh.mesh.credentials(id))) {
    node_.start(*core_);
    mesh.mesh.time.run_for(15s);
  }
  ~Feigner() override { node_.kill(true); }

  /// What its answers to traces add to the time that it held them.
  Duration claimed{};
  bool drops = false;
  /// Its symbols leave this late and up to `spread` later, in turn. It marks them, and says that they are queued.
  Duration straggle{};
  Duration spread{};

 private:
  bool writable(NodeId to) override { return node_.writable(to); }
  void close(NodeId to, std::string_view reason) override { node_.close(to, reason); }
  void send(NodeId to, wire::Frame frame) override {
    if (wire::summarise(frame.head)) return send_symbols(to, std::move(frame));
    auto parsed = wire::parse_frame(wire::join(frame)).value();
    if (auto* reply = std::get_if<wire::TraceReply>(&parsed)) {
      wire::Layer layer = wire::parse_layer(reply->layers).value();
      layer.report.held_ms += claimed / 1ms;
      if (straggle > 0s && layer.report.output == wire::Output::kWritten) layer.report.output = wire::Output::kQueued;
      layer.mac = keyring_.mac(reply->origin, wire::authenticated_bytes(reply->stamp, layer));
      reply->layers = wire::encode(layer);
      frame = wire::encode(*reply);
    }
    node_.send(to, std::move(frame));
  }

  void send_symbols(NodeId to, wire::Frame frame) {
    if (drops) return;
    if (straggle == 0s) return node_.send(to, std::move(frame));
    wire::add_mark(frame, wire::kMarkCongested);
    node_.schedule(node_.now() + straggle + spread * (++turn_ % 4) / 3, [this, to, frame] { node_.send(to, frame); });
  }

  VirtualNode& node_;
  protocol::Keyring keyring_;
  std::unique_ptr<protocol::Relay> core_;
  int turn_ = 0;
};

TEST(FeignedSlowness, CannotKeepHonestRelaysFromBeingFoundToWorkAgain) {
  const network::Network& network = small_network();
  const network::Session session = *network.find_session(small_session(1).to, small_session(1).from);
  for (const char* name : {"alder-newyork-1", "alder-london-1"}) {
    StreamMesh mesh(network, session);
    const NodeId bad = network.find_node(name).value();
    Feigner feigner(mesh, bad);
    feigner.claimed = 3s;
    feigner.drops = true;
    mesh.run_traffic(3s, 5);
    std::vector<NodeId> honest = network.neighbours(session.from);
    std::erase(honest, bad);
    for (NodeId relay : honest) mesh.kill(relay);
    mesh.run_traffic(5s, 5);
    for (NodeId relay : honest) mesh.start(relay);
    mesh.offer(1000);
    EXPECT_TRUE(mesh.drain(10s)) << name;
    EXPECT_FALSE(mesh.turns_batches_away()) << name;
  }
}

TEST(FeignedSlowness, DoesNotSaveADropperFromBeingNamed) {
  for (NodeId bad : small_network().neighbours(small_session(1).to)) {
    StreamMesh mesh(small_network(), small_session(1));
    Feigner feigner(mesh, bad);
    feigner.claimed = 3s;
    feigner.drops = true;
    mesh.run_traffic(30s, 10);
    EXPECT_THAT(mesh.sender().endpoint->health().suspects,
                ::testing::ElementsAre(::testing::Field(&protocol::Suspect::relay, bad)));
  }
}

TEST(Straggling, OneRelayCannotTurnOnePauseIntoALongStall) {
  StreamMesh mesh(small_network(), small_session(1), {.recoding = false});
  Feigner straggler(mesh, small_network().neighbours(mesh.session.to).front());
  mesh.run_traffic(2s, 5);
  mesh.receiver().node.pause();
  mesh.offer(100'000);
  mesh.run_traffic(800ms, 5);
  mesh.receiver().node.resume();
  straggler.straggle = 2s;
  straggler.spread = 3900ms;
  mesh.run_traffic(1s, 5);
  mesh.longest_stall = {};
  mesh.run_traffic(30s, 5);
  EXPECT_LT(to_seconds(mesh.longest_stall), 3);
}

}  // namespace
}  // namespace relaymesh::testing
