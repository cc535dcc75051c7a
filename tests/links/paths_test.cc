// Links and their sockets against what real hosts and paths do: offloads, buffers, addresses, NATs and firewalls.

#include <gmock/gmock.h>

#include <list>

#include "link/core/connection.h"
#include "link/udp_socket.h"
#include "links/link_mesh.h"

namespace relaymesh::io {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// A NAT before node A, which can only dial out. The map that A holds gives the NAT as B's address.
class Nat {
 public:
  /// One of A's flows.
  struct Mapping {
    Flow inside;
    std::shared_ptr<UdpSocket> outside;
    std::unique_ptr<Watch> watch;
    /// Says whether to pass a datagram of this size. Else all pass.
    std::function<bool(size_t)> passes;
  };

  explicit Nat(LinkMesh& mesh)
      : loop_(mesh.loop),
        target_(address_of(mesh.map.enrolment(kB).address)),
        inside_(UdpSocket::listen(address_of("127.0.0.1:0"), false).value()),
        watch_(loop_, inside_->descriptor().get(), [this](bool, bool) { pass_out(); }) {
    watch_.want(true, false);
    b = mesh.start(kB);
    mesh.map.enrolments[index(kB)].address = inside_->flow().local.text();
    a = mesh.start(kA, {}, "127.0.0.1:0");
    EXPECT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  }

  /// Gives the flow a new port, and closes the old one.
  void rebind(Mapping& mapping) {
    mapping.watch.reset();
    mapping.outside = UdpSocket::dial(target_, std::nullopt, false).value();
    mapping.watch = std::make_unique<Watch>(loop_, mapping.outside->descriptor().get(), [this, &mapping](bool, bool) {
      mapping.outside->read([this] { return loop_.now(); },
                            [&](const Arrival& arrival, const Flow&) {
                              if (!mapping.passes || mapping.passes(arrival.bytes.size()))
                                inside_->reply(mapping.inside, arrival.bytes);
                            });
    });
    mapping.watch->want(true, false);
  }

  std::list<Mapping> mappings;
  std::unique_ptr<TestNode> a;
  std::unique_ptr<TestNode> b;

 private:
  void pass_out() {
    inside_->read([this] { return loop_.now(); },
                  [this](const Arrival& arrival, const Flow& flow) {
                    auto mapping =
                        std::ranges::find(mappings, flow.peer, [](auto& known) { return known.inside.peer; });
                    if (mapping == mappings.end()) rebind(*(mapping = mappings.insert(mappings.end(), Mapping{flow})));
                    if (mapping->passes && !mapping->passes(arrival.bytes.size())) return;
                    mapping->outside->send(Datagrams::one(Buffer::copy_of(arrival.bytes)));
                  });
  }

