#include "node/key_spreader.h"

#include <gmock/gmock.h>

#include "network/signed_map.h"
#include "support/enrolled_network.h"
#include "support/virtual_time.h"
#include "wire/frames.h"

namespace relaymesh::node {
namespace {

using network::KeyStanding;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// The gateway `east` starts on version 1. Version 2 has revoked the key of `west`.
struct KeySpreaderTest : ::testing::Test, testing::EnrolledNetwork, wire::Links, wire::LinkListener {
  KeySpreaderTest() { start(kEast); }

  void start(NodeId self) {
    spreader.reset();
    member.reset();
    settings = settings_of(self);
    const auto kind = self == kEast ? network::NodeKind::kSite : network::NodeKind::kRelay;
    member = Membership::open(loop, settings, kind).value();
    spreader.emplace(time, *member, *this, *this);
  }

  [[nodiscard]] network::Map revoking(uint64_t version) const {
    network::Map next = map(version);
    network::Enrolment& west = next.enrolments[index(kWest)];
    west.revocations = {{west.keys.at(0), 2}};
    west.former_keys = std::exchange(west.keys, {});
    return next;
  }
  static Buffer root_of(const Bytes& whole) {
    const auto read = std::make_shared<const network::Map>(network::inspect_map(whole).value());
    return network::MapViews(read, Buffer::copy_of(whole)).joined(network::kOutsider);
  }
  [[nodiscard]] Buffer true_root() const { return root_of(network::sign_map(revoking(2), operator_key)); }
  [[nodiscard]] KeyStanding west() const { return member->map()->enrolment(kWest).standing(key(kWest).public_key()); }

  static Buffer joined(const wire::Frame& frame) {
    return flatten(std::array{Buffer::copy_of(frame.head), frame.body});
  }
  void hear(NodeId from, const wire::MapNotice& notice) {
    spreader->on_frame(from, joined(wire::encode(notice)));
    time.run_for(1ms);
  }
  void meet(NodeId neighbour, uint64_t version) {
    spreader->on_link_up(neighbour);
    hear(neighbour, {.version = version});
  }
  void hear_from_west(NodeId by) {
    spreader->on_frame(by,
                       joined(wire::encode(wire::Envelope{.route = {kWest, by, kEast}, .macs = {{}}, .body = {1}})));
  }

  bool writable(NodeId) override { return true; }
  void close(NodeId, std::string_view) override {}
  void send(NodeId to, wire::Frame frame) override {
    const wire::MapNotice notice = wire::parse_map_notice(joined(frame)).value();
    if (notice.wants_root) asked.push_back(to);
    if (!notice.root.empty()) roots_sent.emplace_back(frame.member, notice.root);
    told[to] = notice.version;
    EXPECT_LE(joined(frame).size(), wire::kMaxFrameBytes);
    notices.push_back(notice);
  }
  void on_link_up(NodeId) override {}
  void on_link_down(NodeId, wire::LinkLoss) override {}
  void on_writable(NodeId) override {}
  void on_frame(NodeId, Buffer) override { west_when_heard.push_back(west()); }

