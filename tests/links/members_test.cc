// A relay's links with a bank that has several machines.

#include <gmock/gmock.h>

#include "link/core/handshake.h"
#include "links/link_mesh.h"
#include "protocol/hop/keyring.h"

namespace relaymesh::io {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::LinkLoss;
using wire::MemberLink;

class Members : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(mesh.until([&] { return relay->members.size() == 2 && one->up[kA] && two->up[kA]; }));
  }

  bool reaches(wire::Member member, TestNode& node) {
    const size_t before = node.frames.size();
    relay->links->send(kB, {.head = {member}, .member = member});
    return mesh.until([&] { return node.frames.size() == before + 1 && node.frames.back().view()[0] == member; });
  }

  LinkMesh mesh{2};
  std::unique_ptr<TestNode> relay = mesh.start(kA);
  std::unique_ptr<TestNode> one = mesh.start_member(kB, 1);
  std::unique_ptr<TestNode> two = mesh.start_member(kB, 2);
};

TEST_F(Members, EachHasALinkOfItsOwnAndTheBankIsUpWhileAnyIs) {
  EXPECT_TRUE(reaches(1, *one) && reaches(2, *two));
  EXPECT_TRUE(mesh.carries(*two, kA, *relay));
  EXPECT_EQ(relay->links->statistics().up, 1);
  one.reset();
  ASSERT_TRUE(mesh.until([&] { return relay->members[1] == MemberLink::kDown; }));
  EXPECT_TRUE(reaches(2, *two));
  EXPECT_THAT(relay->losses, IsEmpty());
  two.reset();
  EXPECT_TRUE(mesh.until([&] { return !relay->up[kB]; }));
}

TEST_F(Members, OneThatIsSilentHoldsBackNoOther) {
  one->underlay.deaf = true;
  ASSERT_TRUE(mesh.until([&] {
    while (relay->links->member_writable(kB, 1)) relay->links->send(kB, {.body = noise(100'000, 1), .member = 1});
    return relay->members[1] == MemberLink::kSilent;
  }));
  EXPECT_TRUE(relay->links->member_writable(kB, 2) && reaches(2, *two));
  EXPECT_FALSE(relay->silent[kB]);
  one->underlay.deaf = false;
  EXPECT_TRUE(mesh.until([&] { return relay->members[1] == MemberLink::kUp; }));
}

TEST_F(Members, ANewProcessDisplacesOnlyItsOwnNumber) {
  const auto clone = mesh.start_member(kB, 1);
  ASSERT_TRUE(mesh.until([&] { return clone->up[kA] && !one->losses.empty(); }));
  EXPECT_THAT(one->losses, ElementsAre(LinkLoss::kSuperseded));
  EXPECT_TRUE(reaches(1, *clone) && reaches(2, *two));
  EXPECT_THAT(two->losses, IsEmpty());
  EXPECT_THAT(relay->losses, IsEmpty());
}

TEST_F(Members, ALoneGatewayGivesWayToThemThoughItIsNewer) {
  const auto lone = mesh.start(kB);
  ASSERT_TRUE(mesh.until([&] { return !lone->losses.empty() || !one->losses.empty(); }));
  EXPECT_THAT(lone->losses, ElementsAre(LinkLoss::kSuperseded));
  EXPECT_TRUE(reaches(1, *one) && reaches(2, *two));
  EXPECT_THAT(one->losses, IsEmpty());
  EXPECT_THAT(relay->losses, IsEmpty());
}

TEST_F(Members, ALoneGatewayGivesWayToMembersThatAreDownWhicheverEndDials) {
  one.reset();
  two.reset();
  ASSERT_TRUE(mesh.until([&] { return !relay->up[kB]; }));
  for (const bool relay_dials : {false, true}) {
    const auto lone = mesh.start(kB);
    const Handshake::Step lost = relay_dials ? Handshake::Step::kKnock : Handshake::Step::kChallenge;
    lone->underlay.intercept = [lost](NodeId, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
      const std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
      if (!said || said->step != lost) deliver(datagrams);
    };
    ASSERT_TRUE(mesh.until([&] { return !lone->losses.empty() || relay->up[kB]; }));
    EXPECT_THAT(lone->losses, ElementsAre(LinkLoss::kSuperseded));
    EXPECT_FALSE(relay->up[kB]);
  }
}

TEST_F(Members, ALoneGatewayWithANewKeyServesOnceTheyAreGone) {
  one.reset();
  two.reset();
  Random random = Random::from_seed(9);
  const crypto::Identity key = crypto::Identity::generate(random);
  mesh.map.enrolments[index(kB)].keys.push_back(key.public_key());
  mesh.publish(*relay, kA);
  const auto lone = mesh.start(kB, key);
  ASSERT_TRUE(mesh.until([&] { return lone->up[kA]; }));
  EXPECT_TRUE(mesh.carries(*lone, kA, *relay));
}

TEST_F(Members, OneDisplacesALoneGatewayAtARelayThatNeverKnewThem) {
  relay.reset();
  one->underlay.dark = two->underlay.dark = true;
  relay = mesh.start(kA);
  const auto lone = mesh.start(kB);
  ASSERT_TRUE(mesh.until([&] { return lone->up[kA] && relay->up[kB]; }));
  one->underlay.dark = false;
  ASSERT_TRUE(mesh.until([&] { return one->up[kA] && !lone->losses.empty() && relay->members.contains(1); }));
  EXPECT_THAT(lone->losses, ElementsAre(LinkLoss::kSuperseded));
  EXPECT_TRUE(reaches(1, *one));
}

TEST_F(Members, ARelayCannotHaveOneSignAwayAnother) {
  protocol::Keyring keyring(mesh.snapshot(), mesh.credentials(kA));
  std::optional<Handshake> hello;
  const auto hear_hello = [&](NodeId, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
    const std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
    if (said && said->step == Handshake::Step::kHello) hello = said;
    deliver(datagrams);
  };
  const auto redial = [&](TestNode& member) {
    hello.reset();
    member.underlay.intercept = hear_hello;
    member.links->close(kA, "test");
    EXPECT_TRUE(mesh.until([&] { return hello && member.up[kA]; }));
    member.underlay.intercept = nullptr;
    return hello.value_or(Handshake{});
  };
  const Process second{redial(*two).greeting.incarnation, 2};
  for (const wire::Member named : {0, 1, 2}) {
    relay->underlay.intercept = [&](NodeId, const Datagrams& datagrams, const DatagramShaper::Deliver& deliver) {
      std::optional<Handshake> said = Handshake::decode(datagrams.bytes.view());
      if (!said) return deliver(datagrams);
      if (said->step == Handshake::Step::kChallenge) said->standing = {second.incarnation, named};
      deliver(said->encode(keyring.secrets(kB).front()));
    };
    const crypto::Signature proof = redial(*one).succession.value_or(crypto::Signature{});
    EXPECT_FALSE(keyring.signing_key(kB, kSuccessionPurpose, succession_of(kB, second), proof));
  }
  relay->underlay.intercept = nullptr;
}

TEST_F(Members, ARelayHasNone) {
  relay.reset();
  const auto bank = mesh.start(kB);
  const auto pretender = mesh.start_member(kA, 1);
  EXPECT_TRUE(mesh.until([&] { return bank->links->statistics().failed_handshakes > 0; }));
  EXPECT_FALSE(pretender->up[kB]);
}

}  // namespace
}  // namespace relaymesh::io
