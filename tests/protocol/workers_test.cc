// A gateway's workers behind one switch. All times are virtual.

#include "support/workers.h"

#include <gmock/gmock.h>

#include "protocol/silence.h"
#include "support/virtual_mesh.h"

namespace relaymesh::testing {
namespace {

/// A hub and eight peers, each linked to the same five relays, of which the first three are the cheapest.
class WorkersMesh {
 public:
  static constexpr NodeId kCentre{0};
  static constexpr size_t kRelayCount = 5;
  static constexpr size_t kPeerCount = 8;
  static constexpr NodeId relay(size_t rank) { return static_cast<NodeId>(1 + rank); }
  static constexpr NodeId peer(size_t rank) { return static_cast<NodeId>(1 + kRelayCount + rank); }

  struct Pipe : protocol::Silence {
    void on_open(protocol::SendChannel& opened) override { out = &opened; }
    void on_open(protocol::ReceiveChannel& opened) override { in = &opened; }
    void on_data(Buffer bytes) override {
      received_bytes += bytes.size();
      in->consumed(bytes.size());
    }

    protocol::SendChannel* out = nullptr;
    protocol::ReceiveChannel* in = nullptr;
    size_t received_bytes = 0;
  };
  struct Site : protocol::Silence {
    protocol::StreamSource& source_for(NodeId to) override { return pipes[to]; }
    protocol::StreamSink& sink_for(NodeId from) override { return pipes[from]; }

    std::map<NodeId, Pipe> pipes;
    std::unique_ptr<protocol::Endpoint> endpoint;
  };

  explicit WorkersMesh(size_t workers, double hub_mbps = 1e4) : mesh(drawn(hub_mbps)) {
    for (size_t place = 0; place < mesh.network().nodes().size(); ++place) {
      const auto id = static_cast<NodeId>(place);
      VirtualNode& node = *(nodes[id] = &mesh.spawn(id));
      if (mesh.network().is_relay(id)) {
        node.start(*(relays[id] = adversary::BadRelay::create(node, node, node, mesh.map(), mesh.credentials(id))));
        continue;
      }
      sites[id].endpoint =
          Workers::create(id == kCentre ? workers : 1, node, node, sites[id], mesh.map(), mesh.credentials(id));
      node.start(*sites[id].endpoint);
    }
    mesh.time.run_for(3s);
  }
  ~WorkersMesh() {
    for (const auto& [id, node] : nodes) node->kill(true);
  }

  protocol::Endpoint& hub() { return *sites[kCentre].endpoint; }
  Workers& workers() { return dynamic_cast<Workers&>(hub()); }
  void write(NodeId from, NodeId to, size_t bytes) {
    sites[from].pipes[to].out->write(Buffer::copy_of(Bytes(bytes)), 0);
  }
  size_t received(NodeId from, NodeId to) { return sites[to].pipes[from].received_bytes; }
  /// The hub writes this much to each peer every 100 ms.
  void run_traffic(Duration time, size_t bytes = 100'000) {
    for (Duration done{}; done < time; done += 100ms, mesh.time.run_for(100ms)) {
      for (size_t rank = 0; rank < kPeerCount; ++rank) write(kCentre, peer(rank), bytes);
    }
  }

  VirtualMesh mesh;
  std::map<NodeId, VirtualNode*> nodes;
  std::map<NodeId, std::unique_ptr<adversary::BadRelay>> relays;
  std::map<NodeId, Site> sites;