  io::EventLoop loop;
  testing::VirtualTime time;
  NodeSettings settings;
  std::unique_ptr<Membership> member;
  std::optional<KeySpreader> spreader;
  std::vector<wire::MapNotice> notices;
  std::vector<NodeId> asked;
  std::map<NodeId, uint64_t> told;
  std::vector<std::pair<wire::Member, Buffer>> roots_sent;
  std::vector<KeyStanding> west_when_heard;
};

TEST_F(KeySpreaderTest, AGatewayOnAnOldMapHearsNoPeerUntilItHasTheNewKeys) {
  meet(kOak, 1);
  hear_from_west(kOak);
  meet(kElm, 2);
  EXPECT_THAT(asked, ElementsAre(kElm));
  time.run_for(2s);
  EXPECT_THAT(west_when_heard, IsEmpty());
  hear(kElm, {.version = 2, .root = true_root()});
  EXPECT_THAT(west_when_heard, ElementsAre(KeyStanding::kRevoked));
  EXPECT_EQ(told[kOak], 2);
  EXPECT_EQ(member->map()->version, 1);

  start(kEast);
  EXPECT_EQ(west(), KeyStanding::kRevoked);
}

TEST_F(KeySpreaderTest, ARevocationSpreadsThoughTheRootOutgrowsAFrame) {
  network::Map large = revoking(2);
  std::vector<network::Node> nodes = large.network.nodes();
  while (nodes.size() < 10'000) {
    nodes.push_back({.name = fmt::format("relay-{}", nodes.size()), .carrier = "many"});
    std::vector<crypto::PublicKey> rotated(13);
    for (crypto::PublicKey& one : rotated) random.fill(one);
    large.enrolments.push_back({nodes.back().name + ":1", {rotated.front()}, {rotated.begin() + 1, rotated.end()}});
  }
  large.network = network::Network(nodes, large.network.links(), large.network.sessions());
  const Buffer root = root_of(network::sign_map(large, operator_key));
  ASSERT_GT(root.size(), wire::kMaxFrameBytes);
  start(kElm);
  member->take_keys(kWest, root);
  meet(kEast, 1);
  hear(kEast, {.version = 1, .wants_root = true});
  const std::vector<wire::MapNotice> from_elm = notices;

  start(kEast);
  ASSERT_EQ(west(), KeyStanding::kAccepted);
  spreader->on_link_up(kElm);
  for (const wire::MapNotice& notice : from_elm) hear(kElm, notice);
  EXPECT_EQ(west(), KeyStanding::kRevoked);
}

TEST_F(KeySpreaderTest, AGatewayOnTheNewestMapWaitsOnlyForMoreThanZUplinks) {
  meet(kOak, 1);
  hear_from_west(kOak);
  EXPECT_THAT(west_when_heard, IsEmpty());
  meet(kElm, 1);
  EXPECT_THAT(west_when_heard, ElementsAre(KeyStanding::kAccepted));
  EXPECT_THAT(asked, IsEmpty());
}

TEST_F(KeySpreaderTest, NeitherSilenceNorAFalseClaimKeepsAGatewayWaitingForLong) {
  meet(kOak, 1);
  hear_from_west(kOak);
  time.run_for(KeySpreader::kUplinksTime + 200ms);
  EXPECT_EQ(west_when_heard.size(), 1);

  start(kEast);
  meet(kOak, 1);
  hear_from_west(kOak);
  for (uint64_t claim = 2; claim < 50; ++claim) {
    meet(kElm, claim);
    time.run_for(100ms);
  }
  EXPECT_EQ(west_when_heard.size(), 2);
}

TEST_F(KeySpreaderTest, TakesOnlyKeysThatTheOperatorSignedForThisMeshAndThatItAskedFor) {
  network::Map moved = revoking(2);
  std::vector<network::Node> nodes = moved.network.nodes();
  std::swap(nodes[3], nodes[4]);
  moved.network = network::Network(nodes, {}, {});
  for (const Buffer& root :
       {root_of(network::sign_map(revoking(2), stranger)), root_of(network::sign_map(revoking(1), operator_key)),
        root_of(network::sign_map(moved, operator_key)), true_root().slice(0, 200)}) {
    meet(kOak, 2);
    time.run_for(KeySpreader::kCoordinatorsTime + 1ms);
    hear(kOak, {.version = 2, .root = root});
  }
  EXPECT_EQ(asked.size(), 4);
  hear(kOak, {.version = 2, .root = true_root()});
  EXPECT_EQ(west(), KeyStanding::kAccepted);
}

TEST_F(KeySpreaderTest, ALiarThatKeepsRaisingItsClaimGetsOnlyItsTurn) {
  start(kOak);
  meet(kEast, 3);
  meet(kWest, 2);
  for (uint64_t claim = 4; claim < 55; ++claim) {
    hear(kEast, {.version = claim});
    time.run_for(100ms);
  }
  EXPECT_EQ(std::ranges::count(asked, kWest), 1);
  EXPECT_LE(std::ranges::count(asked, kEast), 2);
}

TEST_F(KeySpreaderTest, AsksAgainUntilItHasTheKeys) {
  start(kOak);
  meet(kEast, 2);
  time.run_for(30s);
  EXPECT_GE(asked.size(), 2);
  EXPECT_LE(asked.size(), 4);

  hear(kEast, {.version = 2, .root = true_root().slice(0, 200)});
  asked.clear();
  time.run_for(1min);
  EXPECT_THAT(asked, IsEmpty());
  time.run_for(2min);
  hear(kEast, {.version = 2, .root = true_root()});
  EXPECT_EQ(west(), KeyStanding::kRevoked);

  asked.clear();
  time.run_for(10min);
  EXPECT_THAT(asked, IsEmpty());
}

TEST_F(KeySpreaderTest, ARootCostsNothingWhileTheCoordinatorDoesItsJob) {
  start(kOak);
  meet(kEast, 2);
  time.run_for(KeySpreader::kCoordinatorsTime / 2);
  settings.map_file = write(settings.map_file.filename(), as_text(sign(revoking(2)).view()));
  member->reload();
  time.run_for(1min);
  EXPECT_THAT(asked, IsEmpty());
  EXPECT_EQ(told[kEast], 2);
}

TEST_F(KeySpreaderTest, ANodeThatRotatesItsKeyAsksAtOnceButNoMoreOften) {
  start(kOak);
  network::Map rotating = map(2);
  rotating.enrolments[index(kOak)].keys.push_back(stranger.public_key());
  settings.map_file = write(settings.map_file.filename(), as_text(sign(rotating).view()));
  member->reload();
  meet(kEast, 3);
  EXPECT_THAT(asked, ElementsAre(kEast));
  for (uint64_t claim = 4; claim < 100; ++claim) hear(kEast, {.version = claim});
  EXPECT_EQ(asked.size(), 1);
}

TEST_F(KeySpreaderTest, GivesAMemberTheRootWithNoPriceAndNotWithoutEnd) {
  start(kOak);
  for (int dial = 0; dial < 100; ++dial) {
    spreader->on_member(kEast, 2, wire::MemberLink::kUp);
    hear(kEast, {.member = 2, .wants_root = true});
    spreader->on_member(kEast, 2, wire::MemberLink::kDown);
  }
  ASSERT_EQ(roots_sent.size(), 16);
  EXPECT_EQ(roots_sent[0].first, 2);
  EXPECT_THAT(network::inspect_map(roots_sent[0].second.view())->network.links(), IsEmpty());
}

TEST_F(KeySpreaderTest, UnderAQuorumItAsksAtOnce) {
  start(kOak);
  std::ignore = write("operator.pub", fmt::format("{}\n{}\nthreshold 2", to_hex(operator_key.public_key()),
                                                  to_hex(stranger.public_key())));
  member->take_keys(kWest, root_of(network::countersign_map(sign(map(2)).view(), crypto::Signer(stranger)).value()));
  meet(kEast, 3);
  time.run_for(1100ms);
  EXPECT_THAT(asked, ElementsAre(kEast));
}

TEST_F(KeySpreaderTest, KeysThatAThiefSignedEndWithTheThiefsKey) {
  meet(kOak, UINT64_MAX);
  hear(kOak, {.version = UINT64_MAX, .root = root_of(network::sign_map(revoking(UINT64_MAX), operator_key))});
  EXPECT_EQ(member->keys_version(), UINT64_MAX);
  std::ignore = write("operator.pub", to_hex(stranger.public_key()));
  member->reload();
  EXPECT_EQ(member->keys_version(), 1);
  EXPECT_EQ(west(), KeyStanding::kAccepted);
}

}  // namespace
}  // namespace relaymesh::node
