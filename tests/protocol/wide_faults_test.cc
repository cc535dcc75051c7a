// Faults that are wide, slow or far away, and yet within z. They get no batch refused, and the gateway's work does not
// grow with them. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "protocol/planning_turns.h"
#include "protocol/silence.h"

namespace relaymesh::testing::wide_faults_test {
namespace {

using adversary::Misbehaviour;
using network::FailureUnit;
using protocol::Intake;

/// Offers a batch five times a second. Gives the longest time in ms for which none was accepted.
int64_t longest_wait_ms(StreamMesh& mesh, Duration time) {
  Duration waited{};
  Duration longest{};
  for (Duration done{}; done < time; done += 200ms) {
    const Intake intake = mesh.intake();
    EXPECT_LE(intake, Intake::kWaiting) << "after " << done / 1ms << " ms";
    if (intake > Intake::kWaiting) break;
    if (intake == Intake::kOpen) mesh.offer(2000);
    waited = intake == Intake::kOpen ? 0ms : waited + 200ms;
    longest = std::max(longest, waited);
    mesh.mesh.time.run_for(200ms);
  }
  return longest / 1ms;
}

/// Carriers p and q each have this many relays beside either bank, and every near relay has a link to every far one.
std::string two_carriers(int width) {
  std::string drawing;
  for (int near = 0; near < 2 * width; ++near) {
    drawing += fmt::format(" a-{0}1{1:02} {0}2{1:02}-b", "pq"[near % 2], near / 2);
    for (int far = 0; far < 2 * width; ++far)
      drawing += fmt::format(" {}1{:02}-{}2{:02}", "pq"[near % 2], near / 2, "pq"[far % 2], far / 2);
  }
  return drawing;
}

TEST(WideFaults, ACarrierOfManyRelaysThatDropsGetsNoBatchRefused) {
  constexpr int kWidth = 14;
  const DrawnNetwork id(two_carriers(kWidth), 1000, 30);
  StreamMesh mesh(id.network(), id.session(FailureUnit::kCarrier));
  trickle(mesh, 2s);
  for (int relay = 0; relay < 2 * kWidth; ++relay)
    mesh.misbehave(id[fmt::format("p{}{:02}", 1 + relay % 2, relay / 2)], Misbehaviour::kDrop);
  EXPECT_LT(longest_wait_ms(mesh, 20s), 2000);
  EXPECT_TRUE(mesh.drain(3s));
}

TEST(WideFaults, ARoundThatTakesSecondsIsNotReplacedByAnIdleCheck) {
  constexpr int kWidth = 14;
  const DrawnNetwork id(two_carriers(kWidth), 1000, 250);
  StreamMesh mesh(id.network(), id.session(FailureUnit::kCarrier));
  longest_wait_ms(mesh, 10s);
  for (int relay = 0; relay < 2 * kWidth; ++relay)
    mesh.misbehave(id[fmt::format("p{}{:02}", 1 + relay % 2, relay / 2)], Misbehaviour::kDrop);
  // The first round tries several sets of routes, and each takes 1.5 s.
  EXPECT_LT(longest_wait_ms(mesh, 40s), 8000);
  EXPECT_TRUE(mesh.drain(10s));
}

TEST(WideFaults, ASlowCarrierGetsNoBatchRefused) {
  const DrawnNetwork id("a-p1 p1-p2 p2-p3 p3-b a-p4 p4-p5 p5-p6 p6-b a-q1 q1-q2 q2-q3 q3-b", 1000, 5);
  StreamMesh mesh(id.network(), id.session(FailureUnit::kCarrier));
  trickle(mesh, 2s);
  const network::Network& network = mesh.mesh.network();
  for (const network::Link& link : network.links()) {
    if (network.node(link.from).carrier == "p" || network.node(link.to).carrier == "p")
      mesh.mesh.set_jitter(link.from, link.to, 1200ms);
  }
  EXPECT_LT(longest_wait_ms(mesh, 60s), 2000);
  EXPECT_EQ(mesh.report().lag, 0s) << "one carrier has passed for an overload of the mesh";
  EXPECT_TRUE(mesh.drain(3s));
}

TEST(WideFaults, ADropperAnywhereOnALongRouteGetsNoBatchRefused) {
  const DrawnNetwork id("a-r1 r1-r2 r2-b a-s1 s1-s2 s2-b", 1000, 5);
  for (const double latency_ms : {150, 300, 600}) {
    for (const char* dropper : {"s1", "s2"}) {
      const network::Network quick = id.network();
      std::vector<network::Link> links = quick.links();
      for (network::Link& link : links) {
        if (quick.node(link.from).carrier == "s" || quick.node(link.to).carrier == "s") link.latency_ms = latency_ms;
      }
      StreamMesh mesh({quick.nodes(), links, {}}, id.session());
      longest_wait_ms(mesh, 10s);
      mesh.misbehave(id[dropper], Misbehaviour::kDrop);
      SCOPED_TRACE(fmt::format("{} behind links of {} ms", dropper, latency_ms));
      EXPECT_LT(longest_wait_ms(mesh, 40s), 2000 + 6 * latency_ms);
      EXPECT_TRUE(mesh.drain(10s));
    }
  }
}

/// Bank a, with a session to each of these peers.
class Hub {
 public:
  Hub(const DrawnNetwork& id, std::string_view peers) : id_(id), peers_(peers), mesh(network()) {
    for (size_t place = 0; place < mesh.network().nodes().size(); ++place) {
      VirtualNode& node = *nodes_.emplace_back(&mesh.spawn(static_cast<NodeId>(place)));
      const network::Credentials& keys = mesh.credentials(node.id());
      if (mesh.network().is_relay(node.id())) {
        node.start(*relays_.emplace_back(protocol::Relay::create(node, node, mesh.map(), keys)));
      } else {
        node.start(*(banks_[node.id()] = protocol::Endpoint::create(node, node, owner_, mesh.map(), keys)));
      }
    }
    ask_for(3s);
  }
  ~Hub() {
    for (VirtualNode* node : nodes_) node->kill(true);
  }