  EventLoop& loop_;
  SocketAddress target_;
  std::shared_ptr<UdpSocket> inside_;
  Watch watch_;
};

TEST(Paths, ALinkFollowsANatToEachNewPort) {
  LinkMesh mesh(2);
  Nat nat(mesh);
  for (const size_t bytes : {100, 1'000'000, 100, 1'000'000}) {
    nat.rebind(nat.mappings.back());
    ASSERT_TRUE(mesh.carries(*nat.a, kB, *nat.b, bytes));
    ASSERT_TRUE(mesh.carries(*nat.b, kA, *nat.a, bytes));
  }
  EXPECT_THAT(nat.a->losses, IsEmpty());
  EXPECT_THAT(nat.b->losses, IsEmpty());
}

TEST(Paths, ANatsIcmpForAPortThatItHasForgottenClosesNoLink) {
  LinkMesh mesh(2);
  Nat nat(mesh);
  ASSERT_TRUE(mesh.carries(*nat.b, kA, *nat.a));
  Nat::Mapping& mapping = nat.mappings.back();
  nat.rebind(mapping);
  // A says nothing from its new port until B has had refusals for a while.
  mapping.passes = [&, has_waited = false](size_t) mutable { return has_waited = has_waited || nat.b->silent[kA]; };
  nat.a->links->send(kB, frame_of(noise(100, 1), 40));
  EXPECT_TRUE(mesh.carries(*nat.b, kA, *nat.a));
  EXPECT_THAT(nat.b->losses, IsEmpty());
}

TEST(Paths, ANodeThatOnlyDialsOutAndSendsNothingFindsANewFlowWhenItsOwnIsDropped) {
  LinkMesh mesh(2);
  Nat nat(mesh);
  for (Nat::Mapping& mapping : nat.mappings) mapping.passes = [](size_t) { return false; };
  const size_t flows = nat.mappings.size();
  ASSERT_TRUE(mesh.until([&] { return nat.mappings.size() > flows && !nat.a->silent[kB]; }));
  EXPECT_TRUE(mesh.carries(*nat.b, kA, *nat.a));
  EXPECT_THAT(nat.a->losses, IsEmpty());
  EXPECT_THAT(nat.b->losses, IsEmpty());
}

/// If its answers are dropped too, the link may fall silent and dial.
void expect_link_to_leave_policer(size_t spared_bytes, NodeId to = kB) {
  LinkMesh mesh(2, 0, 20);
  Nat nat(mesh);
  Allowance policer(250e3, 20e3);
  nat.mappings.back().passes = [&](size_t bytes) {
    const bool passes = bytes < spared_bytes || policer.level(mesh.loop.now()) > 0;
    if (passes) policer.spend(mesh.loop.now(), bytes);
    return passes;
  };
  const size_t flows = nat.mappings.size();
  const Buffer bytes = noise(20'000, 1);
  const TestNode& sender = to == kB ? *nat.a : *nat.b;
  EXPECT_TRUE(mesh.until([&] {
    if (sender.links->writable(to)) sender.links->send(to, frame_of(bytes, 40));
    return nat.mappings.size() > flows && sender.links->measures(to).mbps > 15;
  }));
  EXPECT_TRUE(spared_bytes == 0 || nat.a->losses.empty());
}

TEST(Paths, ALinkLeavesAPairOfPortsThatIsPoliced) { expect_link_to_leave_policer(300); }

TEST(Paths, ALinkLeavesAPolicedPairOfPortsThoughOnlyTheReceiverCanDial) { expect_link_to_leave_policer(300, kA); }

TEST(Paths, ALinkLeavesAPairOfPortsWhoseAnswersArePolicedToo) { expect_link_to_leave_policer(0); }

TEST(Paths, ANodeSaysWhenUdpIsBlockedAndWhenItNoLongerIs) {
  LinkMesh mesh(2);
  const auto a = mesh.start(kA);
  const auto b = mesh.start(kB);
  a->underlay.dark = a->underlay.deaf = true;
  ASSERT_TRUE(mesh.until([&] { return a->links->statistics().udp_blocked; }));
  EXPECT_THAT(a->report(kB).trouble, HasSubstr("no answer on UDP port"));
  a->underlay.dark = a->underlay.deaf = false;
  EXPECT_TRUE(mesh.until([&] { return a->up[kB] && !a->links->statistics().udp_blocked; }));
}

/// B listens on every address, and A's sockets take datagrams only from the one that they called.
void expect_link_with_wildcard_at(std::string_view host) {
  LinkMesh mesh(2);
  const uint16_t port = address_of(mesh.map.enrolment(kB).address).port();
  mesh.map.enrolments[index(kB)].address = fmt::format("{}:{}", host, port);
  const auto a = mesh.start(kA, {}, "127.0.0.1:0");
  const auto b = mesh.start(kB, {}, fmt::format("0.0.0.0:{}", port));
  ASSERT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  EXPECT_TRUE(mesh.carries(*b, kA, *a, 200'000));
}

TEST(Paths, AWildcardSocketAnswersFromTheAddressThatWasCalled) { expect_link_with_wildcard_at("127.0.0.2"); }

TEST(Paths, TheExampleSettingsServeAMapOfIpv6OrOfNames) {
  expect_link_with_wildcard_at("localhost");
  if (!UdpSocket::listen(address_of("[::1]:0"), true)) GTEST_SKIP() << "this machine has no IPv6";
  expect_link_with_wildcard_at("[::1]");
}

TEST(Paths, ANodeDialsFromItsAddressInTheMap) {
  LinkMesh mesh(2);
  const auto watcher = UdpSocket::listen(address_of(mesh.map.enrolment(kA).address), true).value();
  mesh.map.enrolments[index(kB)].address = "127.0.0.2:7400";
  const auto b = mesh.start(kB, {}, "0.0.0.0:0");
  std::string source;
  ASSERT_TRUE(mesh.until([&] {
    watcher->read([&] { return mesh.loop.now(); },
                  [&](const Arrival&, const Flow& flow) { source = flow.peer.text(); });
    return !source.empty();
  }));
  EXPECT_THAT(source, HasSubstr("127.0.0.2:"));
}

TEST(Paths, ANodeListensOnTheNewPortThatAMapGivesIt) {
  LinkMesh mesh(2);
  const auto b = mesh.start(kB);
  const ReservedPort port;
  mesh.map.enrolments[index(kB)].address = port.address();
  mesh.publish(*b, kB);
  const auto a = mesh.start(kA, {}, "127.0.0.1:0");
  EXPECT_TRUE(mesh.until([&] { return a->up[kB]; }));
}

TEST(Paths, ANodeListensOnItsOldPortAgainThoughALinkStillUsesIt) {
  LinkMesh mesh(2);
  const auto b = mesh.start(kB);
  auto a = mesh.start(kA, {}, "127.0.0.1:0");
  ASSERT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  const ReservedPort port;
  for (const std::string& address : {port.address(), mesh.ports[index(kB)].address()}) {
    mesh.map.enrolments[index(kB)].address = address;
    mesh.publish(*b, kB);
  }
  a.reset();
  a = mesh.start(kA, {}, "127.0.0.1:0");
  EXPECT_TRUE(mesh.until([&] { return a->up[kB]; }));
}

TEST(Paths, ANodeListensOnANewPortThatWasTakenOnceItIsFree) {
  LinkMesh mesh(2);
  const auto b = mesh.start(kB);
  const ReservedPort port;
  auto holder = UdpSocket::listen(resolve(port.address(), Lookup::kNumericOnly)->front(), false).value();
  mesh.map.enrolments[index(kB)].address = port.address();
  mesh.publish(*b, kB);
  holder.reset();
  const auto a = mesh.start(kA, {}, "127.0.0.1:0");
  EXPECT_TRUE(mesh.until([&] { return a->up[kB]; }));
}

/// As when the neighbour is behind a second line, whose carrier passes only that line's own address.
TEST(Paths, ADialThatTheMapsAddressLeavesUnansweredComesFromAnotherAtOnce) {
  LinkMesh mesh(2);
  const auto wall = UdpSocket::listen(address_of("127.0.0.1:0"), false).value();
  mesh.map.enrolments[index(kB)].address = wall->flow().local.text();
  const auto a = mesh.start(kA, {}, "127.0.0.2:0");
  std::vector<SocketAddress> callers;
  ASSERT_TRUE(mesh.until([&] {
    wall->read([&] { return mesh.loop.now(); },
               [&](const Arrival&, const Flow& flow) {
                 if (std::ranges::count(callers, flow.peer) == 0) callers.push_back(flow.peer);
               });
    return callers.size() >= 2;
  }));
  EXPECT_TRUE(callers[0].same_host(address_of("127.0.0.2:0")));
  EXPECT_TRUE(callers[1].same_host(address_of("127.0.0.1:0")));
}

/// The neighbour may take only the map's, and its line may come back at any moment.
TEST(Paths, DialsLeaveFromAnotherAddressThanTheMapsForOnlyASecond) {
  LinkMesh mesh(2);
  const auto wall = UdpSocket::listen(address_of("127.0.0.1:0"), false).value();
  mesh.map.enrolments[index(kB)].address = wall->flow().local.text();
  const auto a = mesh.start(kA, {}, "127.0.0.2:0");
  int knocks_from_the_other = 0;
  bool is_back = false;
  ASSERT_TRUE(mesh.until([&] {
    wall->read([&] { return mesh.loop.now(); },
               [&](const Arrival&, const Flow& flow) {
                 const bool is_home = flow.peer.same_host(address_of("127.0.0.2:0"));
                 is_back = is_back || (is_home && knocks_from_the_other > 0);
                 knocks_from_the_other += is_home || is_back ? 0 : 1;
               });
    return is_back;
  }));
  EXPECT_LE(knocks_from_the_other, 7) << "at five a second";
}

TEST(Paths, OneAttemptKnocksForEachOfTheNeighboursKeys) {
  LinkMesh mesh(2);
  const auto wall = UdpSocket::listen(address_of("127.0.0.1:0"), false).value();
  Random random = Random::from_seed(9);
  mesh.map.enrolments[index(kB)].address = wall->flow().local.text();
  mesh.map.enrolments[index(kB)].keys.push_back(crypto::Identity::generate(random).public_key());
  const auto a = mesh.start(kA);
  std::map<uint16_t, std::set<std::string>> knocks;
  EXPECT_TRUE(mesh.until([&] {
    wall->read([&] { return mesh.loop.now(); },
               [&](const Arrival& knock, const Flow& flow) { knocks[flow.peer.port()].emplace(as_text(knock.bytes)); });
    return std::ranges::any_of(knocks, [](const auto& attempt) { return attempt.second.size() == 2; });
  }));
}

TEST(Paths, ASecondNodeCannotShareThePort) {
  LinkMesh mesh(2);
  const auto a = mesh.start(kA);
  const auto b = mesh.start(kB);
  ASSERT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  EXPECT_FALSE(UdpLinks::listen(mesh.loop, {}, mesh.snapshot(), mesh.credentials(kB)));
}

class Sockets : public testing::Test {
 protected:
  /// What has come, datagram by datagram.
  std::vector<std::string> read(size_t count) {
    std::vector<std::string> datagrams;
    run_until(loop, [&] {
      reader->read([&] { return loop.now(); },
                   [&](const Arrival& arrival, const Flow&) {
                     const Datagrams train{Buffer::copy_of(arrival.bytes), arrival.each};
                     for (size_t i = 0; i < train.count(); ++i) datagrams.emplace_back(as_text(train.at(i).view()));
                   });
      return datagrams.size() >= count;
    });
    return datagrams;
  }
  void expect_whole_train() {
    const std::vector<std::string> datagrams = read(train.count());
    ASSERT_EQ(datagrams.size(), train.count());
    for (size_t i = 0; i < train.count(); ++i) EXPECT_EQ(datagrams[i], as_text(train.at(i).view()));
  }
  static void set_option(const UdpSocket& socket, int name, int value) {
    setsockopt(socket.descriptor().get(), SOL_SOCKET, name, &value, sizeof value);
  }

  EventLoop loop;
  std::shared_ptr<UdpSocket> reader = UdpSocket::listen(address_of("127.0.0.1:0"), true).value();
  std::shared_ptr<UdpSocket> writer = UdpSocket::dial(reader->flow().local, std::nullopt, true).value();
  const Datagrams train{noise(kMaxDatagramBytes, 1), 1472};
};

TEST_F(Sockets, TheLargestTrainArrivesWhole) {
  writer->send(train);
  expect_whole_train();
}

TEST_F(Sockets, AnInterfaceThatRefusesTrainsGetsTheirDatagramsOneByOne) {
  // The kernel cannot segment without checksums.
  set_option(*writer, SO_NO_CHECK, 1);
  writer->send(train);
  expect_whole_train();
  EXPECT_TRUE(writer->take_trouble().refuses_trains);
}

TEST_F(Sockets, WithOffloadOffNoTrainIsTried) {
  writer = UdpSocket::dial(reader->flow().local, std::nullopt, false).value();
  set_option(*writer, SO_NO_CHECK, 1);
  writer->send(train);
  expect_whole_train();
  EXPECT_FALSE(writer->take_trouble().refuses_trains);
}

TEST_F(Sockets, WhatAFullBufferDropsIsCountedAsTheHostsOwn) {
  set_option(*reader, SO_RCVBUF, 20'000);
  EXPECT_EQ(reader->receive_buffer_bytes(), 40'000);
  for (int i = 0; i < 100; ++i) writer->send(Datagrams::one(train.at(0)));
  size_t arrived = read(1).size();
  // The count comes with the next datagram.
  writer->send(Datagrams::one(train.at(0)));
  arrived += read(1).size();
  EXPECT_LT(arrived, 50);
  EXPECT_EQ(reader->take_drops(), 101 - arrived);
}

}  // namespace
}  // namespace relaymesh::io
