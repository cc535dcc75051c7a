#include "protocol/lanes/demultiplexer.h"

#include <gtest/gtest.h>

#include "support/virtual_time.h"

namespace relaymesh::protocol {
namespace {

struct Transport : ReceiveChannel {
  void consumed(size_t bytes) override { consumed_bytes += bytes; }
  void set_status(Bytes status, protocol::Urgency /*urgency*/) override { EXPECT_LE(status.size(), kMaxStatusBytes); }
  void abort(std::string_view /*cause*/) override { is_aborted = true; }

  size_t consumed_bytes = 0;
  bool is_aborted = false;
};

/// It consumes nothing, as a full inbox does.
struct Sink : StreamSink {
  void on_open(ReceiveChannel& opened) override {
    lane = &opened;
    ++openings;
  }
  void on_close() override { kept.clear(); }
  void on_data(Buffer bytes) override { kept.push_back(std::move(bytes)); }
  void on_question(ByteView /*question*/, std::function<void(Bytes)> answer) override { answer({}); }

  ReceiveChannel* lane = nullptr;
  int openings = 0;
  std::vector<Buffer> kept;
};

class Lanes : public ::testing::Test {
 public:
  Lanes() {
    lanes.set_sink("", &unnamed);
    lanes.set_sink("pay", &pay);
    lanes.on_open(transport);
    open(1);
  }

  void open(Lane lane) {
    lanes.on_question(encode(LaneQuestion{0, lane, "pay", {}}), [](const Bytes&) {});
  }

  Buffer deliver(const std::vector<LaneHeader>& frames) {
    Writer stream;
    for (const LaneHeader& frame : frames) stream.raw(encode(frame)).raw(Bytes(frame.bytes));
    Buffer bytes = Buffer::copy_of(stream.view());
    lanes.on_data(bytes);
    return bytes;
  }

  testing::VirtualTime time{1};
  SharedBudget parking{100'000, 0};
  Transport transport;
  Sink unnamed;
  Sink pay;
  Demultiplexer lanes{time, parking};
};

TEST_F(Lanes, AFewBytesKeepNoLargeBufferInMemory) {
  const Buffer whole = deliver({{1, 1}, {0, kMaxLaneFrameBytes}});
  const auto is_part_of_it = [&](const Buffer& piece) {
    return std::less_equal()(whole.data(), piece.data()) && std::less()(piece.data(), whole.data() + whole.size());
  };
  EXPECT_FALSE(is_part_of_it(pay.kept.at(0)));
  EXPECT_TRUE(is_part_of_it(unnamed.kept.at(0)));
}

TEST_F(Lanes, TinyFramesAreJoined) {
  deliver(std::vector<LaneHeader>(10'000, {1, 3}));
  ASSERT_EQ(pay.kept.size(), 1);
  EXPECT_EQ(pay.kept.front().size(), 30'000);
}

TEST_F(Lanes, AStalledOneFreesCreditOnlyWithinTheBudgetAndEveryByteOnce) {
  const size_t bytes = deliver({{1, 40'000}, {7, 100}, {1, 40'000}}).size();
  EXPECT_EQ(transport.consumed_bytes, bytes - 80'000);
  pay.lane->stall();
  EXPECT_EQ(parking.held_bytes(), 50'000);
  EXPECT_EQ(transport.consumed_bytes, bytes - 30'000);
  pay.lane->consumed(20'000);
  EXPECT_EQ(transport.consumed_bytes, bytes - 30'000);
  time.run_for(1s);
  open(2);
  EXPECT_EQ(parking.held_bytes(), 0);
  EXPECT_EQ(transport.consumed_bytes, bytes);
}

TEST_F(Lanes, ASenderCannotOpenThemWithoutRest) {
  time.run_for(1s);
  for (Lane lane = 2; lane < 1000; ++lane) open(lane);
  EXPECT_EQ(pay.openings, 2);
}

TEST_F(Lanes, AFrameThatIsTooLongEndsTheStream) {
  deliver({{1, kMaxLaneFrameBytes + 1}});
  EXPECT_TRUE(transport.is_aborted);
  EXPECT_TRUE(pay.kept.empty());
}

}  // namespace
}  // namespace relaymesh::protocol
