#include "lab/links/tap.h"

#include <gtest/gtest.h>

#include "lab/banks/payload.h"
#include "lab/small_world.h"
#include "protocol/hop/link_queues.h"
#include "support/virtual_time.h"

namespace relaymesh::lab {
namespace {

class Nowhere final : public wire::Links {
 public:
  bool writable(NodeId) override { return has_room; }
  void send(NodeId, wire::Frame) override {}
  void close(NodeId, std::string_view) override {}
  [[nodiscard]] wire::LinkMeasures measures(NodeId) const override { return {.held_bytes = held_bytes}; }

  bool has_room = true;
  uint64_t held_bytes = 0;
};

/// The tap in bank a.
class TapTest : public ::testing::Test {
 protected:
  wire::Plan new_plan() {
    wire::Plan plan{.issued = {++plans}, .source_symbols = 1, .vertices = {kA, relay_id(1), relay_id(2), kB}};
    plan.edges = {{0, 1, 1}, {0, 2, 1}, {1, 3, 1}, {2, 3, 1}};
    return plan;
  }

  wire::PlanId send_new_plan() {
    const wire::Plan plan = new_plan();
    tap.send(relay_id(1), wire::encode(wire::SignedPlan{plan}));
    return wire::id_of(wire::hash_of(plan));
  }

  /// Sends a symbol on the plan, and tells whether the tap knew whose it was.
  bool counts_symbols_of(wire::PlanId plan) {
    const coding::Geometry geometry{1, 100};
    tap.send(relay_id(1), wire::encode(wire::SymbolsFrame{
                              .plan = plan, .generation = {.geometry = geometry}, .symbols = {geometry, 1}}));
    return !tap.take_sending().empty();
  }

  void send_generation(wire::PlanId plan, uint64_t number, uint16_t edge, bool resent = false) {
    const coding::Geometry geometry{1, 100};
    tap.send(relay_id(1 + edge),
             wire::encode(wire::SymbolsFrame{
                 .plan = plan, .edge = edge, .generation = {number, geometry, 0, resent}, .symbols = {geometry, 1}}));
  }

  /// Where the first generation's symbols for r2 have just been seen.
  std::vector<Whereabouts> take_sightings(wire::PlanId plan) {
    std::vector<Whereabouts> places;
    for (const Sighting& seen : std::exchange(witness.notes().sightings, {})) {
      if (seen.edge == 1 && seen.sample == noise(static_cast<uint64_t>(plan), 0)) places.push_back(seen.where);
    }
    return places;
  }

  /// Other plans keep coming meanwhile.
  void let_pass(Duration duration) {
    for (Duration passed{}; passed < duration; passed += 1s) {
      board->set_trace_start(board->instant(0) - 1s);
      send_new_plan();
    }
  }

