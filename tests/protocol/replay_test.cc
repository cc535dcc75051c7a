// A relay that records what passes it, and sends it again. No node's clock is trusted.

#include <gmock/gmock.h>

#include "protocol/hand_mesh.h"

namespace relaymesh::testing::replay_test {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr NodeId kSender{0};
constexpr NodeId kRecorder{1};
constexpr NodeId kHonest{2};
constexpr NodeId kReceiver{3};
constexpr NodeId kBystander{4};

class Replay : public ::testing::Test {
 protected:
  /// One generation on a new plan, as the recorder would pass it on.
  std::vector<wire::Frame> record_plan(HandNode& bank, std::chrono::seconds lifetime = wire::kPlanLifetime) {
    HandPlan plan(bank, {.lifetime = lifetime,
                         .source_symbols = 1,
                         .vertices = {bank.id, kRecorder, kHonest, kReceiver},
                         .edges = {{0, 1, 1}, {1, 2, 1}, {2, 3, 1}}});
    plan.send(0, 10);
    bank.pass_to(recorder);
    return recorder.take(kHonest);
  }
  std::vector<wire::Frame> record_message(HandNode& bank) {
    bank.exchange.courier.send({bank.id, kRecorder, kHonest, kReceiver}, Bytes(1));
    wire::Envelope envelope =
        std::get<wire::Envelope>(wire::parse_frame(wire::join(bank.take(kRecorder).at(0))).value());
    envelope.macs.erase(envelope.macs.begin());
    return {wire::encode(envelope)};
  }
  void guess_voucher(wire::SignedPlan& plan) {
    const Bytes vouched = wire::vouched_bytes(wire::hash_of(plan.plan), plan.signature);
    const crypto::ShortMac mac = sender.exchange.context.keyring.mac(kHonest, vouched);
    std::copy_n(mac.begin(), sizeof(wire::Voucher), plan.vouchers[1].begin());
  }
  /// Returns what the honest relay passes on.
  std::vector<wire::Frame> play(const std::vector<wire::Frame>& frames) {
    for (const wire::Frame& frame : frames) honest.hear(kRecorder, frame);
    return honest.take(kReceiver);
  }