  struct Answers {
    std::map<char, Intake> worst;
    std::map<char, Intake> last;
    Duration longest_wait{};  ///< Of the sessions that were never turned away.
    uint64_t steps = 0;
    uint64_t most_steps_at_once = 0;
  };

  /// Asks every session to take a batch, a hundred times a second.
  Answers ask_for(Duration time) {
    Answers answers;
    std::map<char, Duration> waited;
    std::map<char, Duration> longest;
    const uint64_t first_step = planner::steps_on_this_thread;
    for (Duration done{}; done < time; done += 1ms) {
      const uint64_t before = planner::steps_on_this_thread;
      for (const char peer : done % 10ms == 0s ? peers_ : "") {
        const Intake intake = answers.last[peer] = banks_.at(id_["a"])->intake(id_[{&peer, 1}]);
        answers.worst[peer] = std::max(answers.worst[peer], intake);
        waited[peer] = intake == Intake::kOpen ? 0ms : waited[peer] + 10ms;
        longest[peer] = std::max(longest[peer], waited[peer]);
      }
      mesh.time.run_for(1ms);
      answers.most_steps_at_once = std::max(answers.most_steps_at_once, planner::steps_on_this_thread - before);
    }
    for (const char peer : peers_) {
      if (answers.worst[peer] <= Intake::kWaiting) answers.longest_wait = std::max(answers.longest_wait, longest[peer]);
    }
    answers.steps = planner::steps_on_this_thread - first_step;
    return answers;
  }

  void kill_carrier(std::string_view carrier) {
    for (VirtualNode* node : nodes_) {
      if (mesh.network().node(node->id()).carrier == carrier) node->kill(false);
    }
  }

