#include "lab/links/shaper.h"

#include <gtest/gtest.h>

#include "lab/links/meters.h"
#include "lab/small_world.h"
#include "support/virtual_time.h"

namespace relaymesh::lab {
namespace {

/// With its IP and UDP headers it takes 100 µs on a link of 80 Mbit/s.
constexpr size_t kDatagramBytes = 972;

struct Got {
  Bytes bytes;
  Instant stamp;
  Instant at;
};

/// Bank a, which can send 15 MB a second in all, and its relays, over links that carry 10 MB a second.
class ShaperTest : public ::testing::Test {
 protected:
  ShaperTest() { board->describe(load_real_network(network, {}).value()); }

  [[nodiscard]] LinkTotals metered() const { return Meters::read(*board).total(network); }
  RealLink& first_link() { return board->link(LinkId{0}).real; }
  Shaper& shaper(NodeId node) { return shapers.try_emplace(node, time, *board, network, node).first->second; }

  /// Sends a train of numbered datagrams through a kernel that takes no time.
  void send(size_t count, size_t relay = 1, size_t each = kDatagramBytes) {
    io::Datagrams train{Buffer::copy_of(Bytes(count * each, 7)), each};
    for (size_t i = 0; i < count; ++i, ++sent) std::memcpy(&train.bytes.writable()[i * each], &sent, sizeof(sent));
    shaper(kA).send(relay_id(relay), train, [this, relay](const io::Datagrams& datagrams) {
      shaper(relay_id(relay)).receive(kA, {datagrams.bytes.view(), datagrams.each, time.now()}, accept);
    });
  }

  void offer(size_t each_ms, Duration duration, std::initializer_list<size_t> relays = {1}) {
    for (Duration passed{}; passed < duration; passed += 1ms) {
      for (const size_t relay : relays) send(each_ms, relay);
      time.run_for(1ms);
    }
    time.run_for(1s);
  }

  [[nodiscard]] std::vector<uint32_t> numbers() const {
    std::vector<uint32_t> numbers(got.size());
    for (size_t i = 0; i < got.size(); ++i) std::memcpy(&numbers[i], got[i].bytes.data(), sizeof(uint32_t));
    return numbers;
  }

