// Each misbehaviour must do real harm, or the tests that survive it show nothing.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "coding/encoder.h"
#include "network/session_entry.h"
#include "protocol/hop/exchange.h"
#include "support/virtual_mesh.h"

namespace relaymesh::adversary {
namespace {

constexpr NodeId kSender{0};
constexpr NodeId kBad{1};
constexpr NodeId kReceiver{2};
/// It never runs. But only a mixer can owe a top-up, so a recoded plan gives the bad relay this second input.
constexpr NodeId kIdle{3};
constexpr uint8_t kSymbols = 4;
constexpr int kRounds = 400;

network::Network line() {
  using enum network::NodeKind;
  return {
      {{"sender", kSite}, {"bad", kRelay}, {"receiver", kSite}, {"idle", kRelay}},
      {{kSender, kBad, 0, 100, 1}, {kBad, kReceiver, 0, 100, 1}, {kSender, kIdle, 0, 100, 1}, {kIdle, kBad, 0, 100, 1}},
      {{kSender, kReceiver, 1}}};
}

/// What the two banks saw of some rounds, each of one generation, one message and one trace.
struct Seen {
  int generations = 0;
  int messages = 0;
  int late_messages = 0;
  int clean_traces = 0;
  int top_ups = 0;
};

class Adversary : public ::testing::Test, private protocol::Site {
 protected:
  Adversary() {
    sender_node_.start(sender_);
    bad_node_.start(*bad_);
    receiver_node_.start(receiver_);
    mesh_.time.run_for(100ms);
  }
  ~Adversary() override {
    for (testing::VirtualNode* node : {&sender_node_, &bad_node_, &receiver_node_}) node->kill();
  }

  Seen run(std::optional<Misbehaviour> misbehaviour) {
    seen_ = {};
    bad_->set_misbehaviour(misbehaviour);
    for (int round = 0; round < kRounds; ++round) {
      send_round();
      mesh_.time.run_for(20ms);
    }
    bad_->set_misbehaviour(std::nullopt);
    mesh_.time.run_for(6s);
    return seen_;
  }

  uint64_t rejected_bytes() { return receiver_.context.tally.link(kBad).rejected_bytes; }

  bool recoded_ = false;
  testing::VirtualMesh mesh_{line()};
  testing::VirtualNode& sender_node_ = mesh_.spawn(kSender);
  testing::VirtualNode& bad_node_ = mesh_.spawn(kBad);
  testing::VirtualNode& receiver_node_ = mesh_.spawn(kReceiver);
  std::unique_ptr<BadRelay> bad_ =
      BadRelay::create(bad_node_, bad_node_, bad_node_, mesh_.map(), mesh_.credentials(kBad));

 private:
  /// A new plan each time, so that one bad tag does not hide the rest.
  void send_round() {
    Random& random = mesh_.time.random();
    wire::Plan plan{.nonce = random.array<16>(),
                    .session_entry = network::session_entry(*mesh_.map(), mesh_.network().sessions().at(0)),
                    .source_symbols = kSymbols,
                    .recoded = recoded_,
                    .vertices = {kSender, kBad, kReceiver},
                    .edges = {{0, 1, kSymbols, 30}, {1, 2, kSymbols, 30}}};
    const wire::Route route = plan.vertices;
    if (recoded_) {
      plan.vertices = {kSender, kIdle, kBad, kReceiver};
      plan.edges = {{0, 2, kSymbols, 30}, {2, 3, kSymbols, 30}, {0, 1, 1, 30}, {1, 2, 1, 30}};
    }
    const crypto::Digest hash = wire::hash_of(plan);
    protocol::Keyring& keyring = sender_.context.keyring;
    const std::vector<coding::Checker> checkers{
        {coding::TagKey(protocol::tag_key(keyring.secrets(kBad)[0], hash, plan.edges[0].to)), {1}},
        {coding::TagKey(protocol::tag_key(keyring.secrets(kReceiver)[0], hash, plan.edges[1].to)), {}}};
    const wire::GenerationHeader header{.number = 1, .geometry = {kSymbols, 1000}};
    plan_ = sender_.plans.install_own(plan);
    plan_->stations.front().emit(
        header, coding::encode(Buffer::copy_of(Bytes(kSymbols * 1000, 7)), header.geometry, wire::tagged_bytes(header),
                               checkers, std::vector<coding::Output>(recoded_ ? 2 : 1, {kSymbols, {0, 1}}), random));
    sender_.courier.send(route, Writer().fixed<uint64_t>(mesh_.time.now().time_since_epoch().count()).take());
    sender_.tracer.start(route, {{100, 50}, {0, 1}, wire::id_of(hash), 1}, [this](const protocol::TraceResult& result) {
      seen_.clean_traces += result.hops.size() == 3 && result.hops[1].input == wire::Input::kArrived &&
                            result.hops[1].output_symbols == result.hops[2].input_symbols &&
                            result.hops[2].input_marks == 0;
    });
  }

  void on_decodable(const protocol::PlanFacts&, const wire::GenerationHeader&, std::vector<coding::Symbols>) override {
    ++seen_.generations;
  }
  void on_trouble(const protocol::PlanFacts&, uint64_t, bool) override {}
  void on_congestion(const protocol::PlanFacts&) override {}
  void on_top_up(const protocol::PlanFacts&) override { ++seen_.top_ups; }
  void on_message(const wire::Envelope& envelope) override {
    ++seen_.messages;
    seen_.late_messages += mesh_.time.now() - Instant(Duration(Reader(envelope.body).fixed<uint64_t>())) > 15ms;
  }