 private:
  [[nodiscard]] network::Network network() const {
    const network::Network drawn = id_.network();
    std::vector<network::Session> sessions;
    for (const char& peer : peers_) sessions.push_back({id_["a"], id_[{&peer, 1}], 1, 1});
    return {drawn.nodes(), drawn.links(), sessions};
  }

  const DrawnNetwork& id_;
  std::string_view peers_;

 public:
  VirtualMesh mesh;

 private:
  protocol::Silence owner_;
  std::vector<VirtualNode*> nodes_;
  std::vector<std::unique_ptr<protocol::Relay>> relays_;
  std::map<NodeId, std::unique_ptr<protocol::Endpoint>> banks_;
};

TEST(WideFaults, TheLateRelaysOfOtherPeersGetNoBatchRefused) {
  constexpr std::string_view kPeers = "bcdefgh";
  std::string drawing = "a-r0 a-r1";
  for (const char peer : kPeers) {
    for (const int route : {0, 1}) drawing += fmt::format(" r{1}-{0}{1}0 {0}{1}0-{0}{1}1 {0}{1}1-{0}", peer, route);
  }
  const DrawnNetwork id(drawing, 1000, 25);
  Hub hub(id, kPeers);
  for (const char peer : kPeers)
    hub.mesh.set_jitter(id[fmt::format("{}{}0", peer, peer % 2)], id[fmt::format("{}{}1", peer, peer % 2)], 6s);
  const Hub::Answers answers = hub.ask_for(40s);
  for (const char peer : kPeers) EXPECT_LE(answers.worst.at(peer), Intake::kWaiting) << peer;
  EXPECT_LT(answers.longest_wait / 1ms, 2000);
}

/// Five carriers in one dense mesh. Peers b to e depend on p and q, and the others on p at most.
std::string five_carriers(std::string_view peers) {
  constexpr size_t kRelays = 300;
  Random random = Random::from_seed(1);
  const auto relay = [](size_t place) { return fmt::format("{}{:03}", "pqstu"[place % 5], place); };
  std::string drawing;
  for (size_t place = 0; place < kRelays; ++place) {
    std::set<size_t> others;
    while (others.size() < 5) others.insert((place + 1 + random.below(kRelays / 2 - 1)) % kRelays);
    for (const size_t other : others) drawing += fmt::format(" {}-{}", relay(place), relay(other));
  }
  for (const size_t uplink : {2, 3, 4}) drawing += " a-" + relay(uplink);
  for (size_t place = 0; place < peers.size(); ++place) {
    for (const size_t carrier : place < 4 ? std::array{0, 1, 2} : std::array{0, 3, 4})
      drawing += fmt::format(" {}-{}", peers[place], relay(10 + 15 * place + carrier));
  }
  return drawing;
}

TEST(WideFaults, TwoDarkCarriersCostFewStepsAndStallNoSoundSession) {
  constexpr std::string_view kPeers = "bcdefghijklm";
  const DrawnNetwork id(five_carriers(kPeers), 1000, 5);
  Hub hub(id, kPeers);
  for (const char* carrier : {"p", "q"}) hub.kill_carrier(carrier);
  const Hub::Answers onset = hub.ask_for(15s);
  const Hub::Answers later = hub.ask_for(10s);
  for (const char peer : kPeers.substr(0, 4)) EXPECT_EQ(onset.last.at(peer), Intake::kRefusing) << peer;
  for (const char peer : kPeers.substr(4))
    EXPECT_LE(std::max(onset.worst.at(peer), later.worst.at(peer)), Intake::kWaiting) << peer;
  EXPECT_LT(std::max(onset.longest_wait, later.longest_wait) / 1ms, 1000);
  // A step is a few nanoseconds.
  EXPECT_LT(later.steps, 80'000'000U);
  EXPECT_LT(std::max(onset.most_steps_at_once, later.most_steps_at_once), 2 * protocol::PlanningTurns::kMostSteps);
}

}  // namespace
}  // namespace relaymesh::testing::wide_faults_test
