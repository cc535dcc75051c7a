#include <gtest/gtest.h>

#include "protocol/hop/link_queues.h"
#include "support/virtual_process.h"

namespace relaymesh::protocol {
namespace {

constexpr NodeId kNeighbour{1};

/// A link that takes nothing, but for one frame whenever it is asked to.
class SlowLink : public ::testing::Test, private wire::Links {
 protected:
  SlowLink() { queues.on_link_up(kNeighbour); }

  void take_one() {
    has_room_ = true;
    queues.on_writable(kNeighbour);
  }

  testing::VirtualTime time;
  testing::VirtualProcess process{time, 1};
  Tally tally;
  LinkQueues queues{process, *this, tally};

 private:
  bool writable(NodeId /*neighbour*/) override { return has_room_; }
  void send(NodeId /*neighbour*/, wire::Frame /*frame*/) override { has_room_ = false; }
  void close(NodeId /*neighbour*/, std::string_view /*reason*/) override {}

  bool has_room_ = false;
};

class Shedding : public SlowLink {
 protected:
  std::shared_ptr<const Delivery> put(double link_mbps) {
    return queues.send_symbols(kNeighbour, {NodeId{2}, NodeId{3}, 1, link_mbps}, {{0, 0}, megabyte});
  }

  Buffer megabyte = Buffer::allocate(1'000'000);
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

TEST_F(Shedding, AStarvedNeighbourIsWaitedForWhileTheLinkCouldSoonCatchUp) {
  queues.on_link_up(kNeighbour, 1000);
  const auto waiting = put(1000);
  time.run_for(wire::kLongestLateness - 1s);
  EXPECT_EQ(waiting->state, wire::Output::kQueued);
  time.run_for(2s);
  EXPECT_EQ(waiting->state, wire::Output::kShed);
}

TEST_F(Shedding, ALinkThatIsSlowLosesNothingThatFits) {
  for (int frame = 0; frame < 19; ++frame) put(10);
  const auto last = put(10);
  for (int frame = 0; frame < 20; ++frame) {
    time.run_for(1s);
    take_one();
  }
  EXPECT_EQ(last->state, wire::Output::kWritten);
  EXPECT_EQ(tally.snapshot().dropped_frames.at("shed"), 0U);
}

TEST_F(Shedding, AQueueIsFillingAtAThirdOfItsRoomForAsLongAsItMoves) {
  for (int frame = 0; frame < 11; ++frame) put(100);
  take_one();
  EXPECT_FALSE(queues.is_filling(kNeighbour));
  for (int frame = 0; frame < 2; ++frame) put(100);
  EXPECT_TRUE(queues.is_filling(kNeighbour));
  time.run_for(2s);
  EXPECT_FALSE(queues.is_filling(kNeighbour));
}

TEST_F(Shedding, AStalledLinkKeepsNoMoreThanItCouldSoonSend) {
  queues.on_link_up(kNeighbour, 100);
  for (int frame = 0; frame < 20; ++frame) put(100);
  time.run_for(2s);
  EXPECT_LT(tally.link(kNeighbour).queued_bytes, 4e6);
}

TEST_F(Shedding, ASessionMayQueueASecondOfItsDeclaredRateBesideASmallOne) {
  for (int frame = 0; frame < 90; ++frame)
    queues.send_symbols(kNeighbour, {NodeId{4}, NodeId{3}, 750, 1000}, {{0, 0}, megabyte});
  put(1000);
  EXPECT_GT(tally.link(kNeighbour).queued_bytes, 91e6);
}

class Fairness : public SlowLink {
 protected:
  std::shared_ptr<const Delivery> put(uint32_t bank) {
    return queues.send_symbols(kNeighbour, {NodeId(bank), NodeId{3}, 1, 100}, {{0, 0}, Buffer::allocate(10'000)});
  }
};

TEST_F(Fairness, ASessionThatQueuesOneFrameAtATimeGetsNoMoreThanItsShare) {
  std::vector<std::shared_ptr<const Delivery>> backlog(100);
  for (auto& delivery : backlog) delivery = put(10);
  auto single = put(11);
  for (int turn = 0; turn < 100; ++turn) {
    take_one();
    if (single->state == wire::Output::kWritten) single = put(11);
  }
  const auto is_written = [](const auto& delivery) { return delivery->state == wire::Output::kWritten; };
  EXPECT_NEAR(static_cast<double>(std::ranges::count_if(backlog, is_written)), 50, 1);
}

TEST_F(Fairness, ASessionOwesNothingForFramesThatWereShed) {
  std::shared_ptr<const Delivery> last;
  for (int frame = 0; frame < 100; ++frame) last = put(10);
  time.run_for(1s);
  for (int frame = 0; frame < 100; ++frame) put(11);
  time.run_for(1s);
  ASSERT_EQ(last->state, wire::Output::kShed);
  const auto next = put(10);
  take_one();
  take_one();
  EXPECT_EQ(next->state, wire::Output::kWritten);
}

TEST_F(Fairness, NorIfItWentOnSendingMeanwhile) {
  std::shared_ptr<const Delivery> last;
  for (int frame = 0; frame < 100; ++frame) last = put(10);
  time.run_for(1s);
  for (int frame = 0; frame < 100; ++frame) put(11);
  const auto next = put(10);
  time.run_for(1s);
  ASSERT_EQ(last->state, wire::Output::kShed);
  take_one();
  take_one();
  EXPECT_EQ(next->state, wire::Output::kWritten);
}

}  // namespace
}  // namespace relaymesh::protocol
