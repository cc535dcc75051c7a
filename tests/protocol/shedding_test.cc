#include <gtest/gtest.h>

#include "protocol/hop/link_queues.h"
#include "support/virtual_process.h"

namespace relaymesh::protocol::shedding_test {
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
  using Deliveries = std::vector<std::shared_ptr<const Delivery>>;

  Deliveries put(const Flow& flow, uint64_t bytes) {
    Deliveries all(bytes / megabyte.size());
    for (auto& delivery : all) delivery = queues.send_symbols(kNeighbour, flow, {{0, 0}, megabyte});
    return all;
  }
  uint64_t shed() { return tally.snapshot().dropped_frames.at("shed"); }

  Buffer megabyte = Buffer::allocate(1'000'000);
};

TEST_F(Shedding, NothingGoesForItsAgeWhileTheConnectionLasts) {
  const auto last = put({NodeId{2}, NodeId{3}, 1, 10}, 20'000'000).back();
  time.run_for(10min);
  EXPECT_EQ(last->state, wire::Output::kQueued);
  for (int frame = 0; frame < 20; ++frame) {
    time.run_for(1s);
    take_one();
  }
  EXPECT_EQ(last->state, wire::Output::kWritten);
  EXPECT_EQ(shed(), 0U);
}

TEST_F(Shedding, AllGoesWhenItEnds) {
  const auto last = put({NodeId{2}, NodeId{3}, 1, 10}, 20'000'000).back();
  queues.on_link_down(kNeighbour);
  EXPECT_EQ(last->state, wire::Output::kDown);
  EXPECT_EQ(tally.link(kNeighbour).queued_bytes, 0U);
}

TEST_F(Shedding, EveryBankMayQueueAllItsAllowancesOverdraftsAndBurstsAtOnce) {
  for (uint16_t bank = 10; bank < 20; ++bank) {
    for (const uint16_t mbps : {1, 30, 750})
      put({NodeId{bank}, NodeId{mbps}, static_cast<double>(mbps), 1000},
          allowance_bytes(mbps) + bytes_in(kOverdraftTime, mbps));
    put({NodeId{bank}, NodeId{1}, 1, 1000}, kBurstBytes);
  }
  EXPECT_EQ(shed(), 0U);
}

TEST_F(Shedding, OnlyTheSessionThatExceedsItsBanksRoomLosesAnyHoweverFastTheLink) {
  const auto other_bank = put({NodeId{4}, NodeId{3}, 1, 400'000}, 1'000'000).front();
  const auto same_bank = put({NodeId{2}, NodeId{5}, 1, 400'000}, 1'000'000).front();
  put({NodeId{2}, NodeId{3}, 1, 400'000}, 300'000'000);
  EXPECT_NEAR(static_cast<double>(tally.link(kNeighbour).queued_bytes), 2 * kBurstBytes + 3e6, 1e6);
  EXPECT_EQ(other_bank->state, wire::Output::kQueued);
  EXPECT_EQ(same_bank->state, wire::Output::kQueued);
}

TEST_F(Shedding, RoutesThatAreNoSessionsAddNoRoom) {
  for (uint16_t node = 10; node < 310; ++node) put({NodeId{2}, NodeId{node}, 0, 1000}, 1'000'000);
  EXPECT_LE(tally.link(kNeighbour).queued_bytes, 2 * kBurstBytes);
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
  for (int frame = 0; frame < 100; ++frame) put(11);
  std::vector<std::shared_ptr<const Delivery>> own{put(10)};
  while (own.size() <= 100 || own[99]->state != wire::Output::kShed) own.push_back(put(10));
  take_one();
  take_one();
  EXPECT_EQ(own[100]->state, wire::Output::kWritten);
}

}  // namespace
}  // namespace relaymesh::protocol::shedding_test
