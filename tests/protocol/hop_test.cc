// What one honest node does with a neighbour's frames, carried by hand.

#include <gmock/gmock.h>

#include "coding/decoder.h"
#include "protocol/blame/verdict.h"
#include "protocol/hand_mesh.h"
#include "protocol/receiving/reassembly.h"

namespace relaymesh::testing::hop_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr NodeId kSender{0};
constexpr NodeId kLiar{1};
constexpr NodeId kHonest{2};
constexpr NodeId kMixer{3};
constexpr NodeId kReceiver{4};
constexpr NodeId kOtherBank{5};

network::Network diamond() {
  return hand_network({"sender", "liar", "honest", "mixer", "receiver", "other"}, kReceiver,
                      {{kSender, kLiar},
                       {kSender, kHonest},
                       {kLiar, kMixer},
                       {kHonest, kMixer},
                       {kMixer, kReceiver},
                       {kOtherBank, kHonest}});
}

/// Each input of the mixer carries `share` of the `k` symbols.
wire::Plan mixing(uint8_t k = 4, uint8_t share = 2, uint16_t wait_ms = 200) {
  return {.source_symbols = k,
          .recoded = true,
          .vertices = {kSender, kLiar, kHonest, kMixer, kReceiver},
          .edges = {{0, 1, share}, {0, 2, share}, {1, 3, share, wait_ms}, {2, 3, share, wait_ms}, {3, 4, k}}};
}

wire::Plan stripe(NodeId from, NodeId through) {
  return {
      .source_symbols = 1, .vertices = {from, through, kMixer, kReceiver}, .edges = {{0, 1, 1}, {1, 2, 1}, {2, 3, 1}}};
}

class Hop : public ::testing::Test {
 protected:
  /// Sends a generation as far as the mixer's two neighbours. Returns what the liar ought to pass on.
  wire::SymbolsFrame send_to_both(HandPlan& plan, uint64_t generation, size_t bytes = 1000) {
    plan.send(generation, bytes);
    sender.pass_to(honest);
    sender.pass_to(liar);
    const std::vector<wire::Frame> frames = liar.take(kMixer);
    if (wire::is_plan(frames.front().head)) mixer.hear(kLiar, frames.front());
    return symbols_in(frames).at(0);
  }

  VirtualMesh mesh{diamond()};
  HandNode sender{mesh, kSender};
  HandNode liar{mesh, kLiar};
  HandNode honest{mesh, kHonest};
  HandNode mixer{mesh, kMixer};
  HandNode receiver{mesh, kReceiver};
  HandNode other_bank{mesh, kOtherBank};
};

TEST_F(Hop, ASymbolFromAnEarlierPlanWithTheSameGenerationNumberSpoilsNoMix) {
  HandPlan earlier(sender, mixing());
  wire::SymbolsFrame old = send_to_both(earlier, 0);
  honest.take(kMixer);
  HandPlan later(sender, mixing());
  send_to_both(later, 0);
  old.plan = later.id();
  mixer.hear(kLiar, wire::encode(old));
  honest.pass_to(mixer);
  EXPECT_EQ(mixer.dropped("bad_tag"), 1U);
  mixer.pass_to(receiver);
  EXPECT_EQ(receiver.dropped("bad_tag"), 0U);
}

TEST_F(Hop, SpoiltVouchersCostASignatureCheckAndASpoiltSignatureGoesNoFurther) {
  const HandPlan plan(sender, mixing());
  const auto whole = std::get<wire::SignedPlan>(wire::parse_frame(wire::join(sender.take(kLiar).at(0))).value());
  wire::SignedPlan spoilt = whole;
  spoilt.signature[0] ^= 1;
  mixer.hear(kLiar, wire::encode(spoilt));
  EXPECT_EQ(mixer.dropped("bad_plan"), 1U);

  spoilt = whole;
  spoilt.vouchers.back()[0] ^= 1;
  mixer.hear(kLiar, wire::encode(spoilt));
  mixer.pass_to(receiver);
  EXPECT_NE(receiver.exchange.plans.find(plan.id()), nullptr);
}

