#include "group/network/member_network.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <list>
#include <thread>

#include "group/network/member_connection.h"
#include "io/acceptor.h"
#include "io/run_until.h"
#include "io/socket_stream.h"
#include "support/enrolled_network.h"
#include "support/loopback_map.h"
#include "support/thread_shortage.h"

namespace relaymesh::node {
namespace {

using group::MemberId;

group::Parcel parcel_of(const Bytes& bytes, group::Channel channel = group::kApiChannel) {
  const Buffer whole = Buffer::copy_of(bytes);
  return {channel, {whole.slice(0, bytes.size() / 3), whole.slice(bytes.size() / 3)}};
}

struct Machine {
  Machine(io::EventLoop& loop, const NodeSettings& settings, MemberId member, const std::string& listen = "127.0.0.1:0")
      : membership(Membership::open(loop, settings, network::NodeKind::kSite).value()),
        network(MemberNetwork::listen(loop, {member, listen}, *membership).value()) {
    network->start(
        {[this](MemberId from, const Buffer& message) { heard.emplace_back(from, to_bytes(message.view())); },
         [this](MemberId from) { hung_up.push_back(from); }});
  }

  std::vector<std::pair<MemberId, Bytes>> heard;
  std::vector<MemberId> hung_up;
  std::unique_ptr<Membership> membership;
  std::unique_ptr<MemberNetwork> network;
};

struct MemberNetworkTest : ::testing::Test, testing::EnrolledNetwork {
  /// Sends until something arrives, and then waits until all that was sent has.
  bool connects(const Machine& from, MemberId to, Machine& other) {
    const auto arrives = [&](const Bytes& message) {
      from.network->send(to, parcel_of(message));
      io::run_for(loop, 5ms);
      return !other.heard.empty();
    };
    if (!io::run_until(loop, [&] { return arrives({1}); })) return false;
    from.network->send(to, parcel_of({2}));
    const bool ended = io::run_until(loop, [&] { return other.heard.back().second == Bytes{2}; });
    other.heard.clear();
    return ended;
  }

