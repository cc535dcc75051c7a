// Signed link state, between one gateway and the relays that it watches.

#include <gmock/gmock.h>

#include "protocol/hand_mesh.h"

namespace relaymesh::testing::news_test {
namespace {

using protocol::News;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr NodeId kGateway{0};
constexpr NodeId kLeft{1};
constexpr NodeId kRight{2};
constexpr NodeId kReporter{3};
constexpr NodeId kFar{4};
constexpr NodeId kOtherFar{5};
constexpr NodeId kReceiver{6};

using Heard = std::pair<NodeId, News::Kind>;

/// The reporter has two disjoint routes to the gateway, and two links beyond.
network::Network kite() {
  return hand_network({"gateway", "left", "right", "reporter", "far", "other", "receiver"}, kReceiver,
                      {{kGateway, kLeft},
                       {kGateway, kRight},
                       {kLeft, kReporter},
                       {kRight, kReporter},
                       {kReporter, kFar},
                       {kReporter, kOtherFar},
                       {kFar, kReceiver}});
}

class LinkState : public ::testing::Test {
 protected:
  LinkState() {
    for (size_t id = 0; id < mesh.network().nodes().size(); ++id) start(static_cast<NodeId>(id));
    run_for(10ms);
  }

  void start(NodeId id) { nodes[id] = std::make_unique<HandNode>(mesh, id); }
  protocol::Exchange& at(NodeId id) { return nodes.at(id)->exchange; }
  protocol::NewsTable& news() { return at(kGateway).news; }

  /// Frames cross a link in a millisecond or less. What `withholding` would send the gateway is kept.
  void run_for(Duration time, Duration step = 1ms) {
    for (Duration done{}; done < time; done += step) {
      mesh.time.run_for(step);
      for (auto& [id, node] : nodes) {
        for (const NodeId neighbour : mesh.network().neighbours(id)) {
          for (wire::Frame& frame : node->take(neighbour)) {
            frames_from[id] += 1;
            const bool is_kept = neighbour == kGateway && withholding.contains(id);
            is_kept ? void(withheld.emplace_back(id, std::move(frame))) : nodes.at(neighbour)->hear(id, frame);
          }
        }
      }
    }
  }
  void release() {
    for (const auto& [from, frame] : std::exchange(withheld, {})) nodes.at(kGateway)->hear(from, frame);
  }
  void set_link(NodeId node, NodeId neighbour, bool up) {
    up ? at(node).on_link_up(neighbour) : at(node).on_link_down(neighbour, wire::LinkLoss::kClosed);
  }
  std::shared_ptr<void> watch(NodeId node) {
    auto held = news().watch(node, 1);
    run_for(10ms);
    return held;
  }
  std::vector<Heard> heard() {
    std::vector<Heard> all;
    for (const News& item : std::exchange(nodes.at(kGateway)->news, {})) all.emplace_back(item.neighbour, item.kind);
    return all;
  }

  VirtualMesh mesh{kite()};
  std::map<NodeId, std::unique_ptr<HandNode>> nodes;
  std::set<NodeId> withholding;
  std::vector<std::pair<NodeId, wire::Frame>> withheld;
  std::map<NodeId, int> frames_from;
};

TEST_F(LinkState, AWatchAndItsNewsKeepOffWhatASessionsPolicyForbids) {
  const auto held = watch(kReporter);
  const network::Policy policy{.avoid = {"carrier:" + mesh.network().node(kLeft).carrier}};
  ASSERT_TRUE(policy.allows(mesh.network().node(kRight)));
  frames_from.clear();
  const auto also_held = news().watch(kReporter, 1, network::FailureUnit::kRelay, policy);
  run_for(10ms);
  set_link(kReporter, kFar, false);
  run_for(6ms);
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kDown)));
  EXPECT_EQ(frames_from[kLeft], 0);
}

TEST_F(LinkState, AFailureIsHeardAtOnceAndOnceThoughZRelaysWithholdIt) {
  const auto held = watch(kReporter);
  EXPECT_THAT(heard(), IsEmpty());
  withholding = {kLeft};
  set_link(kReporter, kFar, false);
  run_for(6ms);
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kDown)));
  EXPECT_TRUE(news().is_down(kFar, kReporter));

  set_link(kReporter, kFar, true);
  run_for(6ms);
  release();
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kUp))) << "the old word came last";
  EXPECT_FALSE(news().is_down(kReporter, kFar));
}

TEST_F(LinkState, SilenceCountsAsDown) {
  const auto held = watch(kReporter);
  for (const bool silent : {true, false}) {
    at(kReporter).on_link_silent(kFar, silent);
    run_for(6ms);
  }
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kDown), Heard(kFar, News::Kind::kUp)));
}

TEST_F(LinkState, ANewWatcherIsToldWhatIsAlreadyDownAndNoOneElseIsToldAnything) {
  set_link(kReporter, kFar, false);
  run_for(1s);
  EXPECT_EQ(frames_from[kReporter], 0);
  const auto held = watch(kReporter);
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kDown)));
}

TEST_F(LinkState, ALinkThatFlapsIsDampedAndDelaysNoOtherNews) {
  const auto held = watch(kReporter);
  for (int flap = 0; flap < 500; ++flap) {
    set_link(kReporter, kFar, flap % 2 != 0);
    run_for(20ms);
  }
  EXPECT_LE(heard().size(), 3U);
  set_link(kReporter, kOtherFar, false);
  run_for(6ms);
  EXPECT_THAT(heard(), ElementsAre(Heard(kOtherFar, News::Kind::kDown)));
  run_for(1s);
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kUp)));
}

