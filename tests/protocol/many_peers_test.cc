// A gateway with more idle sessions than it can check in three seconds. All times are virtual.

#include <gmock/gmock.h>

#include "protocol/drawn_network.h"
#include "protocol/silence.h"
#include "support/known_bug.h"

namespace relaymesh::testing::many_peers_test {
namespace {

using protocol::Intake;
using protocol::SessionState;

constexpr std::string_view kPeers = "bcdefghijklmnopq";

struct Source : protocol::Silence {
  void on_open(protocol::SendChannel& opened) override { channel = &opened; }

  protocol::SendChannel* channel = nullptr;
};

struct Owner : protocol::Silence {
  protocol::StreamSource& source_for(NodeId to) override { return sources[to]; }

  std::map<NodeId, Source> sources;
};

/// Each peer has three relays of its own.
class ManyPeers : public ::testing::Test {
 protected:
  explicit ManyPeers(std::optional<double> link_ms = {}) : mesh_(network(link_ms), 1, PacketFaults{}) {
    for (size_t place = 0; place < mesh_.network().nodes().size(); ++place) {
      VirtualNode& node = *nodes_.emplace_back(&mesh_.spawn(static_cast<NodeId>(place)));
      const network::Credentials& keys = mesh_.credentials(node.id());
      if (mesh_.network().is_relay(node.id())) {
        node.start(*relays_.emplace_back(protocol::Relay::create(node, node, mesh_.map(), keys)));
      } else {
        node.start(*banks_.emplace_back(protocol::Endpoint::create(node, node, owner_, mesh_.map(), keys)));
      }
    }
    run_for(10s);
    EXPECT_EQ(count(SessionState::kProtected), kPeers.size());
    EXPECT_EQ(std::ranges::count_if(owner_.sources, [](auto& entry) { return entry.second.channel; }), kPeers.size());
  }
  ~ManyPeers() override {
    for (VirtualNode* node : nodes_) node->kill(true);
  }

  void run_for(Duration time) { mesh_.time.run_for(time); }
  /// That relay of each of the first `peers` peers.
  void pause(int relay, size_t peers = kPeers.size()) {
    for (const char peer : kPeers.substr(0, peers)) nodes_[index(id_[fmt::format("{}{}", peer, relay)])]->pause();
  }
  void cut_last_link(int relay, size_t peers) {
    for (const char peer : kPeers.substr(0, peers)) mesh_.cut(id_[fmt::format("{}{}", peer, relay)], id_[{&peer, 1}]);
  }
  void write_to_each() {
    for (const char peer : kPeers) write_to(peer);
  }
  void write_to(char peer, size_t bytes = 3000) {
    owner_.sources[id_[{&peer, 1}]].channel->write(Buffer::copy_of(Bytes(bytes)), 0);
  }
  /// The last session is kept busy, while all that comes back to the sender is late.
  void run_congested_for(Duration time) {
    for (const char* relay : {"r1", "r2", "r3"}) mesh_.set_jitter(id_[relay], id_["a"], 600ms);
    for (Duration done{}; done < time; done += 100ms) {
      write_to(kPeers.back());
      run_for(100ms);
    }
  }
  /// From now on it runs for only a moment after each gap.
  void starve(const char* relay, Duration gap) {
    VirtualNode* node = nodes_[index(id_[relay])];
    node->pause();
    mesh_.time.schedule(mesh_.time.now() + gap, [node] { node->resume(); });
    mesh_.time.schedule(mesh_.time.now() + gap + 1ms, [=, this] { starve(relay, gap); });
  }
  bool first_is_waiting() { return banks_.front()->intake(id_["b"]) == Intake::kWaiting; }
  bool last_accepts_as_if_its_peer_answered() {
    return banks_.front()->intake(id_["q"]) == Intake::kOpen &&
           banks_.front()->state(id_["q"]) != SessionState::kPeerDown;
  }
  size_t count(SessionState state) {
    return std::ranges::count(banks_.front()->sessions(), state, &protocol::SessionReport::state);
  }
  /// Brings each session a batch with no wait, and counts those that get 422 or 503.
  size_t batches_refused(Duration limit) {
    std::set<NodeId> waiting;
    for (const char& peer : kPeers) waiting.insert(id_[{&peer, 1}]);
    size_t refused = 0;
    const auto is_answered = [&](NodeId peer) {
      const Intake intake = banks_.front()->intake(peer);
      if (intake == Intake::kWaiting) return false;
      refused += intake != Intake::kOpen ? 1 : 0;
      return true;
    };
    for (Duration waited{}; !waiting.empty() && waited <= limit; waited += 5ms) {
      std::erase_if(waiting, is_answered);
      run_for(5ms);
    }
    EXPECT_EQ(waiting.size(), 0U);
    return refused;
  }
  size_t sessions_that_have_sent() {
    return std::ranges::count_if(banks_.front()->sessions(), [](auto& session) { return session.generations > 0; });
  }

 private:
  static std::string drawing() {
    std::string links = "a-r1 a-r2 a-r3";
    for (const char peer : kPeers) links += fmt::format(" r1-{0}1 r2-{0}2 r3-{0}3 {0}1-{0} {0}2-{0} {0}3-{0}", peer);
    return links;
  }
  [[nodiscard]] network::Network network(std::optional<double> link_ms) const {
    const network::Network drawn = id_.network();
    std::vector<network::Session> sessions;
    for (const char& peer : kPeers) sessions.push_back({id_["a"], id_[{&peer, 1}], 1, 1});
    std::vector<network::Link> links = drawn.links();
    for (network::Link& link : links) link.latency_ms = link_ms.value_or(link.latency_ms);
    return {drawn.nodes(), links, sessions};
  }