  io::EventLoop loop;
  NodeSettings east = settings_of(kEast);
  std::optional<Machine> one{std::in_place, loop, east, 1};
  std::optional<Machine> two{std::in_place, loop, east, 2};
};

TEST_F(MemberNetworkTest, CarriesMessagesOfEverySizeInOrder) {
  one->network->set_members({{2, two->network->address()}});
  ASSERT_TRUE(connects(*one, 2, *two));
  std::vector<std::pair<MemberId, Bytes>> sent;
  for (const size_t size : {size_t{0}, size_t{1}, group::kMaxMessageBytes, size_t{16'381}, size_t{0}})
    sent.emplace_back(1, Bytes(size, size % 251));
  for (uint8_t number = 0; number < 200; ++number) sent.emplace_back(1, Bytes{number});
  for (const auto& [from, message] : sent) one->network->send(2, parcel_of(message));
  ASSERT_TRUE(io::run_until(loop, [&] { return two->heard.size() == sent.size(); }));
  EXPECT_TRUE(two->heard == sent);
}

TEST_F(MemberNetworkTest, AShortMessageOvertakesAnotherChannelsBulk) {
  const BankKeys bank{io::TlsContext::for_node(key(kEast)), {key(kEast).public_key()}};
  std::vector<size_t> sizes;
  const MemberConnection::Events events{[] {}, [&](const Buffer& message) { sizes.push_back(message.size()); },
                                        [](const std::string& reason) { ADD_FAILURE() << reason; }};
  std::optional<MemberConnection> hearer;
  const auto acceptor = io::Acceptor::listen(loop, "127.0.0.1:0").value();
  acceptor->start([&](Descriptor socket) {
    hearer.emplace(loop, bank, io::TlsSide::kServer,
                   std::make_unique<io::SocketStream>(loop, std::move(socket), io::SocketOptions{}), events);
  });
  one->network->set_members({{2, acceptor->address()}});
  ASSERT_TRUE(io::run_until(loop, [&] { return !sizes.empty(); })) << "no greeting came";
  sizes.clear();

  constexpr size_t kBulkMessages = 400;
  const group::Parcel bulk = parcel_of(Bytes(256 * 1024), group::channel_of(0));
  for (size_t sent = 0; sent < kBulkMessages; ++sent) one->network->send(2, bulk);
  one->network->send(2, parcel_of({9}, group::channel_of(1)));
  io::EventLoop aside;
  ASSERT_TRUE(io::run_until(aside, [&] { return one->network->wait_to_send(2) > 0s; }));
  ASSERT_TRUE(io::run_until(loop, [&] { return sizes.size() == kBulkMessages + 1; }));
  EXPECT_LT(std::ranges::find(sizes, 1U) - sizes.begin(), kBulkMessages / 2);
  EXPECT_TRUE(io::run_until(loop, [&] { return one->network->wait_to_send(2) == 0s; }));
}

/// Timers run in each turn, and would take the sender for dead.
TEST_F(MemberNetworkTest, HearsAMemberWithinAFewTurnsHoweverManyRequestsAreReady) {
  one->network->set_members({{2, two->network->address()}});
  ASSERT_TRUE(connects(*one, 2, *two));
  constexpr int kRequests = 60;
  int served = 0;
  std::list<Descriptor> sockets;
  std::list<io::Watch> requests;
  // Each takes a whole turn, as on a machine that is short of processors.
  const auto serve = [&](bool, bool) {
    if (!two->heard.empty()) return loop.stop();
    if (served++ == 0) one->network->send(2, parcel_of({7}));
    std::this_thread::sleep_for(11ms);
  };
  for (int request = 0; request < kRequests; ++request)
    requests.emplace_back(loop, sockets.emplace_back(eventfd(1, EFD_CLOEXEC)).get(), serve).want(true, false);
  loop.run();
  EXPECT_LT(served, kRequests / 2);
}

TEST_F(MemberNetworkTest, TellsOfAHangUpAndCallsAMemberThatReturns) {
  const ReservedPort port;
  const std::string& address = port.address();
  two.emplace(loop, east, 2, address);
  one->network->set_members({{2, address}});
  ASSERT_TRUE(connects(*one, 2, *two));
  two.emplace(loop, east, 2, address);
  ASSERT_TRUE(connects(*one, 2, *two));
  one.reset();
  ASSERT_TRUE(io::run_until(loop, [&] { return !two->hung_up.empty(); }));
  EXPECT_EQ(two->hung_up.back(), 1);
}

TEST_F(MemberNetworkTest, NeitherHearsNorTellsAnotherBankOrTheWrongMember) {
  Machine west(loop, settings_of(kWest), 3);
  const Machine three(loop, east, 3);
  west.network->set_members({{2, two->network->address()}});
  three.network->set_members({{4, two->network->address()}});
  one->network->set_members({{2, two->network->address()}, {3, west.network->address()}});
  for (int round = 0; round < 50; ++round) {
    west.network->send(2, parcel_of({7}));
    three.network->send(4, parcel_of({7}));
    one->network->send(3, parcel_of({7}));
    io::run_for(loop, 10ms);
  }
  EXPECT_THAT(two->heard, ::testing::IsEmpty());
  EXPECT_THAT(west.heard, ::testing::IsEmpty());
  EXPECT_TRUE(connects(*one, 2, *two));
}

TEST_F(MemberNetworkTest, ARotationKeepsAConnectionAndARevocationEndsIt) {
  one->network->set_members({{2, two->network->address()}});
  ASSERT_TRUE(connects(*one, 2, *two));
  network::Map next = map(2);
  next.enrolments[0] = {.address = "h:1", .keys = {stranger.public_key()}, .former_keys = {key(kEast).public_key()}};
  const auto hand_over = [&] {
    std::ignore = write("first.map", as_text(sign(next).view()));
    two->membership->reload();
  };
  hand_over();
  ASSERT_TRUE(connects(*one, 2, *two));
  EXPECT_THAT(two->hung_up, ::testing::IsEmpty());
  next.version = 3;
  next.enrolments[0].revocations = {{key(kEast).public_key(), 3}};
  hand_over();
  EXPECT_TRUE(io::run_until(loop, [&] { return !two->hung_up.empty(); }));
}

TEST_F(MemberNetworkTest, NeedsNoThread) {
  const testing::ThreadShortage shortage;
  const Machine three(loop, east, 3);
  three.network->set_members({{2, two->network->address()}});
  EXPECT_TRUE(connects(three, 2, *two));
}

std::vector<Buffer> sealed_by(MessageCipher cipher, size_t count) {
  std::vector<Buffer> sealed(count);
  for (Buffer& one : sealed) one = cipher.seal(parcel_of(Bytes(100, 7)).pieces).slice(MessageCipher::kLengthBytes);
  return sealed;
}

TEST(MessageCipherTest, OpensOnlyTheNextMessageAsItWasSent) {
  const std::vector<Buffer> sealed = sealed_by(MessageCipher({1}), 3);
  MessageCipher hearer({1});
  const auto opens = [&](ByteView bytes) { return MessageCipher(hearer).open(Buffer::copy_of(bytes)).has_value(); };
  EXPECT_EQ(to_bytes(hearer.open(Buffer::copy_of(sealed[0].view())).value_or(Buffer()).view()), Bytes(100, 7));
  EXPECT_TRUE(opens(sealed[1].view()));
  EXPECT_FALSE(opens(sealed[0].view()));
  EXPECT_FALSE(opens(sealed[2].view()));
  EXPECT_FALSE(opens(sealed_by(MessageCipher({2}), 2)[1].view()));
  for (size_t at = 0; at < sealed[1].size(); ++at) {
    Bytes changed = to_bytes(sealed[1].view());
    changed[at] ^= 1;
    EXPECT_FALSE(opens(changed));
    EXPECT_FALSE(opens(sealed[1].view().first(at)));
  }
}

TEST(MessageCipherTest, BothEndsChangeTheirKeyAtTheSameMessage) {
  MessageCipher hearer({1}, 300);
  MessageCipher unchanging({1});
  size_t under_first_key = 0;
  for (const Buffer& sealed : sealed_by(hearer, 10)) {
    under_first_key += unchanging.open(Buffer::copy_of(sealed.view())) ? 1 : 0;
    EXPECT_TRUE(hearer.open(sealed));
  }
  EXPECT_EQ(under_first_key, 3U);
}

}  // namespace
}  // namespace relaymesh::node
