// One gateway with 299 peers, and a session each way with each. All times are virtual.

#include <gmock/gmock.h>

#include "adversary/bad_relay.h"
#include "protocol/silence.h"
#include "support/virtual_mesh.h"

namespace relaymesh::testing {
namespace {

using protocol::Intake;
using protocol::SessionReport;

constexpr size_t kPeers = 299;
constexpr NodeId kHub{0};
/// Three are the hub's, and the peers have three each of the rest.
constexpr size_t kRelays = 33;

constexpr NodeId peer(size_t rank) { return static_cast<NodeId>(1 + kRelays + rank); }
constexpr NodeId relay_of(size_t rank, size_t carrier) { return static_cast<NodeId>(4 + rank % 10 * 3 + carrier); }

network::Network star() {
  std::vector<network::Node> nodes{{"hub", network::NodeKind::kSite, "", "home", 1e5}};
  std::vector<network::Link> links;
  std::vector<network::Session> sessions;
  const auto connect = [&](NodeId a, NodeId b) {
    links.insert(links.end(), {{a, b, 0.01, 1e4, 10}, {b, a, 0.01, 1e4, 10}});
  };
  for (size_t relay = 0; relay < kRelays; ++relay) {
    nodes.push_back({fmt::format("r{}", relay), network::NodeKind::kRelay, fmt::format("c{}", relay % 3), "far", 1e5});
    connect(relay < 3 ? kHub : static_cast<NodeId>(1 + relay % 3), static_cast<NodeId>(1 + relay));
  }
  for (size_t rank = 0; rank < kPeers; ++rank) {
    nodes.push_back({fmt::format("p{}", rank), network::NodeKind::kSite, "", "far", 1e5});
    for (size_t carrier = 0; carrier < 3; ++carrier) connect(peer(rank), relay_of(rank, carrier));
    const double mbps = 100.0 / static_cast<double>(rank + 1);
    sessions.insert(sessions.end(), {{kHub, peer(rank), mbps, 1}, {peer(rank), kHub, mbps, 1}});
  }
  return {std::move(nodes), std::move(links), std::move(sessions)};
}

/// Both directions with one other bank.
struct Streams : protocol::Silence {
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

struct Bank : protocol::Silence {
  protocol::StreamSource& source_for(NodeId to) override { return streams[to]; }
  protocol::StreamSink& sink_for(NodeId from) override { return streams[from]; }

  std::map<NodeId, Streams> streams;
  std::unique_ptr<protocol::Endpoint> endpoint;
};

class Hub : public ::testing::Test {
 protected:
  Hub() {
    for (size_t place = 0; place < mesh.network().nodes().size(); ++place) start(static_cast<NodeId>(place));
    mesh.time.run_for(5s);
  }
  ~Hub() override {
    for (const auto& [id, node] : nodes_) node->kill(true);
  }

  void start(NodeId id) {
    if (nodes_.contains(id)) nodes_[id]->kill();
    VirtualNode& node = *(nodes_[id] = &mesh.spawn(id));
    if (mesh.network().is_relay(id))
      return node.start(*relays_.emplace_back(protocol::Relay::create(node, node, mesh.map(), mesh.credentials(id))));
    banks.erase(id);
    Bank& bank = banks[id];
    bank.endpoint = protocol::Endpoint::create(node, node, bank, mesh.map(), mesh.credentials(id));
    node.start(*bank.endpoint);
  }
  /// Restarts the relay as one that can be told to misbehave.
  adversary::BadRelay& corrupt(NodeId id) {
    nodes_[id]->kill();
    VirtualNode& node = *(nodes_[id] = &mesh.spawn(id));
    auto relay = adversary::BadRelay::create(node, node, node, mesh.map(), mesh.credentials(id));
    adversary::BadRelay& bad = *relay;
    node.start(*relays_.emplace_back(std::move(relay)));
    mesh.time.run_for(10s);
    return bad;
  }
  void kill(NodeId id) { nodes_.extract(id).mapped()->kill(); }

  protocol::Endpoint& hub() { return *banks[kHub].endpoint; }
  VirtualNode& hub_process() { return *nodes_.at(kHub); }
  Instant hub_now() { return nodes_.at(kHub)->now(); }
  size_t connected_sessions() {
    return std::ranges::count(hub().sessions(), true, &SessionReport::connected) +
           std::ranges::count(hub().inbound(), true, &protocol::InboundReport::connected);
  }

