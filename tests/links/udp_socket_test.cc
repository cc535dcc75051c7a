#include "link/udp_socket.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>

#include <thread>

#include "links/link_mesh.h"

namespace relaymesh::io {
namespace {

struct ArrivalTime : ::testing::Test {
  static constexpr Duration kWait = 100ms;

  /// Leaves a datagram in the socket for `kWait` of the wall clock, and returns its age as of `now`.
  Duration age_by(const std::function<Instant()>& now) {
    sender->send(Datagrams::one(Buffer::copy_of(Bytes(10))));
    pollfd waiting{receiver->descriptor().get(), POLLIN, 0};
    EXPECT_EQ(poll(&waiting, 1, -1), 1);
    std::this_thread::sleep_for(kWait);
    Instant arrived;
    receiver->read(now, [&](const Arrival& arrival, const Flow&) { arrived = arrival.time; });
    return now() - arrived;
  }

  std::shared_ptr<UdpSocket> receiver = UdpSocket::listen(address_of("127.0.0.1:0"), false).value();
  std::shared_ptr<UdpSocket> sender = UdpSocket::dial(receiver->flow().local, std::nullopt, false).value();
};

TEST_F(ArrivalTime, IsNotMovedBackByAStepOfTheWallClock) {
  // Beside a clock that stands still, all that the wall clock advances is a step.
  const auto still = [] { return Instant() + 1h; };
  age_by(still);
  EXPECT_LT(age_by(still), 1ms);
}

TEST(UdpSocket, IsNoLongerReadyOnceItHasReportedIcmp) {
  const ReservedPort closed;
  const auto socket = UdpSocket::dial(address_of(closed.address()), std::nullopt, false).value();
  socket->send(Datagrams::one(noise(10, 1)));
  pollfd waiting{socket->descriptor().get(), POLLIN, 0};
  ASSERT_EQ(poll(&waiting, 1, 20'000), 1);
  socket->read([] { return Instant(); }, [](const Arrival&, const Flow&) {});
  EXPECT_EQ(socket->take_trouble().error, ECONNREFUSED);
  EXPECT_EQ(poll(&waiting, 1, 0), 0);
}

/// The test's thread has a network namespace of its own.
class OwnNetwork : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs root";
    run("ip link set lo up mtu 1400 && ip rule add pref 100 lookup local && ip rule del pref 0 && ip rule add pref 50 "
        "lookup 7");
    receiver = UdpSocket::listen(address_of("127.0.0.2:0"), true).value();
    sender = UdpSocket::dial(receiver->flow().local, std::nullopt, true).value();
  }
  void TearDown() override { setns(home.get(), CLONE_NEWNET); }
  static void run(const char* command) { ASSERT_EQ(std::system(command), 0) << command; }

  Descriptor home{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  std::shared_ptr<UdpSocket> receiver;
  std::shared_ptr<UdpSocket> sender;
  const Datagrams train{noise(4000, 1), 1000};
};

TEST_F(OwnNetwork, AMomentWithNoRouteChangesNeitherTheMtuNorTheTrains) {
  run("ip route add blackhole 127.0.0.2/32 table 7");
  sender->send(train);
  EXPECT_EQ(sender->mtu(), 1400);
  const UdpSocket::Trouble trouble = sender->take_trouble();
  EXPECT_EQ(trouble.error, EINVAL);
  EXPECT_FALSE(trouble.too_large || trouble.refuses_trains);
}

TEST_F(OwnNetwork, WhatTheInterfacesQueueDropsIsCountedAsTheHostsOwn) {
  run("tc qdisc add dev lo root pfifo limit 0");
  sender->send(train);
  EXPECT_EQ(sender->take_drops(), train.count());
}

}  // namespace
}  // namespace relaymesh::io
