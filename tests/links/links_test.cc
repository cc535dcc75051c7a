// Links between nodes on loopback: their making, their frames and their end.

#include <gmock/gmock.h>

#include "link/core/connection.h"
#include "link/core/handshake.h"
#include "link/udp_socket.h"
#include "links/link_mesh.h"
#include "protocol/hop/keyring.h"

namespace relaymesh::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using wire::LinkLoss;

class Links : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(all_up()); }

  bool until(const std::function<bool()>& condition) { return mesh.until(condition); }
  bool all_up() {
    return until([&] { return a->up[kB] && a->up[kC] && b->up[kA] && b->up[kC] && c->up[kA] && c->up[kB]; });
  }
  std::shared_ptr<UdpSocket> stranger_to(NodeId id) {
    return UdpSocket::dial(address_of(mesh.map.enrolment(id).address), std::nullopt, true).value();
  }

  LinkMesh mesh{3, GetParam()};
  std::unique_ptr<TestNode> a = mesh.start(kA);
  std::unique_ptr<TestNode> b = mesh.start(kB);
  std::unique_ptr<TestNode> c = mesh.start(kC);
};

INSTANTIATE_TEST_SUITE_P(Threads, Links, testing::Values(0, 2));

TEST(LinksStartingTogether, EachPairSettlesOnOneConnection) {
  LinkMesh mesh(8);
  std::vector<std::unique_ptr<TestNode>> nodes;
  for (uint16_t i = 0; i < 8; ++i) nodes.push_back(mesh.start(NodeId{i}));
  ASSERT_TRUE(mesh.until(
      [&] { return std::ranges::all_of(nodes, [](const auto& node) { return node->links->statistics().up == 7; }); }));
  run_for(mesh.loop, 1200ms);
  for (const auto& node : nodes) {
    EXPECT_THAT(node->losses, IsEmpty());
    EXPECT_EQ(node->links->statistics().connections, 7);
    EXPECT_EQ(node->links->statistics().failed_handshakes, 0);
  }
}

TEST_P(Links, CarryFramesOfEveryShapeInOrder) {
  std::vector<Buffer> sent;
  for (const size_t size : {1UL, 2UL, 127UL, 128UL, 16'383UL, 16'384UL, 65'530UL, 130'000UL, wire::kMaxFrameBytes}) {
    for (const size_t head : {0UL, 1UL, size / 2, size}) {
      ASSERT_TRUE(until([&] { return a->links->writable(kB); }));
      a->links->send(kB, frame_of(sent.emplace_back(noise(size, sent.size())), head));
    }
  }
  ASSERT_TRUE(until([&] { return b->frames.size() == sent.size(); }));
  for (size_t i = 0; i < sent.size(); ++i) EXPECT_TRUE(std::ranges::equal(b->frames[i].view(), sent[i].view())) << i;
}

