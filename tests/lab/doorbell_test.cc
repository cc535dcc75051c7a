#include "lab/links/doorbell.h"

#include <gtest/gtest.h>
#include <sys/timerfd.h>

#include "io/run_until.h"
#include "lab/small_world.h"

namespace relaymesh::lab {
namespace {

/// Bank b listens for its relays, which are 10 ms away.
class DoorbellTest : public ::testing::Test {
 protected:
  DoorbellTest() {
    std::vector<network::Link> links = network.links();
    for (const network::Link& link : network.links()) links.push_back({link.to, link.from, 0.01, 80, 10});
    network = {network.nodes(), links, {}};
    board->describe(load_real_network(network, {}).value());
    board->header().has_every_node = true;
    for (NodeSlot& node : board->nodes()) {
      node.stage = Stage::kLinked;
      timers.emplace_back(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK));
    }
  }

  Doorbell& bell(NodeId node) { return bells.try_emplace(node, loop, *board, network, node, timers).first->second; }
  bool listen(NodeId node, NodeId neighbour) {
    return bell(node).listen(neighbour, 400'000, [this, neighbour] {
      reads[neighbour].push_back(loop.now());
      return true;
    });
  }

  io::EventLoop loop;
  network::Network network = three_paths();
  std::unique_ptr<Board> board = Board::create(5, 12).value();
  std::vector<Descriptor> timers;
  std::map<NodeId, Doorbell> bells;
  std::map<NodeId, std::vector<Instant>> reads;
};

TEST_F(DoorbellTest, EachLinkIsReadOnceWhenItsDatagramsAreDueAndNoSooner) {
  for (size_t relay = 1; relay <= 3; ++relay) ASSERT_TRUE(listen(kB, relay_id(relay)));
  const Instant start = loop.now();
  bell(relay_id(1)).ring(kB, 1000, start + 30ms);
  bell(relay_id(2)).ring(kB, 1000, start);
  bell(relay_id(2)).ring(kB, 1000, start);
  ASSERT_TRUE(io::run_until(loop, [&] { return reads.size() == 2; }));
  io::run_for(loop, 5ms);
  EXPECT_GE(reads[relay_id(1)].front(), start + 40ms);
  EXPECT_GE(reads[relay_id(2)].front(), start + 10ms);
  EXPECT_EQ(reads[relay_id(1)].size() + reads[relay_id(2)].size(), 2);
  EXPECT_TRUE(reads[relay_id(3)].empty());
}

TEST_F(DoorbellTest, ATrainOnALossyLinkIsReadWhenItWouldArriveIfNothingBefellIt) {
  board->describe(load_real_network(network, {.jitter_ms = kLongestDelayMs, .loss_percent = 100}).value());
  ASSERT_TRUE(listen(kB, relay_id(1)));
  const Instant start = loop.now();
  bell(relay_id(1)).ring(kB, 30'000, start + 1h);
  EXPECT_GE(board->node(kB).bell.load(), start + 1h + 13ms);
  EXPECT_LE(board->node(kB).bell.load(), start + 1h + 15ms);
}

TEST_F(DoorbellTest, ASocketThatIsFillingIsReadWhateverIsDue) {
  ASSERT_TRUE(listen(kB, relay_id(1)));
  for (int i = 0; i < 2; ++i) bell(relay_id(1)).ring(kB, 60'000, loop.now() + 1h);
  EXPECT_TRUE(io::run_until(loop, [&] { return !reads.empty(); }));
}

TEST_F(DoorbellTest, ARingerThatDiesBeforeItSetsTheTimerLeavesNoOneDeaf) {
  ASSERT_TRUE(listen(kB, relay_id(1)));
  board->node(kB).bell = loop.now() - 1s;
  bell(relay_id(1)).ring(kB, 1000, {});
  EXPECT_TRUE(io::run_until(loop, [&] { return !reads.empty(); }));
}

TEST_F(DoorbellTest, OnlyARelayThatTheLabStartedRings) {
  EXPECT_FALSE(listen(relay_id(1), kA));
  board->node(relay_id(1)).stage = Stage::kStarting;
  EXPECT_FALSE(listen(kB, relay_id(1)));
}

}  // namespace
}  // namespace relaymesh::lab