TEST_F(LinkState, NewsLapsesUnlessItIsRepeatedAndOldNewsCannotBeSavedUp) {
  const auto held = watch(kReporter);
  set_link(kReporter, kFar, false);
  run_for(3 * wire::kWatchLifetime, 100ms);
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kDown)));

  withholding = {kLeft, kRight};
  run_for(wire::kWatchLifetime, 100ms);
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kUp)));
  const auto saved = std::exchange(withheld, {});
  ASSERT_THAT(saved, ::testing::Not(IsEmpty()));
  run_for(wire::kWatchLifetime, 100ms);
  withheld = saved;
  release();
  EXPECT_THAT(heard(), IsEmpty());
}

TEST_F(LinkState, ANodeSpeaksOnlyOfItsOwnLinksAndOnlyUnderItsOwnSignature) {
  withholding = {kLeft, kRight};
  set_link(kReporter, kOtherFar, false);
  const auto held = watch(kReporter);
  const auto envelope = std::get<wire::Envelope>(wire::parse_frame(wire::join(withheld.at(0).second)).value());
  withholding.clear();
  wire::SignedLinkState lie = wire::parse_link_state(envelope.body).value();
  lie.state.down = {kFar, kReceiver};
  lie.state.slow = {{kFar, 10'000}};
  for (const NodeId signer : {kLeft, kReporter}) {
    EXPECT_THAT(heard(), IsEmpty());
    lie.signature = at(signer).context.keyring.identity().sign(wire::kLinkStatePurpose, wire::signed_bytes(lie.state));
    at(kReporter).courier.send(envelope.route, wire::encode(lie), wire::Cargo::kNews);
    run_for(5ms);
  }
  EXPECT_THAT(heard(), ElementsAre(Heard(kFar, News::Kind::kDown)));
  EXPECT_LT(news().latency(kReporter, kFar), 30ms) << "the map says 1 ms";
}

TEST_F(LinkState, ALinkThatIsSlowerThanTheMapSaysIsReported) {
  nodes.at(kReporter)->round_trips[kFar] = 24ms;
  const auto held = watch(kReporter);
  EXPECT_EQ(news().latency(kReporter, kFar), 12ms);
  EXPECT_EQ(news().latency(kReporter, kOtherFar), 1ms);
}

TEST_F(LinkState, TheEndOfASlowSpellIsNews) {
  nodes.at(kReporter)->round_trips[kFar] = 400ms;
  const auto held = watch(kReporter);
  ASSERT_GT(news().latency(kReporter, kFar), 20ms);
  nodes.at(kReporter)->round_trips[kFar] = 2ms;
  run_for(2100ms);
  EXPECT_EQ(news().latency(kReporter, kFar), 1ms);
}

TEST_F(LinkState, ARelayThatDrainsAndRestartsIsWatchedAgain) {
  const std::array held{watch(kReporter), watch(kLeft)};
  at(kReporter).reporter.drain();
  run_for(1s);
  EXPECT_THAT(heard(), ElementsAre(Heard(kReporter, News::Kind::kDraining)));
  set_link(kLeft, kReporter, false);
  run_for(1s);
  start(kReporter);
  set_link(kLeft, kReporter, true);
  run_for(20ms);
  EXPECT_FALSE(news().is_draining(kReporter));
  set_link(kReporter, kFar, false);
  run_for(6ms);
  EXPECT_TRUE(news().is_down(kReporter, kFar));
}

TEST_F(LinkState, ARelayThatRestartsUnseenWithTheNeighbourThatItReportedIsWatchedAgain) {
  const auto held = watch(kReporter);
  set_link(kReporter, kLeft, false);
  set_link(kGateway, kLeft, false);
  run_for(1s);
  ASSERT_TRUE(news().is_down(kReporter, kLeft));
  start(kReporter);
  set_link(kGateway, kLeft, true);
  run_for(3s);
  EXPECT_FALSE(news().is_down(kReporter, kLeft));
}

TEST_F(LinkState, AWatchThatNoOneHoldsEnds) {
  watch(kReporter);
  run_for(2 * wire::kWatchLifetime, 100ms);
  frames_from.clear();
  set_link(kReporter, kFar, false);
  run_for(2 * wire::kWatchLifetime, 100ms);
  EXPECT_THAT(frames_from, IsEmpty());
}

TEST_F(LinkState, ARelayMayOriginateNothingButALittleNews) {
  const wire::Route route{kReporter, kLeft, kGateway};
  at(kReporter).courier.send(route, Bytes(10));
  at(kReporter).courier.send(route, Bytes(10), wire::Cargo::kTrace);
  for (int copy = 0; copy < 100; ++copy) at(kReporter).courier.send(route, Bytes(30'000), wire::Cargo::kNews);
  nodes.at(kReporter)->pass_to(*nodes.at(kLeft));
  EXPECT_EQ(nodes.at(kLeft)->dropped("misrouted"), 2U);
  EXPECT_THAT(nodes.at(kLeft)->take(kGateway), SizeIs(::testing::Le(5U)));
}

}  // namespace
}  // namespace relaymesh::testing::news_test
