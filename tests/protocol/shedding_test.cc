#include <gtest/gtest.h>

#include "protocol/hop/link_queues.h"
#include "support/virtual_process.h"

namespace relaymesh::protocol {
namespace {

constexpr NodeId kNeighbour{1};

/// A link that takes nothing.
class Shedding : public ::testing::Test, private wire::Links {
 protected:
  Shedding() { queues.on_link_up(kNeighbour); }

  std::shared_ptr<const Delivery> put(double link_mbps) {
    return queues.send_symbols(kNeighbour, {NodeId{2}, NodeId{3}, 1, link_mbps}, {{0, 0}, megabyte});
  }

  Buffer megabyte = Buffer::allocate(1'000'000);
  testing::VirtualTime time;
  testing::VirtualProcess process{time, 1};
  Tally tally;
  LinkQueues queues{process, *this, tally};

 private:
  bool writable(NodeId /*neighbour*/) override { return false; }
  void send(NodeId /*neighbour*/, wire::Frame /*frame*/) override {}
  void close(NodeId /*neighbour*/, std::string_view /*reason*/) override {}
};

TEST_F(Shedding, ANodesOwnPauseIsNotHeldAgainstItsNeighbour) {
  const auto waiting = put(1000);
  process.pause();
  time.run_for(3s);
  process.resume();
  time.run_for(1s);
  EXPECT_EQ(waiting->state, wire::Output::kQueued);
  time.run_for(1s);
  EXPECT_EQ(waiting->state, wire::Output::kShed);
}

TEST_F(Shedding, AFastLinkQueuesMoreUpToABound) {
  for (int frame = 0; frame < 300; ++frame) put(8'000);
  EXPECT_NEAR(static_cast<double>(tally.link(kNeighbour).queued_bytes), 125e6, 2e6);
  for (int frame = 0; frame < 300; ++frame) put(400'000);
  EXPECT_LE(tally.link(kNeighbour).queued_bytes, 192U << 20);
}

}  // namespace
}  // namespace relaymesh::protocol