  testing::VirtualTime time;
  network::Network network = three_paths(120);
  std::unique_ptr<Board> board = Board::create(6, 6).value();
  std::map<NodeId, Shaper> shapers;
  Instant start = time.now();
  uint32_t sent = 0;
  std::vector<Got> got;
  Shaper::Accept accept = [this](const io::Arrival& arrival) {
    for (size_t at = 0; at < arrival.bytes.size(); at += arrival.each) {
      const ByteView bytes = arrival.bytes.subspan(at, std::min(arrival.each, arrival.bytes.size() - at));
      got.push_back({{bytes.begin(), bytes.end()}, arrival.time, time.now()});
    }
  };
};

TEST_F(ShaperTest, TakesTheLinksSendingTimeAndLatency) {
  send(25);
  time.run_for(1s);
  ASSERT_EQ(got.size(), 25);
  EXPECT_TRUE(std::ranges::is_sorted(numbers()));
  EXPECT_EQ(got.back().stamp - start, 2500us + 10ms);
  for (const Got& one : got) EXPECT_TRUE(one.stamp <= one.at && one.at < one.stamp + 1ms);
  EXPECT_EQ(metered().bytes, 25 * kDatagramBytes);
  EXPECT_EQ(metered().wire_bytes, 25'000);
  EXPECT_DOUBLE_EQ(metered().wire_dollars, 25e-6 * 0.01);
}

TEST_F(ShaperTest, ARelayGetsDatagramsALittleEarlyAndItsNextLinkMakesUpTheTime) {
  board->header().has_every_node = true;
  const Shaper::Accept at_bank = std::exchange(accept, [&](const io::Arrival& arrival) {
    EXPECT_TRUE(time.now() < arrival.time && arrival.time <= time.now() + 2ms);
    shaper(relay_id(1)).send(kB, io::Datagrams::one(Buffer::copy_of(arrival.bytes)), [&](const io::Datagrams& passed) {
      shaper(kB).receive(relay_id(1), {passed.bytes.view(), passed.each, time.now()}, at_bank);
    });
  });
  send(1);
  time.run_for(1s);
  ASSERT_EQ(got.size(), 1);
  EXPECT_EQ(got[0].stamp - start, 2 * (100us + 10ms));
  EXPECT_GE(got[0].at, got[0].stamp);
}

TEST_F(ShaperTest, HandsARestingLinkItsDatagramsTogetherWithTheirOwnTimes) {
  send(25);
  EXPECT_EQ(shaper(relay_id(1)).rest(kA, start + 13ms), start + 13ms);
  time.run_for(1s);
  ASSERT_EQ(got.size(), 25);
  EXPECT_EQ(got.back().stamp - start, 2500us + 10ms);
  for (const Got& one : got) EXPECT_EQ(one.at - start, 13ms);
}

TEST_F(ShaperTest, ANodeThatReadsLateSeesWhenItsDatagramsReallyCame) {
  time.run_for(300ms);
  shaper(relay_id(1)).receive(kA, {Bytes(kDatagramBytes), kDatagramBytes, start}, accept);
  ASSERT_EQ(got.size(), 1);
  EXPECT_EQ(got[0].stamp - start, 100us + 10ms);
}

TEST_F(ShaperTest, MembersShareALinkByWhenTheySentAndNotByWhenTheyWereRead) {
  constexpr size_t kTrains = 300;
  time.run_for(1s);
  // Each takes two fifths of the link.
  const auto read_a_member = [&] {
    got.clear();
    for (Duration sent{}; sent < kTrains * 1ms; sent += 1ms)
      shaper(relay_id(1)).receive(kA, {Bytes(4 * kDatagramBytes), kDatagramBytes, start + sent}, accept);
  };
  read_a_member();
  read_a_member();
  ASSERT_EQ(got.size(), 4 * kTrains);
  for (size_t i = 0; i < got.size(); ++i) EXPECT_LE(got[i].stamp - start, i / 4 * 1ms + 11ms);
  read_a_member();
  // The fifth that is left, and its last 25 ms, which the queue holds.
  EXPECT_NEAR(got.size(), 2 * kTrains + 100, 10);
}

TEST_F(ShaperTest, BillsALargeDatagramAsThePacketsThatItStandsFor) {
  constexpr size_t kPayloadBytes = 1472 - io::kPacketOverheadBytes;
  send(10, 1, 1472);
  EXPECT_EQ(metered().wire_bytes, 15'000);
  send(1, 1, io::kPacketOverheadBytes + 10 * kPayloadBytes);
  EXPECT_EQ(metered().wire_bytes, 30'000);
}

TEST_F(ShaperTest, AGreedySenderGetsTheLinksCapacityWithABoundedQueue) {
  offer(14, 1s);
  EXPECT_NEAR(got.size(), 10'250, 20);
  EXPECT_NEAR(to_ms(got.back().at - start), 1035, 2);
  EXPECT_EQ(metered().wire_bytes, 14'000'000);
}

TEST_F(ShaperTest, TheNodesCapacityCapsItsLinksTogether) {
  offer(7, 1s, {1, 2, 3});
  EXPECT_NEAR(got.size(), 15'375, 30);
}

TEST_F(ShaperTest, LosesTheGivenShareInBurstsOfTheGivenLength) {
  for (const double burst : {1, 8}) {
    first_link().loss_percent = 5;
    first_link().loss_burst = burst;
    shapers.clear();
    got.clear();
    sent = 0;
    offer(9, 10s);
    const std::vector<uint32_t> arrived = numbers();
    double bursts = 0;
    for (size_t i = 1; i < arrived.size(); ++i) bursts += arrived[i] != arrived[i - 1] + 1 ? 1 : 0;
    const auto lost = static_cast<double>(sent - arrived.size());
    EXPECT_NEAR(lost / sent, 0.05, 0.01);
    EXPECT_NEAR(lost / bursts / burst, 1, 0.15);
  }
}

TEST_F(ShaperTest, JitterKeepsTheOrder) {
  first_link().jitter_ms = 5;
  for (int i = 0; i < 200; ++i) offer(3, 1ms);
  EXPECT_TRUE(std::ranges::is_sorted(numbers()));
  std::set<Duration> delays;
  for (const Got& one : got) delays.insert((one.stamp - start) % 1001ms);
  EXPECT_TRUE(*delays.begin() >= 10ms && *delays.begin() < 11ms);
  EXPECT_TRUE(*delays.rbegin() > 14ms && *delays.rbegin() < 16ms);
}

TEST_F(ShaperTest, ReordersTheGivenShare) {
  first_link().reorder_percent = 10;
  offer(5, 1s);
  uint32_t highest = 0;
  const auto is_overtaken = [&](uint32_t number) { return number < (highest = std::max(highest, number)); };
  EXPECT_EQ(got.size(), sent);
  EXPECT_NEAR(std::ranges::count_if(numbers(), is_overtaken), 500, 100);
}

TEST_F(ShaperTest, ALinkTakesNoPacketOverItsMtu) {
  first_link().mtu = 1400;
  EXPECT_EQ(shaper(kA).mtu(relay_id(1)), 1400);
  send(1, 1, 1373);
  send(1, 1, 1372);
  time.run_for(1s);
  EXPECT_EQ(numbers(), std::vector<uint32_t>{1});
}

TEST_F(ShaperTest, ACutAtEitherEndOrBetweenLetsNothingThroughAndIsStillPaidFor) {
  for (Switches* place :
       std::array<Switches*, 3>{&board->node(kA), &board->link(LinkId{0}), &board->node(relay_id(1))}) {
    place->cut = true;
    offer(1, 1ms);
    place->cut = false;
  }
  offer(1, 1ms);
  EXPECT_EQ(numbers(), std::vector<uint32_t>{3});
  EXPECT_EQ(metered().wire_bytes, 4000);
}

TEST_F(ShaperTest, AStallLetsOnlyChatterThrough) {
  for (const bool reading : {false, true}) {
    shaper(kA).stall_writing(relay_id(1), !reading);
    shaper(relay_id(1)).stall_reading(kA, reading);
    send(1);
    send(1, 1, 30);
  }
  time.run_for(1s);
  EXPECT_EQ(numbers(), (std::vector<uint32_t>{1, 3}));
}

class BadLinkTest : public ShaperTest, public ::testing::WithParamInterface<std::string_view> {};

TEST_P(BadLinkTest, ChangesWhatArrivesInTimeAndNeverTheBill) {
  const auto arrives = [&] {
    got.clear();
    sent = 0;
    send(40);
    time.run_for(20ms);
    std::vector<Bytes> datagrams;
    std::ranges::transform(got, std::back_inserter(datagrams), &Got::bytes);
    return datagrams;
  };
  const std::vector<Bytes> honest = arrives();
  board->link(LinkId{0}).set_misbehaviour(adversary::parse_misbehaviour(GetParam()));
  EXPECT_NE(arrives(), honest);
  EXPECT_EQ(metered().bytes, 80 * kDatagramBytes);
  EXPECT_EQ(metered().wire_bytes, 80'000);
}

INSTANTIATE_TEST_SUITE_P(Each, BadLinkTest, ::testing::ValuesIn(adversary::kMisbehaviourNames));

}  // namespace
}  // namespace relaymesh::lab
