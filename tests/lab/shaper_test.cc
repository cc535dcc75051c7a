#include "lab/shaper.h"

#include <gtest/gtest.h>

#include "lab/meters.h"
#include "lab/small_world.h"
#include "support/virtual_time.h"

namespace relaymesh::lab {
namespace {

/// The far side of a socket.
struct Wire {
  Bytes arrived;
  bool writable = true;
  io::StreamListener* listener = nullptr;
};

class FakeSocket final : public io::Stream {
 public:
  explicit FakeSocket(Wire& wire) : wire_(wire) {}
  void set_listener(io::StreamListener& listener) override { wire_.listener = &listener; }
  void set_reading(bool) override {}
  Result<size_t> read(std::span<const MutableBytes>) override { return 0; }
  void write(Buffer bytes) override {
    wire_.arrived.insert(wire_.arrived.end(), bytes.view().begin(), bytes.view().end());
  }
  bool writable() override { return wire_.writable; }

 private:
  Wire& wire_;
};

/// Writes for as long as it is let, once started.
class Greedy final : public io::StreamListener {
 public:
  explicit Greedy(std::unique_ptr<io::Stream> given) : stream(std::move(given)) { stream->set_listener(*this); }
  void on_readable() override { ++readable_calls; }
  void on_writable() override {
    while (stream->writable()) write(20'000);
  }
  void write(size_t bytes) {
    stream->write(Buffer::copy_of(Bytes(bytes, 7)));
    written += bytes;
  }

  std::unique_ptr<io::Stream> stream;
  size_t written = 0;
  int readable_calls = 0;
};

/// Bank a, whose links carry 10 MB a second, and which can send 15 MB a second in all.
class ShaperTest : public ::testing::Test {
 protected:
  [[nodiscard]] LinkTotals metered() const { return Meters::read(*board).total(network); }

  testing::VirtualTime time;
  network::Network network = three_paths(120);
  std::unique_ptr<Board> board = Board::create(6, 6).value();
  Wire wire;
  Wire other_wire;
  Shaper shaper{time, *board, network, kA};
  Greedy sender{shaper.wrap(relay_id(1), std::make_unique<FakeSocket>(wire))};
};

/// With relay r1, which passes bytes on to bank b.
class RouteTest : public ShaperTest {
 protected:
  Shaper relay{time, *board, network, relay_id(1)};
  Wire relay_input;
  Greedy from_a{relay.wrap(kA, std::make_unique<FakeSocket>(relay_input))};
  Greedy to_b{relay.wrap(kB, std::make_unique<FakeSocket>(other_wire))};
  Instant start = time.now();
};

TEST_F(RouteTest, TakesEachLinksSendingTimeAndLatency) {
  sender.write(50'000);
  ASSERT_TRUE(time.run_until([&] { return wire.arrived.size() == 50'000; }, 1s));
  relay_input.listener->on_readable();
  to_b.write(50'000);
  ASSERT_TRUE(time.run_until([&] { return other_wire.arrived.size() == 50'000; }, 1s));
  EXPECT_EQ(time.now() - start, 2 * (5ms + 10ms));
  EXPECT_EQ(metered().bytes, 100'000);
  EXPECT_DOUBLE_EQ(metered().dollars, 100e-6 * 0.01);
}

TEST_F(RouteTest, IsNoQuickerWhenBytesLeaveEarlyWithAnotherWakeUp) {
  const auto wake_at = [&](Duration since_start, Wire& input) {
    time.run_for(start + since_start - time.now());
    input.listener->on_readable();
    time.run_for(1us);
  };
  sender.write(50'000);
  wake_at(12'900us, wire);
  EXPECT_EQ(wire.arrived.size(), 0);
  wake_at(13'100us, wire);
  ASSERT_EQ(wire.arrived.size(), 50'000);
  relay_input.listener->on_readable();
  to_b.write(50'000);
  wake_at(29'900us, relay_input);
  EXPECT_EQ(other_wire.arrived.size(), 0);
  time.run_for(100us);
  EXPECT_EQ(other_wire.arrived.size(), 50'000);
}

TEST_F(ShaperTest, AGreedySenderGetsTheLinksCapacityWithABoundedQueue) {
  sender.on_writable();
  time.run_for(1010ms);
  EXPECT_NEAR(wire.arrived.size(), 10e6, 40e3);
  EXPECT_LT(sender.written - wire.arrived.size(), 300'000);
}

TEST_F(ShaperTest, TheNodesCapacityCapsItsLinksTogether) {
  Greedy other(shaper.wrap(relay_id(2), std::make_unique<FakeSocket>(other_wire)));
  sender.on_writable();
  other.on_writable();
  time.run_for(1010ms);
  EXPECT_NEAR(wire.arrived.size() + other_wire.arrived.size(), 15e6, 200e3);
}

TEST_F(ShaperTest, ANeighbourThatStopsReadingHoldsTheSenderBack) {
  wire.writable = false;
  sender.on_writable();
  time.run_for(5s);
  EXPECT_LT(sender.written, 400'000);
  wire.writable = true;
  wire.listener->on_writable();
  time.run_for(1s);
  EXPECT_GT(wire.arrived.size(), 9e6);
}

TEST_F(ShaperTest, ACutIsSilentBothWaysAndHealsAtTheNextRetransmission) {
  board->node(relay_id(1)).cut = true;
  sender.write(100);
  wire.listener->on_readable();
  time.run_for(1s);
  EXPECT_EQ(sender.readable_calls, 0);
  board->node(relay_id(1)).cut = false;
  time.run_for(400ms);
  EXPECT_EQ(wire.arrived.size(), 0);
  time.run_for(20ms);
  EXPECT_EQ(wire.arrived.size(), 100);
}

TEST_F(ShaperTest, BytesInFlightOutlastTheirConnection) {
  sender.write(100);
  sender.stream.reset();
  time.run_for(1s);
  EXPECT_EQ(wire.arrived.size(), 100);
}

TEST_F(ShaperTest, AStallStopsInMidFrame) {
  shaper.stall_writing(relay_id(1), true);
  sender.write(100);
  time.run_for(1s);
  EXPECT_EQ(wire.arrived.size(), 50);
  shaper.stall_writing(relay_id(1), false);
  time.run_for(1s);
  EXPECT_EQ(wire.arrived.size(), 100);
}

class BadLinkTest : public ShaperTest, public ::testing::WithParamInterface<std::string_view> {};

TEST_P(BadLinkTest, ChangesWhatArrivesInTimeAndNeverTheBill) {
  board->link(LinkId{0}).set_misbehaviour(adversary::parse_misbehaviour(GetParam()));
  for (int i = 0; i < 40; ++i) sender.write(1000);
  time.run_for(20ms);
  EXPECT_NE(wire.arrived, Bytes(40'000, 7));
  board->link(LinkId{0}).set_misbehaviour(std::nullopt);
  time.run_for(5s);
  EXPECT_EQ(metered().bytes, 40'000);
}

INSTANTIATE_TEST_SUITE_P(Each, BadLinkTest, ::testing::ValuesIn(adversary::kMisbehaviourNames));

}  // namespace
}  // namespace relaymesh::lab
