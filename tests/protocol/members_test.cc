// A bank of three members and two lone peers, with traffic both ways on every session.

#include <gmock/gmock.h>

#include <list>

#include "protocol/member_mesh.h"

namespace relaymesh::testing::members_test {
namespace {

using protocol::SessionState;
using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr NodeId kGroup{0};
constexpr NodeId kMoved{1};
constexpr NodeId kBystander{2};

/// Each bank has three relays, which the group's reach in one hop. A round trip between banks takes 60 ms.
network::Network two_layers() {
  std::vector<network::Node> nodes;
  for (size_t id = 0; id < 9; ++id) {
    const std::string name = std::to_string(id);
    nodes.push_back({name, id < 3 ? network::NodeKind::kSite : network::NodeKind::kRelay, name, "", 1000});
  }
  std::vector<network::Link> links;
  const auto join = [&](NodeId a, NodeId b) {
    links.insert(links.end(), {{a, b, 0.01, 1000, 10}, {b, a, 0.01, 1000, 10}});
  };
  for (uint16_t near = 3; near < 6; ++near) {
    join(kGroup, NodeId{near});
    for (uint16_t far = 6; far < 9; ++far) join(NodeId{near}, NodeId{far});
    for (const NodeId peer : {kMoved, kBystander}) join(static_cast<NodeId>(near + 3), peer);
  }
  return {nodes,
          links,
          {{kGroup, kMoved, 50, 1}, {kMoved, kGroup, 50, 1}, {kGroup, kBystander, 50, 1}, {kBystander, kGroup, 50, 1}}};
}

class Members : public ::testing::Test {
 protected:
  Members() {
    for (uint16_t relay = 3; relay < 9; ++relay) start(NodeId{relay});
    first.endpoint->set_peers({{kMoved, 1}});
    second.endpoint->set_peers({{kBystander, 1}});
    run_for(2s);
  }