  VirtualMachine slow_machine{0.02};
  VirtualMesh mesh{star()};
  std::map<NodeId, Bank> banks;

 private:
  std::vector<std::unique_ptr<protocol::Relay>> relays_;
  std::map<NodeId, VirtualNode*> nodes_;
};

TEST_F(Hub, ReturnsWithinThreeSecondsAndSoonerForTheBusy) {
  start(kHub);
  hub().start_now(peer(kPeers - 1));
  mesh.time.run_for(600ms);
  EXPECT_TRUE(hub().session(peer(0)).connected);
  EXPECT_TRUE(hub().session(peer(kPeers - 1)).connected);
  EXPECT_FALSE(hub().session(peer(kPeers - 2)).connected);
  mesh.time.run_for(2400ms);
  EXPECT_EQ(connected_sessions(), 2 * kPeers);
}

TEST_F(Hub, CallsEverySessionThatHasBatchesAtOnce) {
  start(kHub);
  for (size_t rank = kPeers / 3; rank < kPeers; ++rank) hub().start_now(peer(rank));
  mesh.time.run_for(600ms);
  for (size_t rank = kPeers / 3; rank < kPeers; ++rank) ASSERT_TRUE(hub().session(peer(rank)).connected) << rank;
}

/// With 5% of a core it is back in 3 s, so 2% must do in 8 s.
TEST_F(Hub, ThatIsShortOfAProcessorReturnsAsFastAsItCanShakeHands) {
  start(kHub);
  hub_process().move_to(slow_machine);
  mesh.time.run_for(8s);
  EXPECT_EQ(connected_sessions(), 2 * kPeers);
}

TEST_F(Hub, ThatFallsBehindIsNotKeptThereByItsIdlePeers) {
  hub_process().move_to(slow_machine);
  // Its peers started together, so they all check their routes at about this moment.
  mesh.time.run_for(6s);
  hub_process().work_on(80'000'000);
  ASSERT_GT(hub_process().queued_work(), 2s);
  mesh.time.run_for(20s);
  EXPECT_LT(hub_process().queued_work(), 1s);
  EXPECT_EQ(connected_sessions(), 2 * kPeers);
}

TEST_F(Hub, DoesNotClaimToBeCallingUntilItHasALink) {
  const std::array relays{NodeId{1}, NodeId{2}, NodeId{3}};
  for (const NodeId relay : relays) kill(relay);
  start(kHub);
  mesh.time.run_for(12s);
  EXPECT_FALSE(hub().calling_since());
  for (const NodeId relay : relays) start(relay);
  for (int step = 0; step < 100 && !hub().calling_since(); ++step) mesh.time.run_for(100ms);
  mesh.time.run_for(9s);
  EXPECT_EQ(connected_sessions(), 2 * kPeers) << "/readyz waits for them for 10 s";
}

TEST_F(Hub, SendsLittleWithItsPeersWhileIdle) {
  mesh.time.run_for(15s);
  double bytes = 0;
  mesh.on_send = [&](const VirtualNode&, NodeId, const wire::Frame& frame) {
    bytes += static_cast<double>(wire::ip_bytes(frame.size()));
  };
  mesh.time.run_for(1min);
  mesh.on_send = {};
  EXPECT_LT(bytes * (24h / 1min), 5e9);
}

TEST_F(Hub, TakesAFailureOnlyToTheSessionsThatItConcerns) {
  banks[kHub].streams[peer(0)].out->write(Buffer::copy_of(Bytes(3000)), 0);
  mesh.time.run_for(1s);
  const Instant failed = hub_now();
  kill(relay_of(0, 0));
  mesh.time.run_for(2s);
  const std::vector<SessionReport> active = hub().sessions_active_since(failed);
  EXPECT_EQ(active.size(), (kPeers + 9) / 10);
  for (const SessionReport& session : hub().sessions())
    EXPECT_EQ(std::ranges::count(session.plan.links, relay_of(0, 0), &planner::PlanLink::to), 0);
}

/// A relay that one busy session and 29 idle ones cross drops all that it gets.
class HubBesideADropper : public Hub {
 protected:
  void send_for(Duration time) {
    for (Duration done{}; done < time; done += 100ms, mesh.time.run_for(100ms))
      banks[kHub].streams[peer(0)].out->write(Buffer::copy_of(Bytes(3000)), 0);
  }
  size_t sessions_across_it() {
    return std::ranges::count_if(hub().sessions(), [](const SessionReport& session) {
      return std::ranges::count(session.plan.links, relay_of(0, 0), &planner::PlanLink::to) > 0;
    });
  }