TEST_F(Hop, AVoucherStandsForTheSignatureAtItsOwnNodeOnly) {
  // Both have heard from this boot of the sender.
  const HandPlan earlier(sender, mixing());
  mixer.hear(kLiar, sender.take(kLiar).at(0));
  mixer.pass_to(receiver);
  wire::SignedPlan plan{mixing(), {}, std::vector<wire::Voucher>(4)};
  plan.plan.issued = sender.exchange.context.clock.read();
  plan.plan.session_entry = network::session_entry(*mesh.map(), mesh.network().sessions().at(0));
  const crypto::ShortMac mac =
      sender.exchange.context.keyring.mac(kMixer, wire::vouched_bytes(wire::hash_of(plan.plan), plan.signature));
  for (wire::Voucher& voucher : plan.vouchers) std::copy_n(mac.begin(), voucher.size(), voucher.begin());
  mixer.hear(kLiar, wire::encode(plan));
  mixer.pass_to(receiver);
  EXPECT_EQ(mixer.dropped("bad_plan"), 0U);
  EXPECT_EQ(receiver.dropped("bad_plan"), 1U);
}

TEST_F(Hop, AMixersCoefficientsCannotBeForeseen) {
  // A link that takes all that the mixer has gets the same span whatever is drawn.
  wire::Plan narrowing = mixing();
  narrowing.edges.back().symbols = 2;
  HandPlan plan(sender, narrowing);
  std::set<Bytes> seen;
  for (uint64_t generation = 0; generation < 20; ++generation) {
    mixer.hear(kLiar, wire::encode(send_to_both(plan, generation)));
    honest.pass_to(mixer);
    seen.insert(to_bytes(symbols_in(mixer.take(kReceiver)).at(0).symbols.coefficients.view()));
  }
  EXPECT_THAT(seen, SizeIs(20)) << "though the inputs' coefficients are the same each time";
}

TEST_F(Hop, AFastLiarCannotUseUpAnotherLinksQuota) {
  HandPlan plan(sender, mixing());
  wire::SymbolsFrame frame = send_to_both(plan, 0);
  for (int copy = 0; copy < 10; ++copy) mixer.hear(kLiar, wire::encode(frame));
  frame.edge = 3;
  mixer.hear(kLiar, wire::encode(frame));
  EXPECT_THAT(symbols_in(mixer.take(kReceiver)), IsEmpty());
  EXPECT_EQ(mixer.dropped("replayed"), 9U);
  EXPECT_EQ(mixer.dropped("misrouted"), 1U);

  honest.pass_to(mixer);
  const coding::Symbols mixed = symbols_in(mixer.take(kReceiver)).at(0).symbols;
  EXPECT_EQ(coding::rank({&mixed, 1}), 4U);
}

TEST_F(Hop, AWrongLengthOrZeroSymbolCostsOnlyItsOwnLink) {
  const auto zeros = [](size_t size) { return Buffer::copy_of(Bytes(size)); };
  for (const bool shorten : {true, false}) {
    HandPlan plan(sender, mixing(2));
    wire::SymbolsFrame frame = send_to_both(plan, shorten ? 0 : 1);
    coding::Symbols& symbols = frame.symbols;
    if (shorten) {
      frame.generation.geometry.symbol_bytes -= symbols.geometry.element_bytes();
      symbols.payload = symbols.payload.slice(0, size_t{frame.generation.geometry.symbol_bytes} * symbols.count);
    } else {
      for (Buffer* part : {&symbols.coefficients, &symbols.tags, &symbols.payload}) *part = zeros(part->size());
    }
    mixer.hear(kLiar, wire::encode(frame));
    honest.pass_to(mixer);
    mixer.pass_to(receiver);
  }
  EXPECT_EQ(mixer.dropped("bad_tag"), 2U);
  EXPECT_THAT(receiver.decodable, ElementsAre(0, 1));
}

TEST_F(Hop, AReplayGoesNoFurtherEvenOnceItsPlanIsForgotten) {
  HandPlan plan(sender, stripe(kSender, kLiar));
  plan.send(0);
  sender.pass_to(liar);
  const std::vector<wire::Frame> recorded = liar.take(kMixer);
  for (const wire::Frame& frame : recorded) mixer.hear(kLiar, frame);
  ASSERT_THAT(mixer.take(kReceiver), SizeIs(2));
  for (const Duration wait : {Duration(0), Duration(1min), 2 * wire::kPlanIdleTime, Duration(wire::kPlanLifetime)}) {
    mesh.time.run_for(wait);
    for (const wire::Frame& frame : recorded) mixer.hear(kLiar, frame);
    EXPECT_THAT(mixer.take(kReceiver), IsEmpty());
  }
  EXPECT_EQ(mixer.dropped("bad_plan"), 1U) << "it has expired";
}