  testing::VirtualTime time;
  network::Network network = three_paths();
  std::unique_ptr<Board> board = Board::create(6, 6).value();
  Nowhere links;
  Shaper shaper{time, *board, network, kA};
  Witness witness{time, *board, Descriptor()};
  Tap tap{time, links, shaper, witness, network};
  uint32_t plans = 0;
};

TEST_F(TapTest, NotesEveryKindOfFrameThatGoesToAForbiddenRelay) {
  const NodeId forbidden = relay_id(3);
  const network::Network bordered({network.nodes().begin(), network.nodes().end()},
                                  {network.links().begin(), network.links().end()},
                                  {{.from = kA, .to = kB, .mbps = 1, .z = 1, .policy = {.avoid = {"carrier:elm"}}}});
  const auto envelope = [](wire::Cargo cargo, wire::Route route) {
    return wire::encode(wire::Envelope{.cargo = cargo, .route = std::move(route), .macs = {{}, {}}});
  };
  for (const wire::Frame& frame :
       {wire::encode(wire::SignedPlan{new_plan()}), envelope(wire::Cargo::kMessage, {kA, forbidden, kB}),
        envelope(wire::Cargo::kMessage, {kB, forbidden, kA}), envelope(wire::Cargo::kTrace, {kA, forbidden, kB}),
        envelope(wire::Cargo::kWatch, {kA, forbidden, relay_id(1)}),
        envelope(wire::Cargo::kNews, {relay_id(1), forbidden, kA}), wire::encode(wire::TraceReply{.origin = kA})}) {
    Tap fresh(time, links, shaper, witness, bordered);
    fresh.send(relay_id(1), frame);
    EXPECT_TRUE(witness.notes().trespasses.empty());
    fresh.send(forbidden, frame);
    EXPECT_EQ(std::exchange(witness.notes().trespasses, {}).size(), 1);
  }
}

TEST_F(TapTest, NoNumberOfOtherPlansPushesOneOut) {
  const wire::PlanId quiet = send_new_plan();
  for (int i = 0; i < 10'000; ++i) send_new_plan();
  EXPECT_TRUE(counts_symbols_of(quiet));
}

/// A node sends a plan again once it has not used it for half the idle time.
TEST_F(TapTest, KeepsAPlanForAsLongAsTheNodeMayUseItWithoutSendingItAgain) {
  const wire::PlanId plan = send_new_plan();
  for (int i = 0; i < 10; ++i) {
    let_pass(wire::kPlanIdleTime / 2 + i * 7s);
    EXPECT_TRUE(counts_symbols_of(plan));
  }
}

TEST_F(TapTest, ForgetsAPlanThatIsNoLongerUsed) {
  const wire::PlanId plan = send_new_plan();
  ASSERT_TRUE(counts_symbols_of(plan));
  let_pass(wire::kPlanIdleTime + 12s);
  EXPECT_FALSE(counts_symbols_of(plan));
}

TEST_F(TapTest, SymbolsCountWhereTheyAreAcceptedAndNotWhereTheyAreSent) {
  board->header().sample_one_in = 1;
  const wire::PlanId plan = send_new_plan();
  ASSERT_TRUE(counts_symbols_of(plan));
  ASSERT_EQ(witness.notes().launches.size(), 1);
  EXPECT_TRUE(witness.notes().crossings.empty());
  tap.on_accepted({.plan = plan, .count = 1});
  ASSERT_EQ(witness.notes().crossings.size(), 1);
  EXPECT_EQ(witness.notes().crossings[0].sample, witness.notes().launches[0].sample);
}

TEST_F(TapTest, NotesTheSymbolsThatALinkHeldAndThoseQueuedForItWhenItGoesDown) {
  board->header().sample_one_in = 1;
  const wire::PlanId plan = send_new_plan();
  protocol::Tally tally;
  protocol::LinkQueues queues(time, tap, tally);
  queues.on_link_up(relay_id(1));
  const auto send = [&](uint64_t number) {
    const coding::Geometry geometry{1, 100};
    const wire::Frame frame =
        wire::encode(wire::SymbolsFrame{.plan = plan, .generation = {number, geometry}, .symbols = {geometry, 1}});
    queues.send_symbols(relay_id(1), {kA, kB, 1, 100}, frame);
    links.held_bytes = frame.size();
    return noise(static_cast<uint64_t>(plan), number);
  };
  send(1);
  std::vector<uint64_t> expected{send(2), send(3)};
  links.has_room = false;
  expected.push_back(send(4));
  queues.on_link_down(relay_id(1));
  std::vector<uint64_t> stranded;
  for (const Stranding& stranding : witness.notes().strandings) stranded.push_back(stranding.sample);
  EXPECT_EQ(stranded, expected);
}

TEST_F(TapTest, CountsEachNewGenerationOnceInWhateverOrderItsFramesLeave) {
  const wire::PlanId plan = send_new_plan();
  for (const uint16_t edge : {0, 1}) {
    for (const uint64_t number : {1, 0, 2}) send_generation(plan, number, edge, number == 2);
  }
  EXPECT_EQ(tap.take_sending().at(0), 200);
}

TEST_F(TapTest, SymbolsAreWaitingOnlyUntilTheirLinkIsIdleOrLaterOnesPassThem) {
  board->header().sample_one_in = 1;
  for (const bool is_passed : {false, true}) {
    const wire::PlanId plan = send_new_plan();
    send_generation(plan, 0, 0);
    links.held_bytes = 1;
    time.run_for(kSightEvery);
    EXPECT_EQ(take_sightings(plan), std::vector{Whereabouts::kQueued});
    is_passed ? send_generation(plan, 1, 1) : void(links.held_bytes = 0);
    time.run_for(is_passed ? 0s : kSightEvery);
    EXPECT_EQ(take_sightings(plan), std::vector{Whereabouts::kDropped});
    links.held_bytes = 1;
    time.run_for(kSightEvery);
    EXPECT_TRUE(take_sightings(plan).empty());
  }
}

TEST_F(TapTest, SymbolsOfTheSessionsNextPlanPassThemToo) {
  board->header().sample_one_in = 1;
  const wire::PlanId earlier = send_new_plan();
  const wire::PlanId plan = send_new_plan();
  send_generation(plan, 0, 0);
  let_pass(1s);
  send_generation(earlier, 5, 1);
  EXPECT_TRUE(take_sightings(plan).empty());
  send_generation(send_new_plan(), 0, 1);
  EXPECT_EQ(take_sightings(plan), std::vector{Whereabouts::kDropped});
}

TEST_F(TapTest, NotesWhenALinkHasPassedSymbolsOn) {
  board->header().sample_one_in = 1;
  const wire::PlanId plan = send_new_plan();
  send_generation(plan, 0, 1);
  EXPECT_EQ(take_sightings(plan), std::vector{Whereabouts::kWritten});
  time.run_for(kSightEvery);
  EXPECT_EQ(take_sightings(plan), std::vector{Whereabouts::kPassed});
}

TEST_F(TapTest, ASmallGenerationOnOnePathIsDataUnlessItsPlanIsAProbes) {
  for (const auto lifetime : {wire::kPlanLifetime, wire::kProbeLifetime}) {
    const wire::Plan plan{
        .lifetime = lifetime, .source_symbols = 1, .vertices = {kA, relay_id(1), kB}, .edges = {{0, 1, 1}, {1, 2, 1}}};
    tap.send(relay_id(1), wire::encode(wire::SignedPlan{plan}));
    EXPECT_EQ(counts_symbols_of(wire::id_of(wire::hash_of(plan))), lifetime == wire::kPlanLifetime);
  }
}

}  // namespace
}  // namespace relaymesh::lab
