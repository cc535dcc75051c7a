#include <gmock/gmock.h>

#include "protocol/blame/promise_trail.h"
#include "protocol/hand_mesh.h"
#include "protocol/sending/top_up_guard.h"

namespace relaymesh::testing::top_up_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeId kSender{0};
constexpr NodeId kPrompt{1};
constexpr NodeId kLate{2};
constexpr NodeId kMixer{3};
constexpr NodeId kNext{4};
constexpr NodeId kReceiver{5};

network::Network kite() {
  return hand_network(
      {"sender", "prompt", "late", "mixer", "next", "receiver"}, kReceiver,
      {{kSender, kPrompt}, {kSender, kLate}, {kPrompt, kMixer}, {kLate, kMixer}, {kMixer, kNext}, {kNext, kReceiver}});
}

/// The receiver needs both of the mixer's inputs, and one of them has missed the deadline.
class TopUp : public ::testing::Test {
 protected:
  void SetUp() override {
    plan.send(0);
    sender.pass_to(prompt);
    sender.pass_to(late);
    prompt.pass_to(mixer);
    held = late.take(kMixer);
    mesh.time.run_for(300ms);
    first = mixer.take(kNext);
    for (const wire::Frame& frame : first) next.hear(kMixer, frame);
    next.pass_to(receiver);
    ASSERT_EQ(symbols_in(first).at(0).symbols.count, 2U);
    ASSERT_THAT(receiver.decodable, IsEmpty());
  }

  void deliver_late_input() {
    for (const wire::Frame& frame : held) mixer.hear(kLate, frame);
  }

  VirtualMesh mesh{kite()};
  HandNode sender{mesh, kSender};
  HandNode prompt{mesh, kPrompt};
  HandNode late{mesh, kLate};
  HandNode mixer{mesh, kMixer};
  HandNode next{mesh, kNext};
  HandNode receiver{mesh, kReceiver};
  HandPlan plan{sender,
                {.source_symbols = 4,
                 .recoded = true,
                 .vertices = {kSender, kPrompt, kLate, kMixer, kNext, kReceiver},
                 .edges = {{0, 1, 2}, {0, 2, 2}, {1, 3, 2, 200}, {2, 3, 2, 200}, {3, 4, 4}, {4, 5, 4, 400}}}};
  std::vector<wire::Frame> held;
  std::vector<wire::Frame> first;
};

/// A session that seldom sends would otherwise lose its next generation's surplus, however long ago the forger left.
TEST_F(TopUp, AMixerWaitsAgainForALinkWhoseBadTagIsOld) {
  wire::SymbolsFrame forged = symbols_in(held).at(0);
  forged.symbols.tags.writable()[0] ^= 1;
  if (wire::is_plan(held.front().head)) mixer.hear(kLate, held.front());
  mixer.hear(kLate, wire::encode(forged));
  const auto symbols_mixed = [&](uint64_t generation) {
    mixer.take(kNext);
    plan.send(generation);
    sender.pass_to(prompt);
    sender.pass_to(late);
    prompt.pass_to(mixer);
    late.pass_to(mixer);
    return symbols_in(mixer.take(kNext)).at(0).symbols.count;
  };
  EXPECT_EQ(symbols_mixed(1), 2U);
  mesh.time.run_for(2s);
  EXPECT_EQ(symbols_mixed(2), 4U);
}

TEST_F(TopUp, CarriesALateInputAllTheWay) {
  mesh.time.run_for(2s);
  deliver_late_input();
  mixer.pass_to(next);
  next.pass_to(receiver);
  EXPECT_THAT(receiver.decodable, ElementsAre(0));
  EXPECT_EQ(receiver.top_ups, 1);
}

TEST_F(TopUp, IsReportedAsSoonAsItIsPromised) { EXPECT_EQ(receiver.top_ups, 1); }

TEST_F(TopUp, HoldsOnlyTheLateSymbolsAndGoesOnce) {
  deliver_late_input();
  deliver_late_input();
  const std::vector<wire::SymbolsFrame> sent = symbols_in(mixer.take(kNext));
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].symbols.count, 2U);
  EXPECT_EQ(sent[0].marks & wire::kMarkMore, 0);
}

TEST_F(TopUp, CrossesAMachineThatIsStarvedForLongerThanGenerationsAreUsuallyRemembered) {
  mesh.time.run_for(3 * wire::kGenerationMemory);
  deliver_late_input();
  mixer.pass_to(next);
  const std::vector<wire::Frame> topped_up = next.take(kReceiver);
  ASSERT_EQ(symbols_in(topped_up).size(), 1U);
  for (const wire::Frame& frame : topped_up) receiver.hear(kNext, frame);
  EXPECT_EQ(receiver.dropped("replayed"), 0U);
}

TEST_F(TopUp, CarriesTheMarksOfTheQueueThatMadeItLate) {
  wire::add_mark(held.back(), wire::kMarkCongested);
  deliver_late_input();
  const uint8_t marks = symbols_in(mixer.take(kNext)).at(0).marks;
  EXPECT_NE(marks & wire::kMarkCongested, 0);
}