  VirtualMesh mesh{
      hand_network({"sender", "recorder", "honest", "receiver", "bystander"}, kReceiver,
                   {{kSender, kRecorder}, {kBystander, kRecorder}, {kRecorder, kHonest}, {kHonest, kReceiver}})};
  HandNode sender{mesh, kSender};
  HandNode bystander{mesh, kBystander};
  HandNode recorder{mesh, kRecorder};
  HandNode honest{mesh, kHonest};
};

TEST_F(Replay, APlanOfOneRouteIsKeptWhileItsFirstSymbolsQueue) {
  const std::vector<wire::Frame> frames = record_plan(sender);
  play({frames.front()});
  mesh.time.run_for(3 * wire::kSingleRouteIdleTime);
  EXPECT_THAT(symbols_in(play({frames.back()})), SizeIs(1));
}

TEST_F(Replay, AGenerationIsNoReplayForComingLongAfterTheNext) {
  HandPlan plan(sender, {.source_symbols = 1,
                         .vertices = {kSender, kRecorder, kHonest, kReceiver},
                         .edges = {{0, 1, 1}, {1, 2, 1}, {2, 3, 1}}});
  plan.send(1);
  sender.pass_to(recorder);
  play(recorder.take(kHonest));
  plan.send(0);
  sender.pass_to(recorder);
  mesh.time.run_for(3 * wire::kGenerationMemory / 2);
  EXPECT_THAT(symbols_in(play(recorder.take(kHonest))), SizeIs(1));
}

TEST_F(Replay, MessagesFromAnyNumberOfStartsPassOnceEach) {
  std::vector<wire::Frame> recorded;
  for (int start = 0; start < 1500; ++start) {
    HandNode restarted(mesh, kSender);
    recorded.push_back(record_message(restarted).at(0));
    ASSERT_THAT(play({recorded.back()}), SizeIs(1));
    mesh.time.run_for(1s);
  }
  for (int round = 0; round < 2; ++round) EXPECT_THAT(play(recorded), IsEmpty());
  EXPECT_THAT(play(record_message(sender)), SizeIs(1));
  EXPECT_THAT(play(record_message(bystander)), SizeIs(1));
}

TEST_F(Replay, AMessageThatWasHeldBackForMinutesIsRefused) {
  const auto held = record_message(sender);
  mesh.time.run_for(2 * wire::kStampLifetime);
  ASSERT_THAT(play(record_message(sender)), SizeIs(1));
  EXPECT_THAT(play(held), IsEmpty());
}

TEST_F(Replay, AMessageThatWasHeldBackDoesNotMakeAStoppedBankSeemToRun) {
  const auto held = play(record_message(sender));
  mesh.time.run_for(2 * wire::kStampLifetime);
  HandNode restarted(mesh, kReceiver);
  restarted.hear(kHonest, held.at(0));
  EXPECT_FALSE(restarted.exchange.courier.last_heard(kSender));
  restarted.hear(kHonest, play(record_message(sender)).at(0));
  EXPECT_EQ(restarted.exchange.courier.last_heard(kSender), mesh.time.now());
}

TEST_F(Replay, NoNumberOfPlansFlushesTheMemoryOfAnother) {
  const auto victim = record_plan(bystander);
  ASSERT_THAT(symbols_in(play(victim)), SizeIs(1));
  const auto first = record_plan(sender);
  ASSERT_THAT(symbols_in(play(first)), SizeIs(1));
  const auto unused = record_plan(bystander);
  mesh.time.run_for(1min);
  play(record_message(sender));
  // Plans with no signature to check, which their vouchers stand in for.
  wire::SignedPlan filler = std::get<wire::SignedPlan>(wire::parse_frame(wire::join(first.at(0))).value());
  for (int count = 0; count < 36'000; ++count) {
    filler.plan.nonce = mesh.time.random().array<16>();
    filler.plan.issued = sender.exchange.context.clock.read();
    guess_voucher(filler);
    ASSERT_THAT(play({wire::encode(filler)}), SizeIs(1));
    mesh.time.run_for(10ms);
  }
  mesh.time.run_for(1min);
  EXPECT_THAT(play(victim), IsEmpty());
  EXPECT_THAT(play(first), IsEmpty());
  EXPECT_THAT(symbols_in(play(unused)), SizeIs(1)) << "another bank's plans crowd out none of this one's";
  EXPECT_THAT(symbols_in(play(record_plan(sender))), SizeIs(1));
}

TEST_F(Replay, AGuessedVoucherCannotMakeAnOriginsMessagesSeemOld) {
  const auto genuine = record_plan(sender);
  play(genuine);
  wire::SignedPlan forged = std::get<wire::SignedPlan>(wire::parse_frame(wire::join(genuine.at(0))).value());
  forged.plan.issued.unix_s = UINT32_MAX;
  guess_voucher(forged);
  EXPECT_THAT(play({wire::encode(forged)}), IsEmpty());
  EXPECT_THAT(play(record_message(sender)), SizeIs(1));
}

TEST_F(Replay, AProbeCannotBeSavedUp) {
  const auto probe = record_plan(sender, wire::kProbeLifetime);
  const auto plan = record_plan(sender);
  mesh.time.run_for(2 * wire::kProbeLifetime);
  play(record_message(sender));
  EXPECT_THAT(symbols_in(play(probe)), IsEmpty());
  EXPECT_THAT(symbols_in(play(plan)), SizeIs(1));
}

TEST_F(Replay, AClockThatIsDaysOutOrStepsBlocksNothing) {
  VirtualProcess process(mesh.time, 1);
  HandNode skewed(mesh, kSender, &process);
  for (const Duration offset : {48h, -48h, 0h, 24h * 365, 0h}) {
    process.wall_offset = offset;
    EXPECT_THAT(play(record_message(skewed)), SizeIs(1));
    EXPECT_THAT(symbols_in(play(record_plan(skewed, wire::kProbeLifetime))), SizeIs(1));
    mesh.time.run_for(1s);
  }
}

TEST(ReplayGuard, KeepsNoMarksForMessagesThatAreOldAndStillRefusesThem) {
  testing::VirtualTime time;
  protocol::ReplayGuard guard(time);
  const auto stamp = [](uint32_t boot, uint64_t count) { return wire::Stamp{{boot, 1000}, count}; };
  for (uint32_t boot = 0; boot < 20; ++boot) {
    for (uint64_t count = 1; count < 20'000; count += 7) ASSERT_TRUE(guard.is_new(NodeId{1}, stamp(boot, count)));
  }
  EXPECT_GT(guard.message_bytes(), 20'000U);
  time.run_for(5min);
  EXPECT_EQ(guard.message_bytes(), 0U);
  EXPECT_FALSE(guard.is_new(NodeId{1}, stamp(3, 19'993)));
  EXPECT_TRUE(guard.is_new(NodeId{1}, stamp(3, 20'001)));
  EXPECT_TRUE(guard.is_new(NodeId{1}, stamp(3, 20'000)));
  EXPECT_FALSE(guard.is_new(NodeId{1}, stamp(3, 20'001)));
}

TEST(ReplayGuard, HearsAClockThatIsSetBackAfterHoursOfStepsAndRefusesTheOldBoots) {
  VirtualTime time;
  protocol::ReplayGuard guard(time);
  const NodeId origin{1};
  constexpr uint32_t kSteps = 18'000;
  const auto first_of = [](uint32_t boot) { return wire::Stamp{{boot, 100'000 + boot}, 1}; };
  for (uint32_t boot = 0; boot < kSteps; ++boot) {
    ASSERT_TRUE(guard.is_new(origin, first_of(boot)));
    time.run_for(500ms);
  }
  // Each worker has a boot of its own, and neither may push out the other.
  for (uint64_t count = 1; count < 3; ++count) {
    for (const uint32_t boot : {kSteps, kSteps + 1}) EXPECT_TRUE(guard.is_new(origin, {{boot, 1000}, count}));
  }
  for (uint32_t boot = 1000; boot < kSteps; boot += 100) EXPECT_FALSE(guard.is_new(origin, first_of(boot)));
  EXPECT_TRUE(guard.is_new(origin, {{1000, 101'001}, 2})) << "a forgotten boot may still run";
  EXPECT_FALSE(guard.is_new(origin, first_of(1000)));
}

TEST(ReplayGuard, RefusesBootsThatComeTooFastForTheirNumbersToBeKept) {
  VirtualTime time;
  protocol::ReplayGuard guard(time);
  const auto first_of = [](uint32_t boot) { return wire::Stamp{{boot, 100'000 + boot}, 1}; };
  for (uint32_t boot = 0; boot < 18'000; ++boot) ASSERT_TRUE(guard.is_new(NodeId{1}, first_of(boot)));
  for (uint32_t boot = 0; boot < 18'000; boot += 100) EXPECT_FALSE(guard.is_new(NodeId{1}, first_of(boot)));
}

TEST(ReplayGuard, AdmitsEachStampOnceInAnyOrderAndAcrossRestarts) {
  VirtualTime time;
  protocol::ReplayGuard guard(time);
  const NodeId origin{1};
  for (const wire::Stamp stamp : {wire::Stamp{{7}, 900}, {{7}, 3}, {{2}, 3}, {{7}, 901}, {{7}, 17'000}}) {
    EXPECT_TRUE(guard.is_new(origin, stamp));
    EXPECT_FALSE(guard.is_new(origin, stamp));
  }
  EXPECT_FALSE(guard.is_new(origin, {{7}, 3})) << "behind the window";
  EXPECT_FALSE(guard.is_new(origin, {{7}, 900}));
  EXPECT_TRUE(guard.is_new(origin, {{7}, 16'387})) << "its slot once held 3";
  EXPECT_TRUE(guard.is_new(NodeId{2}, {{7}, 900}));
}

}  // namespace
}  // namespace relaymesh::testing::replay_test