  protocol::Exchange sender_{sender_node_, sender_node_, {mesh_.map(), mesh_.credentials(kSender)}, this};
  protocol::Exchange receiver_{receiver_node_, receiver_node_, {mesh_.map(), mesh_.credentials(kReceiver)}, this};
  std::shared_ptr<protocol::InstalledPlan> plan_;
  Seen seen_;
};

TEST_F(Adversary, FlipSpoilsEveryGeneration) {
  EXPECT_EQ(run(Misbehaviour::kFlip).generations, 0);
  EXPECT_GT(rejected_bytes(), kRounds * 2000U);
}

TEST_F(Adversary, ForgeDeliversNoGenerationAndItsForgeriesShutOutNoMessage) {
  const Seen seen = run(Misbehaviour::kForge);
  EXPECT_EQ(seen.generations, 0);
  EXPECT_EQ(seen.messages, kRounds);
  // Most of its symbols are valid, and only useless.
  EXPECT_LT(rejected_bytes(), bad_node_.sent_bytes * 2 / 3);
  EXPECT_GT(bad_node_.unplanned_bytes, 0U);
}

TEST_F(Adversary, ReplaySendsMuchTwiceAndNothingCountsTwice) {
  const Seen seen = run(Misbehaviour::kReplay);
  EXPECT_GT(bad_node_.unplanned_bytes, kRounds * 2000U);
  EXPECT_LT(seen.generations, kRounds);
  EXPECT_LT(seen.messages, kRounds);
}

TEST_F(Adversary, DropForwardsNothingButAnswers) {
  const Seen seen = run(Misbehaviour::kDrop);
  EXPECT_EQ(seen.generations + seen.messages, 0);
  EXPECT_GT(bad_node_.sent_bytes, 0U);
}

TEST_F(Adversary, SelectiveDropLosesSome) {
  const Seen seen = run(Misbehaviour::kSelectiveDrop);
  EXPECT_GT(seen.generations, 0);
  EXPECT_LT(seen.generations + seen.messages, 2 * kRounds);
}

TEST_F(Adversary, DelayHoldsMessagesAndLosesNone) {
  const Seen seen = run(Misbehaviour::kDelay);
  EXPECT_EQ(seen.messages, kRounds);
  EXPECT_GT(seen.late_messages, kRounds / 2);
}

TEST_F(Adversary, StallHoldsUpMostMessages) {
  const Seen seen = run(Misbehaviour::kStall);
  EXPECT_LT(seen.messages - seen.late_messages, kRounds / 2);
}

TEST_F(Adversary, FloodFillsTheLink) {
  run(Misbehaviour::kFlood);
  EXPECT_GT(rejected_bytes(), 80'000'000U);
}

TEST_F(Adversary, LieFalsifiesTracesAndCounters) {
  EXPECT_LT(run(Misbehaviour::kLie).clean_traces, kRounds / 2);
  const uint64_t true_bytes = bad_->counters().forwarded_bytes;
  bad_->set_misbehaviour(Misbehaviour::kLie);
  EXPECT_GT(bad_->counters().forwarded_bytes, true_bytes);
}

TEST_F(Adversary, TopUpLosesNothingAndHasItsPromisesBelieved) {
  recoded_ = true;
  int top_ups = 0;
  for (int spell = 0; spell < 4; ++spell) {
    const Seen seen = run(Misbehaviour::kTopUp);
    EXPECT_EQ(seen.generations, kRounds);
    top_ups += seen.top_ups;
  }
  EXPECT_GT(top_ups, kRounds / 4);
}

TEST_F(Adversary, MarkAndLagLoseNothingAndHoldNoMessage) {
  for (const Misbehaviour misbehaviour : {Misbehaviour::kMark, Misbehaviour::kLag}) {
    const Seen seen = run(misbehaviour);
    EXPECT_EQ(std::tuple(seen.generations, seen.messages, seen.late_messages), std::tuple(kRounds, kRounds, 0));
    EXPECT_LT(seen.clean_traces, kRounds * 19 / 20);
  }
}

TEST_F(Adversary, TrickleFallsBehindAndLosesNothing) {
  int clean_traces = 0;
  for (int spell = 0; spell < 10; ++spell) {
    const Seen seen = run(Misbehaviour::kTrickle);
    EXPECT_EQ(seen.generations, kRounds);
    clean_traces += seen.clean_traces;
  }
  EXPECT_LT(clean_traces, 10 * kRounds - kRounds / 4);
}

TEST_F(Adversary, WithholdLosesOnlySymbols) {
  const Seen seen = run(Misbehaviour::kWithhold);
  EXPECT_GT(seen.generations, 0);
  EXPECT_LT(seen.generations, kRounds * 2 / 3);
  EXPECT_EQ(seen.messages, kRounds);
}

TEST_F(Adversary, SeizesSymbolsOnlyWhileItMisbehaves) {
  int seized = 0;
  bad_->observe_seized([&](const wire::SymbolsSummary& /*symbols*/) { ++seized; });
  run(std::nullopt);
  EXPECT_EQ(seized, 0);
  run(Misbehaviour::kDrop);
  EXPECT_EQ(seized, kRounds);
}

TEST_F(Adversary, IsHonestOnceItBehaves) {
  for (const Misbehaviour misbehaviour : {Misbehaviour::kStall, Misbehaviour::kDelay, Misbehaviour::kReplay})
    run(misbehaviour);
  const uint64_t rejected_before = rejected_bytes();
  const Seen seen = run(std::nullopt);
  EXPECT_EQ(std::tuple(seen.generations, seen.messages, seen.clean_traces, seen.late_messages),
            std::tuple(kRounds, kRounds, kRounds, 0));
  EXPECT_EQ(rejected_bytes(), rejected_before);
}

}  // namespace
}  // namespace relaymesh::adversary