TEST_F(TopUp, IsSentHoweverLongItsInputHasQueued) {
  plan.send(1);
  sender.pass_to(late);
  mixer.hear(kLate, held.front());
  late.pass_to(mixer);
  mesh.time.run_for(1s);
  mixer.take(kNext);
  mesh.time.run_for(3 * wire::kLongestLateness);
  deliver_late_input();
  mixer.pass_to(next);
  const std::vector<wire::Frame> topped_up = next.take(kReceiver);
  ASSERT_EQ(symbols_in(topped_up).size(), 1U);
  for (const wire::Frame& frame : topped_up) receiver.hear(kNext, frame);
  EXPECT_EQ(receiver.dropped("replayed"), 0U);
}

TEST_F(TopUp, IsNotSentForWhatWasOvertakenLongAgo) {
  plan.send(100);
  sender.pass_to(late);
  mixer.hear(kLate, held.front());
  late.pass_to(mixer);
  mesh.time.run_for(1s);
  ASSERT_EQ(symbols_in(mixer.take(kNext)).size(), 1U);
  mesh.time.run_for(wire::kLongestLateness + 2s);
  deliver_late_input();
  EXPECT_THAT(symbols_in(mixer.take(kNext)), IsEmpty());
}

TEST_F(TopUp, PassesOnOneSymbolOfAllThatABadRelayRepeats) {
  for (int copy = 0; copy < 5; ++copy) next.hear(kMixer, first.back());
  const std::vector<wire::SymbolsFrame> sent = symbols_in(next.take(kReceiver));
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].symbols.count, 1U);
  EXPECT_EQ(next.dropped("late"), 3U);
  EXPECT_EQ(next.dropped("replayed"), 1U);
}

TEST_F(TopUp, EndsWithOneSymbolIfNothingIsNew) {
  wire::SymbolsFrame last = symbols_in(first).at(0);
  last.marks = 0;
  next.hear(kMixer, wire::encode(last));
  const std::vector<wire::SymbolsFrame> sent = symbols_in(next.take(kReceiver));
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].symbols.count, 1U);
  EXPECT_EQ(sent[0].marks & wire::kMarkMore, 0);
}

TEST_F(TopUp, DoesNotWaitForAnInputThatNeverCompletes) {
  wire::add_mark(held.back(), wire::kMarkMore);
  deliver_late_input();
  mesh.time.run_for(40ms);
  mixer.pass_to(next);
  next.pass_to(receiver);
  EXPECT_THAT(receiver.decodable, ElementsAre(0));
}

/// The share of ten minutes' generations, ten a second, that the guard keeps off mixers.
double share_on_stripes(int generations_per_promise, double cost_in_generations = 0) {
  constexpr int kGenerations = 6000;
  protocol::TopUpGuard guard;
  int recoded = 0;
  for (int generation = 0; generation < kGenerations; ++generation) {
    const Instant now(1h + generation * 100ms);
    if (guard.is_on(now)) continue;
    guard.on_recoded_generation(1);
    if (++recoded % generations_per_promise != 0) continue;
    guard.on_promises(1, now);
    guard.on_top_ups(cost_in_generations, now);
  }
  return 1 - static_cast<double>(recoded) / kGenerations;
}

TEST(TopUpGuard, LetsBurstsMeetNowAndThenForEver) { EXPECT_EQ(share_on_stripes(50), 0); }

TEST(TopUpGuard, KeepsASessionFromARelayThatAlwaysPromises) { EXPECT_GT(share_on_stripes(1), 0.98); }

TEST(TopUpGuard, WeighsWhatTheTopUpsCost) {
  EXPECT_EQ(share_on_stripes(3, 0.03), 0) << "as when links lose 2% of their packets in bursts";
  EXPECT_GT(share_on_stripes(10, 0.7), 0.95);
}

TEST(PromiseTrail, PointsOnlyToTheLinksOfARelayThatBeginsPromisesWhateverItSays) {
  using protocol::Promise;
  const auto sources = [](std::array<Promise, 2> first_hops) {
    protocol::PromiseTrail trail(
        {.vertices = {kSender, kPrompt, kLate, kMixer, kNext}, .edges = {{0, 1}, {0, 2}, {1, 3}, {2, 3}, {3, 4}}});
    using Verdicts = std::vector<protocol::Verdict>;
    trail.add({kSender, kPrompt, kMixer, kNext},
              Verdicts{{.promise = Promise::kNone}, {.promise = Promise::kNone}, {.promise = Promise::kMade}});
    trail.add({kSender, kLate, kMixer}, Verdicts{{.promise = first_hops[0]}, {.promise = first_hops[1]}});
    return trail.sources();
  };
  for (const Promise sent : {Promise::kMade, Promise::kDenied, Promise::kLate}) {
    EXPECT_EQ(sources({Promise::kNone, sent}), (protocol::LinkSet{{kLate, kMixer}}));
    EXPECT_EQ(sources({sent, Promise::kMade}), (protocol::LinkSet{{kSender, kLate}}));
  }
  EXPECT_THAT(sources({Promise::kUnknown, Promise::kUnknown}), IsEmpty());
}

TEST(TopUpGuard, OverlooksOnlyThePromisesThatAFailureExplains) {
  protocol::TopUpGuard guard;
  const Instant found(1h);
  guard.excuse(found + 300ms, found);
  guard.on_promises(100, found + 200ms);
  EXPECT_FALSE(guard.is_on(found + 200ms));
  guard.on_promises(20, found + 400ms);
  // The same failure, reviewed again, earns nothing more.
  guard.excuse(found + 300ms, found + 500ms);
  guard.on_promises(20, found + 600ms);
  EXPECT_TRUE(guard.is_on(found + 600ms));
}

}  // namespace
}  // namespace relaymesh::testing::top_up_test