 private:
  static network::Network drawn(double hub_mbps) {
    std::vector<network::Node> nodes{{"hub", network::NodeKind::kSite, "", "home", 1e5}};
    std::vector<network::Link> links;
    std::vector<network::Session> sessions;
    const auto connect = [&](NodeId bank, double mbps) {
      for (size_t rank = 0; rank < kRelayCount; ++rank) {
        const double price = rank < 3 ? 0.01 : 0.03;
        links.insert(links.end(), {{bank, relay(rank), price, mbps, 10}, {relay(rank), bank, price, mbps, 10}});
      }
    };
    for (size_t rank = 0; rank < kRelayCount; ++rank)
      nodes.push_back({fmt::format("r{}", rank), network::NodeKind::kRelay, fmt::format("c{}", rank), "far", 1e5});
    connect(kCentre, hub_mbps);
    for (size_t rank = 0; rank < kPeerCount; ++rank) {
      nodes.push_back({fmt::format("p{}", rank), network::NodeKind::kSite, "", "far", 1e5});
      connect(peer(rank), 1e4);
      sessions.insert(sessions.end(), {{kCentre, peer(rank), 10, 1}, {peer(rank), kCentre, 10, 1}});
    }
    return {std::move(nodes), std::move(links), std::move(sessions)};
  }
};

TEST(Workers, EachCarriesItsOwnPeersBothWaysAndGetsNoOthersFrames) {
  WorkersMesh net(4);
  for (size_t rank = 0; rank < WorkersMesh::kPeerCount; ++rank) {
    net.write(WorkersMesh::kCentre, WorkersMesh::peer(rank), 1'000'000 + rank);
    net.write(WorkersMesh::peer(rank), WorkersMesh::kCentre, 2'000'000 + rank);
  }
  net.mesh.time.run_for(5s);
  for (size_t rank = 0; rank < WorkersMesh::kPeerCount; ++rank) {
    EXPECT_EQ(net.received(WorkersMesh::kCentre, WorkersMesh::peer(rank)), 1'000'000 + rank);
    EXPECT_EQ(net.received(WorkersMesh::peer(rank), WorkersMesh::kCentre), 2'000'000 + rank);
  }
  for (size_t number = 0; number < 4; ++number) {
    EXPECT_EQ(net.workers().worker(number).sessions().size(), 2U);
    EXPECT_EQ(net.workers().worker(number).inbound().size(), 2U);
  }
  auto drops = net.hub().counters().dropped_frames;
  for (const char* reason : {"unasked", "unknown_plan", "misrouted", "shed"}) EXPECT_EQ(drops[reason], 0U) << reason;
}

/// Loses the first plan that each link brings.
struct PlanLoser final : wire::LinkListener {
  explicit PlanLoser(wire::LinkListener& core) : core(core) {}
  void on_link_up(NodeId neighbour) override { core.on_link_up(neighbour); }
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override { core.on_link_down(neighbour, loss); }
  void on_writable(NodeId neighbour) override { core.on_writable(neighbour); }
  void on_frame(NodeId neighbour, Buffer frame) override {
    if (!wire::is_plan(frame.view()) || !lost.insert(neighbour).second) core.on_frame(neighbour, std::move(frame));
  }

