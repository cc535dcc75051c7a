#include <gtest/gtest.h>

#include "protocol/hop/link_queues.h"
#include "support/virtual_time.h"
#include "wire/frames.h"

namespace relaymesh::protocol {
namespace {

constexpr NodeId kNeighbour{1};

class ControlQueue : public ::testing::Test, private wire::Links {
 protected:
  ControlQueue() { queues.on_link_up(kNeighbour); }

  void drain() {
    open_ = true;
    queues.on_writable(kNeighbour);
  }

  testing::VirtualTime time;
  Tally tally;
  LinkQueues queues{time, *this, tally};
  size_t sent_bytes = 0;
  size_t sent_plans = 0;
  size_t symbols_before_a_plan = 0;

 private:
  bool writable(NodeId /*neighbour*/) override { return open_; }
  void send(NodeId /*neighbour*/, wire::Frame frame) override {
    sent_bytes += frame.size();
    sent_plans += wire::is_plan(frame.head) ? 1 : 0;
    symbols_before_a_plan += sent_plans == 0 && wire::is_symbols(frame.head) ? 1 : 0;
  }
  void close(NodeId /*neighbour*/, std::string_view /*reason*/) override {}

  bool open_ = false;
};

TEST_F(ControlQueue, ThatMessagesHaveFilledStillTakesAPlan) {
  for (int message = 0; message < 100; ++message) queues.send_control(kNeighbour, {Bytes(32 << 10)});
  queues.send_control(kNeighbour, wire::encode(wire::SignedPlan{}));
  drain();
  EXPECT_EQ(sent_plans, 1U);
}

TEST_F(ControlQueue, LetsNoSymbolsOvertakeTheirPlanThoughTheirBankIsPastItsRation) {
  const Flow flow{NodeId{2}, NodeId{3}, 10, 100};
  for (int message = 0; message < 100; ++message)
    queues.send_control(kNeighbour, {Bytes(8 << 10)}, {flow.from, flow.to});
  for (int message = 0; message < 100; ++message) queues.send_control(kNeighbour, {Bytes(100)}, {flow.from, flow.to});
  const wire::Frame plan = wire::encode(wire::SignedPlan{});
  queues.send_control(kNeighbour, plan, {flow.from, flow.to});
  const coding::Geometry geometry{1, 100};
  const wire::SymbolsFrame symbols{.generation = {0, geometry}, .symbols = {geometry, 1}};
  queues.send_symbols(kNeighbour, flow, wire::encode(symbols));
  drain();
  EXPECT_EQ(sent_plans, 1U);
  EXPECT_EQ(symbols_before_a_plan, 0U);
}

TEST_F(ControlQueue, IsBoundedForPlansToo) {
  const wire::Frame plan = wire::encode(wire::SignedPlan{});
  for (size_t bytes = 0; bytes < 4 << 20; bytes += plan.size()) queues.send_control(kNeighbour, plan);
  drain();
  EXPECT_LE(sent_bytes, 3U << 20);
}

}  // namespace
}  // namespace relaymesh::protocol