TEST_P(Links, AStalledNeighbourHoldsBackOnlyItsOwnLink) {
  b->underlay.deaf = true;
  const Buffer bytes = noise(50'000, 1);
  size_t sent = 0;
  for (int round = 0; round < 20; ++round) {
    for (; a->links->writable(kB); ++sent) a->links->send(kB, frame_of(bytes, 40));
    run_for(mesh.loop, 2ms);
  }
  EXPECT_LT(sent * bytes.size(), LinkTerms::window_for(10'000, 0s));
  EXPECT_TRUE(mesh.carries(*a, kC, *c));

  for (; a->links->writable(kB); ++sent) a->links->send(kB, frame_of(bytes, 40));
  a->writable_calls = 0;
  b->underlay.deaf = false;
  EXPECT_TRUE(until([&] { return a->writable_calls > 0 && b->frames.size() == sent; }));
}

TEST_P(Links, SmallFramesThatAreMuchWorkKeepNoOtherLinkWaiting) {
  std::optional<size_t> place;
  b->work = [&](NodeId from) {
    if (from == kC) return void(place = b->frames.size());
    if (b->frames.size() == 1) c->links->send(kB, frame_of(noise(50, 2), 50));
    std::this_thread::sleep_for(1ms);
  };
  for (int i = 0; i < 200; ++i) a->links->send(kB, frame_of(noise(100, 1), 100));
  ASSERT_TRUE(until([&] { return b->frames.size() == 201; }));
  EXPECT_LT(place, 20);
}

TEST_P(Links, SayForHowLongFramesHaveWaitedForASlowCore) {
  Duration longest{};
  b->work = [&](NodeId) {
    longest = std::max(longest, b->links->measures(kA).unread_for);
    std::this_thread::sleep_for(1ms);
  };
  for (int i = 0; i < 200; ++i) a->links->send(kB, frame_of(noise(100, 1), 100));
  ASSERT_TRUE(until([&] { return b->frames.size() == 200; }));
  EXPECT_GT(longest, 50ms);
  EXPECT_TRUE(until([&] { return b->links->measures(kA).unread_for == 0s; }));
}

TEST_P(Links, GiveUpANeighbourRatherThanQueueWithoutBound) {
  b->underlay.deaf = true;
  const Buffer bytes = noise(1'000'000, 1);
  for (int i = 0; i < 100; ++i) a->links->send(kB, frame_of(bytes, 40));
  EXPECT_TRUE(until([&] { return !a->losses.empty(); }));
  EXPECT_LT(a->underlay.sent_bytes, 20'000'000);
  EXPECT_TRUE(a->links->measures(kB).dials_unanswered) << "nothing shows that it has gone";
}

TEST_P(Links, AShaperMayUseItsSocketsAfterTheLinksAreGone) {
  std::vector<Task> held;
  a->underlay.intercept = [&](NodeId, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
    held.emplace_back([=] { deliver(datagrams); });
  };
  a->links.reset();
  for (const Task& deliver : held) deliver();
  EXPECT_TRUE(until([&] { return !b->up[kA] && !c->up[kA]; }));
}

TEST_P(Links, CloseEndsOneLinkLaterAndItComesBack) {
  b->links->send(kA, frame_of(noise(10, 1), 10));
  a->links->close(kB, "malformed");
  EXPECT_TRUE(a->up[kB]);
  ASSERT_TRUE(until([&] { return !a->losses.empty() && !b->losses.empty(); }));
  ASSERT_TRUE(all_up());
  EXPECT_THAT(a->frames, IsEmpty());
  EXPECT_THAT(c->losses, IsEmpty());
  EXPECT_TRUE(mesh.carries(*b, kA, *a));
}

TEST_P(Links, HideAFrameAndDeliverItOnceAndUnchangedWhateverThePathDoes) {
  const Buffer bytes = noise(300, 1);
  std::string seen;
  a->underlay.intercept = [&](NodeId, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
    seen += as_text(datagrams.bytes.view());
    Buffer changed = Buffer::copy_of(datagrams.bytes.view());
    changed.writable()[changed.size() / 2] ^= 1;
    for (const Buffer& version : {changed, datagrams.bytes, datagrams.bytes}) deliver({version, datagrams.each});
  };
  a->links->send(kB, frame_of(bytes, 100));
  ASSERT_TRUE(mesh.carries(*a, kB, *b));
  ASSERT_EQ(b->frames.size(), 2);
  EXPECT_EQ(as_text(b->frames[0].view()), as_text(bytes.view()));
  for (const size_t at : {0, 200}) EXPECT_EQ(seen.find(as_text(bytes.view().subspan(at, 8))), std::string::npos);
  EXPECT_THAT(b->losses, IsEmpty());
  a->underlay.intercept = nullptr;
}

TEST_P(Links, ComeBackAfterARestartAndAfterADarkPath) {
  b.reset();
  ASSERT_TRUE(until([&] { return !a->up[kB] && !c->up[kB]; }));
  b = mesh.start(kB);
  b->underlay.dark = true;
  run_for(mesh.loop, 100ms);
  EXPECT_FALSE(a->up[kB]);
  b->underlay.dark = false;
  ASSERT_TRUE(all_up());
  EXPECT_TRUE(mesh.carries(*a, kB, *b));
}

TEST_P(Links, AKilledNeighbourIsFoundByIcmpAndCostsTheOtherLinksNothing) {
  b->underlay.dark = true;
  b.reset();
  size_t sent = 0;
  const Buffer bytes = noise(20'000, 1);
  ASSERT_TRUE(until([&] {
    for (const NodeId id : {kB, kC}) a->links->send(id, frame_of(bytes, 40));
    ++sent;
    return !a->up[kB];
  }));
  EXPECT_THAT(a->report(kB).trouble, HasSubstr("nothing listens"));
  EXPECT_FALSE(a->links->measures(kB).dials_unanswered);
  EXPECT_TRUE(until([&] { return c->frames.size() == sent; }));
  EXPECT_EQ(a->losses.size(), 1);
  b = mesh.start(kB);
  EXPECT_TRUE(all_up());
}

TEST_P(Links, ASilentNeighbourIsReportedAndKeepsItsFrames) {
  b->underlay.deaf = true;
  a->links->send(kB, frame_of(noise(100, 1), 10));
  ASSERT_TRUE(until([&] { return a->silent[kB]; }));
  b->underlay.deaf = false;
  ASSERT_TRUE(until([&] { return !a->silent[kB] && b->frames.size() == 1; }));
  EXPECT_THAT(a->losses, IsEmpty());
}

/// As when they are starved in turn: each answers a knock sooner than it gets through the link's own backlog.
TEST_P(Links, EndsThatBothFindALinkSilentKeepItAndItsFrames) {
  constexpr int kChallenges = 6;
  std::map<NodeId, int> challenges;
  for (TestNode* node : {a.get(), b.get()}) {
    node->underlay.intercept = [&](NodeId to, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
      const std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
      if (said && said->step == Handshake::Step::kChallenge) ++challenges[to];
      if (said || to == kC) deliver(datagrams);
    };
  }
  a->links->send(kB, frame_of(noise(100'000, 1), 10));
  b->links->send(kA, frame_of(noise(100'000, 2), 10));
  EXPECT_TRUE(until([&] { return !a->losses.empty() || std::min(challenges[kA], challenges[kB]) >= kChallenges; }));
  a->underlay.intercept = b->underlay.intercept = nullptr;
  ASSERT_THAT(a->losses, IsEmpty());
  EXPECT_TRUE(until([&] { return a->frames.size() == 1 && b->frames.size() == 1; }));
  EXPECT_THAT(a->losses, IsEmpty());
  EXPECT_THAT(b->losses, IsEmpty());
}

/// A caller of 0.3.0 does not read which link a challenge names, and so says hello.
TEST_P(Links, AHelloThatWaitedOutAPauseLeavesAWorkingLinkAlone) {
  const crypto::Key secret = protocol::Keyring(mesh.snapshot(), mesh.credentials(kA)).secrets(kB).front();
  std::optional<Task> hello;
  b->underlay.intercept = [&](NodeId to, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
    std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
    if (to != kA || !said || said->step != Handshake::Step::kChallenge) return;
    said->link.reset();
    deliver(said->encode(secret));
  };
  a->underlay.intercept = [&](NodeId, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
    const std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
    if (!said || said->step != Handshake::Step::kHello) return deliver(datagrams);
    hello = [=] { deliver(datagrams); };
  };
  a->links->send(kB, frame_of(noise(100, 1), 10));
  ASSERT_TRUE(until([&] { return hello.has_value(); }));
  b->underlay.intercept = nullptr;
  ASSERT_TRUE(until([&] { return !a->silent[kB] && !b->silent[kA]; }));
  a->underlay.intercept = nullptr;
  hello.value_or([] {})();
  run_for(mesh.loop, 20ms);
  EXPECT_THAT(b->losses, IsEmpty());
}

TEST_P(Links, ACloneSupersedesTheOldProcess) {
  const auto clone = mesh.start(kB, {}, "127.0.0.1:0");
  ASSERT_TRUE(until([&] { return clone->up[kA] && clone->up[kC] && b->losses.size() == 2; }));
  run_for(mesh.loop, 200ms);
  EXPECT_THAT(b->losses, ElementsAre(LinkLoss::kSuperseded, LinkLoss::kSuperseded));
  EXPECT_THAT(clone->losses, IsEmpty());
  EXPECT_TRUE(mesh.carries(*a, kB, *clone));
}

TEST_P(Links, AnOldProcessThatMissedItsNoticeIsToldWhenItDials) {
  const auto clone = mesh.start(kB, {}, "127.0.0.1:0");
  b->underlay.deaf = true;
  ASSERT_TRUE(until([&] { return clone->up[kA] && clone->up[kC]; }));
  run_for(mesh.loop, 20ms);
  b->underlay.deaf = false;
  for (const NodeId id : {kA, kC}) b->links->close(id, "test");
  ASSERT_TRUE(until([&] { return std::ranges::count(b->losses, LinkLoss::kSuperseded) == 2; }));
  EXPECT_THAT(clone->losses, IsEmpty());
}

TEST_P(Links, ANeighboursWordAloneSupersedesNoOne) {
  const crypto::Key secret = protocol::Keyring(mesh.snapshot(), mesh.credentials(kA)).secrets(kB).front();
  int dismissals = 0;
  a->underlay.intercept = [&](NodeId to, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
    std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
    if (to != kB || !said) return deliver(datagrams);
    if (said->step != Handshake::Step::kChallenge) return;
    said->step = Handshake::Step::kDismissal;
    if (++dismissals % 2 == 0) said->succession = mesh.keys[index(kA)].sign(kSuccessionPurpose, succession_of(kB, {1}));
    deliver(said->encode(secret));
  };
  a->links->close(kB, "test");
  ASSERT_TRUE(until([&] { return dismissals >= 3 && b->report(kA).trouble.starts_with("it has a link"); }));
  EXPECT_TRUE(b->links->measures(kA).dials_unanswered) << "a dismissal shows no failure of the neighbour";
  a->underlay.intercept = nullptr;
  ASSERT_TRUE(all_up());
  EXPECT_THAT(b->losses, ElementsAre(LinkLoss::kClosed));
}

TEST_P(Links, AnotherKeyCannotPassForANeighbour) {
  const auto impostor = mesh.start(kB, mesh.keys[index(kC)], "127.0.0.1:0");
  ASSERT_TRUE(until([&] { return a->links->statistics().failed_handshakes > 0; }));
  EXPECT_FALSE(impostor->up[kA]);
  EXPECT_THAT(a->losses, IsEmpty());
  EXPECT_TRUE(mesh.carries(*a, kB, *b));
}

TEST_P(Links, CallersWithoutAKeyGetNoAnswerAndKeepNoLinkDown) {
  const std::array strangers = {stranger_to(kA), stranger_to(kB)};
  const auto flood = [&] {
    for (uint16_t i = 0; i < 40; ++i) {
      const Handshake claim{.step = i % 4 < 2 ? Handshake::Step::kKnock : Handshake::Step::kHello,
                            .from = NodeId(i < 36 ? 1 - i % 2 : 999),
                            .to = NodeId(i % 2),
                            .nonce = i,
                            .greeting = {.incarnation = 1}};
      strangers[i % 2]->send(claim.encode({}));
      strangers[i % 2]->send(Datagrams::one(noise(1 + i, i)));
    }
  };
  for (size_t breaks = 1; breaks <= 3; ++breaks) {
    flood();
    a->links->close(kB, "test");
    ASSERT_TRUE(until([&] { return flood(), b->losses.size() == breaks && a->up[kB] && b->up[kA]; }));
  }
  EXPECT_GT(a->links->statistics().failed_handshakes, 60);
  for (const auto& stranger : strangers) {
    stranger->read([&] { return mesh.loop.now(); }, [](const Arrival&, const Flow&) { ADD_FAILURE(); });
  }
  EXPECT_THAT(c->losses, IsEmpty());
}

TEST_P(Links, AReplayedHandshakeMakesNoLinkAndBreaksNone) {
  std::vector<Task> replays;
  for (TestNode* node : {a.get(), b.get()}) {
    node->underlay.intercept = [&](NodeId to, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
      deliver(datagrams);
      replays.emplace_back([=, stranger = stranger_to(to)] { deliver(datagrams), stranger->send(datagrams); });
    };
  }
  for (size_t breaks = 1; breaks <= 3; ++breaks) {
    a->links->close(kB, "test");
    ASSERT_TRUE(until([&] { return b->losses.size() == breaks && a->up[kB] && b->up[kA]; }));
  }
  a->underlay.intercept = b->underlay.intercept = nullptr;
  for (const Task& replay : replays) replay();
  EXPECT_TRUE(mesh.carries(*a, kB, *b) && mesh.carries(*b, kA, *a));
  EXPECT_EQ(a->losses.size() + b->losses.size(), 6);
}

TEST_P(Links, ANeighbourOfAnotherVersionIsNamedAsSuch) {
  const crypto::Key secret = protocol::Keyring(mesh.snapshot(), mesh.credentials(kA)).secrets(kB).front();
  a->underlay.intercept = [&](NodeId to, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
    std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
    if (to != kB || !said) return deliver(datagrams);
    said->oldest_version = said->newest_version = 99;
    deliver(said->encode(secret));
  };
  a->links->close(kB, "test");
  EXPECT_TRUE(until([&] { return b->report(kA).trouble.starts_with("it speaks wire versions 99 to 99"); }));
  EXPECT_FALSE(b->up[kA]);
  a->underlay.intercept = nullptr;
}

TEST_P(Links, ANeighbourThatIsTooOldIsNamedAndGetsNoLinkUntilItIsUpgraded) {
  const crypto::Key secret = protocol::Keyring(mesh.snapshot(), mesh.credentials(kA)).secrets(kB).front();
  // Whichever of the two dials, the other end is refused.
  for (const auto& [too_old, old_id, other, other_id] :
       {std::tuple(a.get(), kA, b.get(), kB), {b.get(), kB, a.get(), kA}}) {
    too_old->underlay.intercept = [&secret, target = other_id](NodeId to, const Datagrams& datagrams,
                                                               const DatagramShaper::Deliver& deliver) {
      std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
      if (to != target || !said) return deliver(datagrams);
      said->is_terse = false;
      deliver(said->encode(secret));
    };
    too_old->links->close(other_id, "test");
    EXPECT_TRUE(
        until([node = other, id = old_id] { return node->report(id).trouble.ends_with("upgrade it to 0.7.0 first"); }));
    EXPECT_FALSE(other->up[old_id]);
    too_old->underlay.intercept = nullptr;
    ASSERT_TRUE(all_up());
  }
}

TEST_P(Links, ANewMapRevokesAndRestoresOneNodeAndTouchesNoOtherLink) {
  mesh.map.enrolments[index(kB)].keys.clear();
  mesh.publish(*a, kA);
  ASSERT_TRUE(until([&] { return !b->up[kA] && a->links->statistics().failed_handshakes > 0; }));
  EXPECT_FALSE(a->up[kB]);

  Random random = Random::from_seed(9);
  mesh.keys[index(kB)] = crypto::Identity::generate(random);
  mesh.map.enrolments[index(kB)].keys = {mesh.keys[index(kB)].public_key()};
  mesh.publish(*a, kA);
  mesh.publish(*b, kB);
  mesh.publish(*c, kC);
  ASSERT_TRUE(until([&] { return !c->losses.empty(); }));
  ASSERT_TRUE(all_up());
  EXPECT_EQ(a->losses.size(), 1);
  EXPECT_EQ(c->losses.size(), 1);
}

/// B takes a second key, and then a map drops its first.
class Rotation : public Links {
 protected:
  void SetUp() override {
    Links::SetUp();
    enrolment.keys = {old_key.public_key(), new_key.public_key()};
    publish();
    enrolment.keys = {new_key.public_key()};
    enrolment.former_keys = {old_key.public_key()};
  }
  void publish() {
    mesh.publish(*a, kA);
    b->links->set_map(mesh.snapshot(), {kB, {old_key, new_key}});
  }
  /// Whether A would still keep the link if the old key were revoked.
  bool rests_on_new_key() {
    enrolment.revocations = {{old_key.public_key()}};
    mesh.publish(*a, kA);
    return a->links->writable(kB);
  }
  void count_renewals() {
    b->underlay.intercept = [this](NodeId, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
      renewals += Handshake::decode(datagrams.bytes.view()).value_or(Handshake{}).step == Handshake::Step::kRenewal;
      deliver(datagrams);
    };
  }
  void TearDown() override { b->underlay.intercept = nullptr; }

  Random random = Random::from_seed(9);
  crypto::Identity old_key = mesh.keys[index(kB)];
  crypto::Identity new_key = crypto::Identity::generate(random);
  network::Enrolment& enrolment = mesh.map.enrolments[index(kB)];
  int renewals = 0;
};

INSTANTIATE_TEST_SUITE_P(NoThreads, Rotation, testing::Values(0));

TEST_P(Rotation, KeepsTheLinkAndItsFramesThoughTheOwnerGetsTheMapLate) {
  count_renewals();
  a->links->send(kB, frame_of(noise(3'000'000, 1), 10));
  mesh.publish(*a, kA);
  ASSERT_TRUE(until([&] { return renewals > 0 && b->frames.size() == 1; }));
  publish();
  ASSERT_TRUE(until([&, before = renewals] { return renewals > before; }));
  ASSERT_TRUE(mesh.carries(*b, kA, *a));
  EXPECT_TRUE(rests_on_new_key());
  EXPECT_EQ(a->losses.size() + b->losses.size(), 0);
}

TEST_P(Rotation, AnOldProcessThatSleptThroughItIsSupersededUnderTheNewKey) {
  b->underlay.dark = b->underlay.deaf = true;
  enrolment.keys = {old_key.public_key(), new_key.public_key()};
  const auto clone = mesh.start(kB, {}, "127.0.0.1:0");
  ASSERT_TRUE(until([&] { return clone->up[kA]; }));
  enrolment.keys = {new_key.public_key()};
  clone->links->set_map(mesh.snapshot(), {kB, {new_key}});
  b->links->set_map(mesh.snapshot(), {kB, {new_key}});
  mesh.publish(*a, kA);
  b->links->close(kA, "test");
  b->underlay.dark = b->underlay.deaf = false;
  EXPECT_TRUE(until([&] { return std::ranges::count(b->losses, LinkLoss::kSuperseded) > 0; }));
  EXPECT_TRUE(clone->up[kA]);
}

TEST_P(Rotation, TheOldKeyAloneRenewsNothing) {
  count_renewals();
  mesh.publish(*a, kA);
  ASSERT_TRUE(until([&] { return renewals > 0; }));
  ASSERT_TRUE(mesh.carries(*b, kA, *a));
  EXPECT_FALSE(rests_on_new_key());
}

}  // namespace
}  // namespace relaymesh::io