  wire::LinkListener& core;
  std::set<NodeId> lost;
};

TEST(Workers, AskForAnUnknownPlanAndHoldNoneOfItsSymbolsAgainstTheRelay) {
  WorkersMesh net(4);
  PlanLoser loser(net.hub());
  net.nodes[WorkersMesh::kCentre]->start(loser);
  const NodeId peer = WorkersMesh::peer(4);
  net.mesh.time.run_for(1s);
  net.write(peer, WorkersMesh::kCentre, 100'000);
  net.mesh.time.run_for(10s);
  EXPECT_GE(loser.lost.size(), 2U);
  EXPECT_EQ(net.received(peer, WorkersMesh::kCentre), 100'000U);
  EXPECT_EQ(net.sites[peer].endpoint->session(WorkersMesh::kCentre).resent_generations, 0U);
  const protocol::NodeCounters counters = net.hub().counters();
  for (const protocol::LinkCounters& link : counters.links) EXPECT_EQ(link.rejected_bytes, 0U);
}

TEST(Workers, ThoseThatSendNothingLearnOfABadRelayAndOfItsRepair) {
  WorkersMesh net(4);
  const auto run = [&](Duration time) {
    for (Duration done{}; done < time; done += 100ms, net.mesh.time.run_for(100ms))
      net.write(WorkersMesh::kCentre, WorkersMesh::peer(0), 100'000);
  };
  ASSERT_NE(net.workers().number_for(WorkersMesh::peer(4)), 0U);
  net.relays[WorkersMesh::relay(0)]->set_misbehaviour(adversary::Misbehaviour::kFlip);
  run(10s);
  for (size_t number = 0; number < 4; ++number) {
    const protocol::HealthReport health = net.workers().worker(number).health();
    ASSERT_EQ(health.suspects.size(), 1U) << number;
    EXPECT_EQ(health.suspects.front().relay, WorkersMesh::relay(0));
  }
  net.relays[WorkersMesh::relay(0)]->set_misbehaviour(std::nullopt);
  net.mesh.time.run_for(30s);
  for (size_t number = 0; number < 4; ++number)
    EXPECT_THAT(net.workers().worker(number).health().failing_links, ::testing::IsEmpty()) << number;
}

struct ControlCount {
  double bytes = 0;
  size_t watches = 0;
};

/// What the hub sends for a minute, while one relay is bad and its sessions are idle.
ControlCount control_of(size_t workers) {
  WorkersMesh net(workers);
  net.relays[WorkersMesh::relay(0)]->set_misbehaviour(adversary::Misbehaviour::kFlip);
  net.run_traffic(2s);
  net.mesh.time.run_for(1s);
  ControlCount count;
  net.mesh.on_send = [&](const VirtualNode& from, NodeId, const wire::Frame& frame) {
    if (from.id() != WorkersMesh::kCentre) return;
    count.bytes += static_cast<double>(frame.size());
    const auto parsed = wire::parse_frame(wire::join(frame));
    const auto* envelope = std::get_if<wire::Envelope>(&parsed.value());
    count.watches += envelope != nullptr && envelope->cargo == wire::Cargo::kWatch ? 1 : 0;
  };
  net.mesh.time.run_for(2min);
  net.mesh.on_send = {};
  return count;
}

TEST(Workers, SendNoMoreProbesOrWatchesThanOne) {
  const ControlCount one = control_of(1);
  const ControlCount four = control_of(4);
  EXPECT_GT(one.watches, 0U);
  EXPECT_LT(four.bytes, 1.2 * one.bytes);
  EXPECT_LE(four.watches, one.watches * 6 / 5);
}

TEST(Workers, ShareNarrowLinksByTheirSessionsAndNotByWorker) {
  WorkersMesh net(3, 40);
  // Four of these peers are one worker's, and two are each other's.
  net.run_traffic(6s, 400'000);
  std::vector<size_t> received;
  for (size_t rank = 0; rank < WorkersMesh::kPeerCount; ++rank)
    received.push_back(net.received(WorkersMesh::kCentre, WorkersMesh::peer(rank)));
  EXPECT_LT(std::ranges::max(received), 60U * 400'000);
  EXPECT_GT(std::ranges::min(received), std::ranges::max(received) * 2 / 3) << ::testing::PrintToString(received);
  EXPECT_EQ(net.hub().counters().dropped_frames["shed"], 0U);
}

TEST(Workers, OneThatStopsHoldsFramesBackInTheLinksAndLosesNone) {
  WorkersMesh net(4);
  const NodeId peer = WorkersMesh::peer(4);
  net.workers().hold_posts(net.workers().number_for(peer), true);
  size_t arrived = 0;
  net.mesh.on_arrival = [&](NodeId from, const Buffer& frame) {
    arrived += from == WorkersMesh::relay(0) && frame.size() == 9 ? 1 : 0;
  };
  constexpr size_t kFlood = 20'000;
  for (size_t sent = 0; sent < kFlood; ++sent)
    net.nodes[WorkersMesh::relay(0)]->send(WorkersMesh::kCentre, wire::encode(wire::PlanWanted{}));
  net.mesh.time.run_for(300ms);
  EXPECT_LT(arrived, kFlood / 4);
  net.workers().hold_posts(net.workers().number_for(peer), false);
  net.mesh.time.run_for(1s);
  EXPECT_EQ(arrived, kFlood);
  EXPECT_EQ(net.workers().worker_for(peer).counters().dropped_frames["unasked"], kFlood);
  net.mesh.on_arrival = {};
}

TEST(Workers, AllRefuseBatchesOnceTheUplinksFallSilent) {
  WorkersMesh net(4);
  net.run_traffic(1s);
  for (size_t rank = 0; rank < 4; ++rank) net.nodes[WorkersMesh::relay(rank)]->pause();
  net.mesh.time.run_for(15s);
  for (size_t rank = 0; rank < WorkersMesh::kPeerCount; ++rank)
    EXPECT_EQ(net.hub().intake(WorkersMesh::peer(rank)), protocol::Intake::kRefusing) << rank;
  for (size_t rank = 0; rank < 4; ++rank) net.nodes[WorkersMesh::relay(rank)]->resume();
  net.mesh.time.run_for(3s);
  for (size_t rank = 0; rank < WorkersMesh::kPeerCount; ++rank)
    EXPECT_NE(net.hub().state(WorkersMesh::peer(rank)), protocol::SessionState::kInfeasible) << rank;
}

}  // namespace
}  // namespace relaymesh::testing