TEST_F(Hop, ANeighbourThatFillsItsPlanBudgetEvictsOnlyItsOwn) {
  HandPlan kept(sender, stripe(kSender, kHonest));
  sender.pass_to(honest);
  honest.pass_to(mixer);
  constexpr size_t kPlans = 8300;
  for (size_t sent = 0; sent < kPlans; ++sent) {
    const HandPlan filler(sender, stripe(kSender, kLiar));
    mixer.hear(kLiar, sender.take(kLiar).at(0));
    mesh.time.run_for(1ms);
  }
  EXPECT_EQ(mixer.dropped("over_budget"), 0U);
  EXPECT_LT(mixer.exchange.counters().plans, kPlans);
  mixer.take(kReceiver);
  kept.send(0);
  sender.pass_to(honest);
  honest.pass_to(mixer);
  EXPECT_THAT(symbols_in(mixer.take(kReceiver)), SizeIs(1));
}

TEST_F(Hop, JunkUnderAnOriginsNameTakesNeitherItsStampsNorItsBudget) {
  wire::Envelope junk = sender.exchange.courier.send({kSender, kLiar, kMixer, kReceiver}, Bytes(30'000));
  sender.pass_to(liar);
  const wire::Frame genuine = liar.take(kMixer).at(0);
  junk.macs.erase(junk.macs.begin());
  for (int copy = 0; copy < 200; ++copy) {
    ++junk.stamp.count;
    mixer.hear(kLiar, wire::encode(junk));
    mixer.hear(kLiar, genuine);
  }
  sender.exchange.courier.send({kSender, kHonest, kMixer, kReceiver}, Bytes(30'000));
  sender.pass_to(honest);
  honest.pass_to(mixer);
  mixer.pass_to(receiver);
  EXPECT_THAT(receiver.messages, SizeIs(2));
}

TEST_F(Hop, ABankThatFloodsIsLimitedApartFromTheOthers) {
  for (int copy = 0; copy < 200; ++copy)
    other_bank.exchange.courier.send({kOtherBank, kHonest, kMixer, kReceiver}, Bytes(30'000));
  other_bank.pass_to(honest);
  EXPECT_GT(honest.dropped("over_budget"), 0U);
  honest.take(kMixer);
  sender.exchange.courier.send({kSender, kHonest, kMixer, kReceiver}, Bytes(30'000));
  sender.pass_to(honest);
  EXPECT_THAT(honest.take(kMixer), SizeIs(1));
}

TEST_F(Hop, SymbolsThatComeAfterAMixCannotFrameTheNextLink) {
  // The mixer does not wait for a link that is down. Here the honest input is the smaller.
  wire::Plan uneven = mixing(4, 3);
  uneven.edges[1].symbols = uneven.edges[3].symbols = 1;
  HandPlan sent(sender, uneven);
  sent.send(0);
  sender.pass_to(honest);
  sender.pass_to(liar);
  mixer.exchange.on_link_down(kLiar, wire::LinkLoss::kClosed);
  honest.pass_to(mixer);
  mixer.pass_to(receiver);
  mixer.exchange.on_link_up(kLiar);
  liar.pass_to(mixer);

  std::vector<protocol::Verdict> verdicts;
  const std::vector<protocol::TracedLink> links{{{}, 3}, {{}, 3}, {{}, 4}};
  sender.exchange.tracer.start({kSender, kLiar, kMixer, kReceiver}, {{300, 200, 100}, {0, 2, 4}, sent.id(), 0},
                               [&](const protocol::TraceResult& result) {
                                 verdicts = judge(links, result.hops);
                                 EXPECT_EQ(result.hops.at(2).input, wire::Input::kLate);
                               });
  const std::array path{&sender, &liar, &mixer, &receiver, &mixer, &liar, &sender};
  for (size_t hop = 1; hop < path.size(); ++hop) path[hop - 1]->pass_to(*path[hop]);
  ASSERT_THAT(verdicts, SizeIs(3));
  EXPECT_EQ(verdicts[2].fault, std::nullopt);
}

TEST_F(Hop, NoBankCanMakeAMixerBuildAFrameThatNoLinkCarries) {
  HandPlan plan(sender, mixing(24, 12));
  plan.send(0, 6'000'000);
  sender.pass_to(liar);
  sender.pass_to(honest);
  liar.pass_to(mixer);
  honest.pass_to(mixer);
  for (const wire::Frame& frame : mixer.take(kReceiver)) EXPECT_LE(frame.size(), wire::kMaxFrameBytes);
  EXPECT_THAT(honest.hung_up_on, ElementsAre(kSender));
}

TEST_F(Hop, ABankThatKeepsAMixerWaitingLeavesRoomForTheOthers) {
  HandPlan hoarding(sender, mixing(2, 2, 10'000));
  for (uint64_t generation = 0; generation < 140; ++generation) {
    hoarding.send(generation, 500'000);
    sender.take(kLiar);
    sender.pass_to(honest);
    honest.pass_to(mixer);
  }
  EXPECT_GT(mixer.dropped("over_budget"), 0U);
  HandPlan modest(other_bank, {.source_symbols = 2,
                               .vertices = {kOtherBank, kHonest, kMixer, kReceiver},
                               .edges = {{0, 1, 2}, {1, 2, 2}, {2, 3, 2}}});
  modest.send(0, 500'000);
  other_bank.pass_to(honest);
  honest.pass_to(mixer);
  EXPECT_THAT(symbols_in(mixer.take(kReceiver)), SizeIs(1));
}

TEST_F(Hop, ARotatedKeyWorksBeforeTheSenderHearsOfItAndARevokedOneDoesNot) {
  const auto carries = [&](HandPlan& plan, uint64_t generation) {
    plan.send(generation);
    sender.pass_to(honest);
    return !symbols_in(honest.take(kMixer)).empty();
  };
  network::Map map = *mesh.map();
  network::Credentials credentials = mesh.credentials(kHonest);
  credentials.keys.push_back(crypto::Identity::generate(mesh.time.random()));
  std::vector<crypto::PublicKey>& keys = map.enrolments[index(kHonest)].keys;
  keys.insert(keys.begin(), credentials.keys.back().public_key());
  honest.exchange.set_keyring({std::make_shared<network::Map>(map), credentials});
  HandPlan plan(sender, stripe(kSender, kHonest));
  EXPECT_TRUE(carries(plan, 0));

  map.enrolments[index(kSender)].keys.clear();
  honest.exchange.set_keyring({std::make_shared<network::Map>(map), credentials});
  EXPECT_FALSE(carries(plan, 1));
  honest.pass_to(sender);
  EXPECT_FALSE(carries(plan, 2)) << "nor once the plan has been sent again";
  EXPECT_EQ(honest.dropped("bad_plan"), 1U);
}

TEST(Reassembly, AFewBytesKeepNoWholeGenerationInMemory) {
  protocol::Reassembly reassembly;
  const Buffer generation = Buffer::copy_of(Bytes(100'000));
  reassembly.add({2, generation});
  reassembly.add({3, generation});
  const std::vector<Buffer> pieces = reassembly.add({0, generation.slice(0, 2)});
  ASSERT_THAT(pieces, SizeIs(3));
  EXPECT_EQ(pieces[1].data(), generation.data());
  EXPECT_NE(pieces[2].data(), generation.data() + generation.size() - 1);
}

TEST(Reassembly, HoldsABoundedNumberOfPiecesAndStillMovesOn) {
  protocol::Reassembly reassembly;
  const Buffer byte = Buffer::copy_of(Bytes(1));
  for (uint64_t offset = 1; offset < 100'000; ++offset) reassembly.add({offset, byte});
  const size_t pieces = reassembly.add({0, byte}).size();
  EXPECT_GT(pieces, 1U);
  EXPECT_LT(pieces, 100'000U);
}

}  // namespace
}  // namespace relaymesh::testing::hop_test