  DrawnNetwork id_{drawing()};
  VirtualMesh mesh_;
  Owner owner_;
  std::vector<std::unique_ptr<protocol::Relay>> relays_;
  std::vector<std::unique_ptr<protocol::Endpoint>> banks_;
  std::vector<VirtualNode*> nodes_;
};

/// Round trips take 180 ms, and only the last session has traffic.
class FarPeers : public ManyPeers {
 protected:
  FarPeers() : ManyPeers(30) {}

  void run_busy_for(Duration time) {
    for (Duration done{}; done < time; done += 100ms) {
      write_to(kPeers.back(), 400'000);
      run_for(100ms);
    }
  }
};

TEST_F(FarPeers, NoFirstBatchOfABusyGatewayWaitsForACheck) {
  run_busy_for(6s);
  EXPECT_EQ(batches_refused(0ms), 0U);
}

TEST_F(FarPeers, ABusyGatewayAcceptsNoFirstBatchForACutThatBrokeThreeSecondsAgo) {
  constexpr size_t kCutOff = 10;
  run_busy_for(6s);
  for (const int relay : {1, 2}) pause(relay, kCutOff);
  run_busy_for(3s);
  EXPECT_EQ(batches_refused(6s), kCutOff);
}

TEST_F(ManyPeers, NoFirstBatchCrossesACutThatBrokeThreeSecondsAgo) {
  constexpr size_t kCutOff = 10;
  for (const int relay : {1, 2}) pause(relay, kCutOff);
  run_for(3s);
  write_to_each();
  run_for(3s);
  EXPECT_EQ(sessions_that_have_sent(), kPeers.size() - kCutOff);
  EXPECT_EQ(batches_refused(30ms), kCutOff);
  run_for(10s);
  EXPECT_EQ(count(SessionState::kInfeasible), kCutOff);
}

TEST_F(ManyPeers, TheCheckCostsAFirstBatchOneRoundTrip) {
  write_to_each();
  run_for(30ms);
  EXPECT_EQ(sessions_that_have_sent(), kPeers.size());
}

TEST_F(ManyPeers, TheCheckCostsAFirstBatchUnderASecondIfARelayHasFailed) {
  pause(1, 10);
  run_for(3s);
  write_to_each();
  run_for(1s);
  EXPECT_EQ(sessions_that_have_sent(), kPeers.size());
}

TEST_F(ManyPeers, NoFirstBatchIsAcceptedForACutThatBrokeThreeSecondsAgo) {
  constexpr size_t kCutOff = 10;
  for (const int relay : {1, 2}) pause(relay, kCutOff);
  run_for(3s);
  EXPECT_EQ(batches_refused(3s), kCutOff);
}

TEST_F(ManyPeers, ACongestedGatewayAcceptsNoFirstBatchForACutThatBrokeThreeSecondsAgo) {
  constexpr size_t kCutOff = 10;
  run_congested_for(10s);
  for (const int relay : {1, 2}) pause(relay, kCutOff);
  run_congested_for(3s);
  EXPECT_EQ(batches_refused(6s), kCutOff);
}

TEST_F(ManyPeers, ACongestedGatewayAcceptsNoBatchForABusySessionWhoseRoutesHaveAllFallenSilent) {
  run_congested_for(10s);
  for (const int relay : {1, 2, 3}) pause(relay);
  run_congested_for(3s);
  EXPECT_FALSE(last_accepts_as_if_its_peer_answered());
}

TEST_F(ManyPeers, ACongestedGatewaySendsNoFirstBatchAcrossABrokenCut) {
  constexpr size_t kCutOff = 10;
  run_congested_for(10s);
  for (const int relay : {1, 2}) pause(relay, kCutOff);
  run_congested_for(3s);
  write_to_each();
  run_congested_for(10s);
  EXPECT_EQ(sessions_that_have_sent(), kPeers.size() - kCutOff);
}

TEST_F(ManyPeers, ABatchGetsAnAnswerThoughNoCheckPassesInCongestion) {
  run_congested_for(10s);
  // No check passes, and no refusal is proved.
  starve("b1", 5s);
  starve("b2", 5s);
  for (int batch = 0; batch < 4; ++batch) {
    run_congested_for(7s);
    Duration waited{};
    for (; waited < 30s && first_is_waiting(); waited += 100ms) run_congested_for(100ms);
    EXPECT_LE(waited, 6500ms) << "for one check, and then for a new doubt: batch " << batch;
  }
}

TEST_F(ManyPeers, AFirstBatchWaitsForOneCheckAndNotTwo) {
  EXPECT_EQ(batches_refused(30ms), 0U);
  write_to_each();
  run_for(1ms);
  EXPECT_EQ(batches_refused(0ms), 0U);
}

TEST_F(ManyPeers, AFailureWithinZRefusesNoFirstBatch) {
  pause(1, 10);
  run_for(3s);
  EXPECT_EQ(batches_refused(1s), 0U);
}

TEST_F(ManyPeers, AnIdleSessionLearnsOfABrokenCutInTime) {
  constexpr size_t kCutOff = 10;
  for (const int relay : {1, 2}) cut_last_link(relay, kCutOff);
  run_for(13s);
  const size_t in_time = count(SessionState::kInfeasible);
  run_for(15s);
  EXPECT_EQ(count(SessionState::kInfeasible), kCutOff);
  known_bug("its status is late", [&] { EXPECT_EQ(in_time, kCutOff) << "its status is late"; });
}

}  // namespace
}  // namespace relaymesh::testing::many_peers_test
