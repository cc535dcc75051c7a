#include "io/links/udp_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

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

}  // namespace
}  // namespace relaymesh::io