  MemberProcess& start(NodeId id, wire::Member member = 0) {
    MemberProcess& started = processes.emplace_back(mesh, id, member);
    for (MemberProcess& other : processes) {
      if (other.alive()) started.connect(other);
    }
    return started;
  }
  void run_for(Duration time) {
    for (Duration done{}; done < time; done += kTick) {
      for (MemberProcess& process : processes) {
        if (process.endpoint && process.running()) process.offer(50'000);
      }
      mesh.time.run_for(kTick);
    }
  }
  /// Until the member has carried new bytes both ways with the peer that moves.
  Duration time_to_serve(MemberProcess& member) {
    const Instant began = mesh.time.now();
    const size_t received = member.streams[kMoved].received;
    const int opens = moved.streams[kGroup].opens;
    size_t sent = 0;
    while (mesh.time.now() - began < 10s) {
      if (moved.streams[kGroup].opens == opens) sent = moved.streams[kGroup].received;
      run_for(kTick);
      if (member.streams[kMoved].received > received && moved.streams[kGroup].opens > opens &&
          moved.streams[kGroup].received > sent)
        break;
    }
    return mesh.time.now() - began;
  }
  void expect_the_bystander_noticed_nothing() {
    const std::array received{bystander.streams[kGroup].received, second.streams[kBystander].received};
    run_for(200ms);
    EXPECT_GT(bystander.streams[kGroup].received, received[0]);
    EXPECT_GT(second.streams[kBystander].received, received[1]);
    EXPECT_EQ(bystander.streams[kGroup].opens + second.streams[kBystander].opens, 2);
    EXPECT_EQ(bystander.endpoint->session(kGroup).resent_generations, 0U);
    EXPECT_EQ(second.endpoint->session(kBystander).resent_generations, 0U);
    EXPECT_THAT(bystander.endpoint->health().failing_links, IsEmpty());
    EXPECT_THAT(moved.states, Not(Contains(SessionState::kInfeasible)));
    EXPECT_EQ(bystander.endpoint->session(kGroup).doubts + moved.endpoint->session(kGroup).doubts, 0U);
  }

  static constexpr Duration kTick = 10ms;
  /// What the group leaves of two seconds, once it has noticed a failure and agreed on an owner.
  static constexpr Duration kTakeover = 900ms;

  VirtualMesh mesh{two_layers()};
  std::list<MemberProcess> processes;
  MemberProcess& first = start(kGroup, 1);
  MemberProcess& second = start(kGroup, 2);
  MemberProcess& third = start(kGroup, 3);
  MemberProcess& moved = start(kMoved);
  MemberProcess& bystander = start(kBystander);
};

TEST_F(Members, EachGetsItsOwnPeersFramesAndTheAnswersToItsOwnQuestions) {
  EXPECT_GT(first.streams[kMoved].received, 0U);
  EXPECT_GT(moved.streams[kGroup].received, 0U);
  EXPECT_THAT(third.endpoint->sessions(), IsEmpty());
  for (const MemberProcess* member : {&first, &second, &third}) {
    for (const auto& [reason, frames] : member->endpoint->counters().dropped_frames) {
      EXPECT_TRUE(frames == 0 || reason == "link_down" || reason == "late") << reason;
    }
  }
  // Only the relay before it can say so this soon.
  std::next(processes.begin(), 8)->kill();
  mesh.time.run_for(30ms);
  for (const MemberProcess* member : {&first, &second})
    EXPECT_THAT(member->endpoint->health().failing_links, Not(IsEmpty()));
  EXPECT_EQ(third.endpoint->counters().dropped_frames.at("unasked"), 0U);
}

TEST_F(Members, AnotherTakesOverFromOneThatDied) {
  first.kill();
  run_for(800ms);
  third.endpoint->set_peers({{kMoved, 2}});
  EXPECT_LT(time_to_serve(third), kTakeover);
  expect_the_bystander_noticed_nothing();
}

TEST_F(Members, OneThatPausesDelaysNoOtherAndTakesNothingBackWhenItWakes) {
  first.pause();
  run_for(800ms);
  second.endpoint->set_peers({{kBystander, 1}, {kMoved, 2}});
  EXPECT_LT(time_to_serve(second), kTakeover);
  run_for(2s);
  first.resume();
  run_for(3s);
  EXPECT_FALSE(first.displaced);
  EXPECT_EQ(second.streams[kMoved].opens, 1);
  EXPECT_EQ(moved.streams[kGroup].opens, 2);
  expect_the_bystander_noticed_nothing();
}

TEST_F(Members, APeerMovesToAndFroWithNoRestart) {
  uint64_t term = 1;
  for (const auto& [from, to] : {std::pair(&first, &third), std::pair(&third, &first), std::pair(&first, &third)}) {
    from->endpoint->set_peers({});
    to->endpoint->set_peers({{kMoved, ++term}});
    EXPECT_LT(time_to_serve(*to), kTakeover);
    EXPECT_FALSE(to->displaced);
  }
  third.endpoint->set_peers({{kMoved, ++term}});
  run_for(1s);
  EXPECT_EQ(third.streams[kMoved].opens, 2) << "a new term alone ends no session";
  expect_the_bystander_noticed_nothing();
}

TEST_F(Members, ASenderShakesHandsAsSoonAsTheNewOwnerWakesIt) {
  first.endpoint->set_peers({});
  third.endpoint->set_peers({{kMoved, 2}});
  // Half a round trip for the wake, two for the handshake, and half for the first bytes.
  run_for(Duration(3 * 60ms + 50ms));
  EXPECT_GT(third.streams[kMoved].received, 0U);
}

TEST_F(Members, ARelayThatHearsLateOfTheNewOwnerLosesNoneOfTheSurplus) {
  std::map<std::pair<wire::PlanId, uint64_t>, int> stripes;
  const auto count = [&](const auto& frame) { ++stripes[{frame.plan, frame.generation.number}]; };
  MemberProcess& next = processes.emplace_back(mesh, kGroup, 4);
  const auto relay = [&](int place) -> MemberProcess& { return *std::next(processes.begin(), 5 + place); };
  for (const int place : {0, 1}) next.connect(relay(place));
  mesh.time.run_for(500ms);
  for (const MemberProcess* member : {&first, &next}) member->endpoint->observe(count);
  run_for(100ms);
  first.endpoint->set_peers({});
  run_for(100ms);
  next.endpoint->set_peers({{kMoved, 2}});
  run_for(300ms);
  next.connect(relay(2));
  run_for(100ms);
  mesh.time.run_for(1s);
  for (const MemberProcess* member : {&first, &next}) member->endpoint->observe({});
  EXPECT_GT(next.streams[kMoved].received, 0U);
  EXPECT_THAT(stripes, ::testing::Each(::testing::Pair(::testing::_, 3)));
}

TEST_F(Members, SymbolsThatNoMemberComesToClaimAreNotKeptForEver) {
  const auto dropped = [&] {
    return std::next(processes.begin(), 5)->relay->counters().dropped_frames.at("link_down");
  };
  first.endpoint->set_peers({});
  run_for(100ms);
  moved.kill();
  mesh.time.run_for(32s);
  ASSERT_GT(dropped(), 0U);
  int frames = 0;
  third.endpoint->observe([&](const auto&) { ++frames; });
  third.endpoint->set_peers({{kMoved, 2}});
  mesh.time.run_for(1s);
  third.endpoint->observe({});
  EXPECT_EQ(frames, 0);
}

TEST_F(Members, AnOwnerThatWasOutbidByMistakeComesBackAsANewIncarnation) {
  third.endpoint->set_peers({{kMoved, 2}});
  time_to_serve(third);
  third.kill();
  EXPECT_LT(time_to_serve(first), 3s);
  EXPECT_FALSE(first.displaced);
}

TEST_F(Members, APeerThatNoOneServesFindsTheBankDown) {
  first.endpoint->set_peers({});
  run_for(5s);
  EXPECT_EQ(moved.endpoint->state(kGroup), SessionState::kPeerDown);
  expect_the_bystander_noticed_nothing();
}

}  // namespace
}  // namespace relaymesh::testing::members_test