  adversary::BadRelay& dropper = corrupt(relay_of(0, 0));
};

TEST_F(HubBesideADropper, PlansAgainOnlyForTheBusySessionIfItSoonStops) {
  ASSERT_EQ(sessions_across_it(), 30);
  dropper.set_misbehaviour(adversary::Misbehaviour::kDrop);
  send_for(3s);
  ASSERT_GT(hub().health().failing_links.size(), 1) << "which closes the relay";
  EXPECT_EQ(sessions_across_it(), 29);
  dropper.set_misbehaviour(std::nullopt);
  send_for(5s);
  const auto is_unchanged = [](const SessionReport& session) { return session.plan_changes == 0; };
  EXPECT_EQ(std::ranges::count_if(hub().sessions(), is_unchanged), kPeers - 1);
}

TEST_F(HubBesideADropper, TakesTheIdleSessionsOffItIfItGoesOn) {
  dropper.set_misbehaviour(adversary::Misbehaviour::kDrop);
  send_for(6s);
  EXPECT_EQ(sessions_across_it(), 0) << "3 s after it was closed";
}

/// Two of its three uplinks are dead, and every session refuses batches.
class CutOffHub : public Hub {
 protected:
  CutOffHub() {
    for (const NodeId relay : {NodeId{1}, NodeId{2}}) kill(relay);
    mesh.time.run_for(3s);
    EXPECT_EQ(count(Intake::kRefusing), kPeers);
  }

  void give_it_a_map_with(const std::vector<network::Session>& sessions) {
    mesh.change_map([&](network::Map& map) { map.network = {map.network.nodes(), map.network.links(), sessions}; });
    hub().set_map(mesh.map(), mesh.credentials(kHub));
  }
  /// Offers each session a batch.
  size_t count(Intake answer) {
    size_t found = 0;
    for (size_t rank = 0; rank < kPeers; ++rank) {
      hub().start_now(peer(rank));
      found += hub().intake(peer(rank)) == answer ? 1 : 0;
    }
    return found;
  }
};

TEST_F(CutOffHub, GoesOnRefusingUnderAMapThatStartsItsSessionsAgain) {
  std::vector<network::Session> faster = mesh.network().sessions();
  for (network::Session& session : faster) session.mbps += 1;
  give_it_a_map_with(faster);
  EXPECT_EQ(std::ranges::count(hub().sessions(), protocol::SessionState::kInfeasible, &SessionReport::state), kPeers);
  for (int step = 0; step < 200; ++step, mesh.time.run_for(10ms)) ASSERT_EQ(count(Intake::kRefusing), kPeers) << step;
}

TEST_F(CutOffHub, AcceptsNothingInSessionsThatAMapAdds) {
  const std::vector<network::Session> all = mesh.network().sessions();
  give_it_a_map_with({all.begin(), all.begin() + 2});
  mesh.time.run_for(1s);
  give_it_a_map_with(all);
  for (int step = 0; step < 300; ++step, mesh.time.run_for(10ms)) ASSERT_EQ(count(Intake::kOpen), 0U) << step;
  EXPECT_EQ(count(Intake::kRefusing), kPeers);
}

TEST_F(Hub, TakesALargeBatchOnLittleCreditWithNoResend) {
  constexpr size_t kBytes = 8 << 20;
  banks[peer(0)].streams[kHub].out->write(Buffer::copy_of(Bytes(kBytes)), 0);
  mesh.time.run_for(1s);
  EXPECT_EQ(banks[kHub].streams[peer(0)].received_bytes, kBytes);
  EXPECT_EQ(banks[peer(0)].endpoint->session(kHub).resent_generations, 0U);
}

}  // namespace
}  // namespace relaymesh::testing
