#include "custody/two_banks.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using enum custody::Refusal::Code;

class Channels : public ::testing::Test, public TwoBanks {
 public:
  void set_channels(const std::vector<std::string>& names, Duration settle = 2s) {
    set_sessions({{.from = kAlpha, .to = kBeta, .channels = names}});
    time.run_for(settle);
  }
  TwoBanks& in(std::string name) {
    in_channel = std::move(name);
    return *this;
  }
};

TEST_F(Channels, EachHasItsOwnIdsNumbersAndCollectionAcrossRestarts) {
  set_channels({"cards", "pay"});
  EXPECT_THAT(in("").put("a"), HasReceipt(1));
  EXPECT_THAT(in("cards").put("b"), HasReceipt(1));
  EXPECT_THAT(in("cards").put_sized("a", 7), HasReceipt(2));
  EXPECT_THAT(in("pay").put({.id = "c", .after = "a"}, content("c")), IsRefused(kPredecessorMissing));
  EXPECT_TRUE(in("cards").collect(2));
  restart(alpha);
  restart(beta);
  connect();
  EXPECT_THAT(in("").inbox(), ElementsAre("a"));
  EXPECT_THAT(in("cards").inbox(), ElementsAre("b", "a"));
  EXPECT_THAT(in("pay").get(1), IsNotYet());
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 0);
  EXPECT_EQ(alpha->outbox_stats({kBeta, "cards"}).collected_seq, 2);
}

TEST_F(Channels, AnOldDiskLearnsOfCollectionsThatARevokedKeySigned) {
  set_channels({"cards"});
  for (const char* name : {"", "cards"}) in(name).put_all({"a", "b", "c"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  for (const char* name : {"", "cards"}) ASSERT_TRUE(in(name).collect(2));
  time.run_for(20s);
  kill(beta);
  replace_key(beta);
  revoke_former_keys(beta);
  restart(beta, old);
  connect();
  for (const char* name : {"", "cards"}) {
    EXPECT_EQ(beta->inbox_stats({kAlpha, name}).awaited_seq, 2);
    EXPECT_EQ(beta->collection({kAlpha, name}).value().seq, 0);
    ASSERT_TRUE(in(name).collect(2));
    EXPECT_EQ(beta->inbox_stats({kAlpha, name}).awaited_seq, 0);
    EXPECT_THAT(put("d"), HasReceipt(4));
  }
}

TEST_F(Channels, AnOldDiskThatARevokedKeyLeavesForkedHoldsWhatWasCollected) {
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  put_all({"b"});
  ASSERT_TRUE(collect(2));
  time.run_for(20s);
  kill(beta);
  replace_key(beta);
  revoke_former_keys(beta);
  restart(beta, old);
  connect();
  ASSERT_TRUE(beta->inbox_stats(kAlpha).forked);
  EXPECT_EQ(beta->inbox_stats(kAlpha).awaited_seq, 1);
  ASSERT_TRUE(collect(1));
  EXPECT_EQ(beta->inbox_stats(kAlpha).awaited_seq, 0);
}

TEST_F(Channels, AnOldDiskWithARevokedKeyIsForkedUntilItsBatchesAreCollectedAgain) {
  put_all({"a"});
  const SimulatedDisk::Image old = beta.disk.snapshot();
  ASSERT_TRUE(collect(1));
  time.run_for(20s);
  kill(beta);
  replace_key(beta);
  revoke_former_keys(beta);
  restart(beta, old);
  connect();
  ASSERT_EQ(beta->inbox_stats(kAlpha).awaited_seq, 1);
  known_bug("it is not forked", [&] { EXPECT_TRUE(beta->inbox_stats(kAlpha).forked) << "it is not forked"; });
}

TEST_F(Channels, AReceiptCannotPassForAnotherChannels) {
  set_channels({"cards", "pay"});
  for (const char* own : {"", "cards"}) {
    custody::Receipt receipt = value_of(in(own).put("same"));
    for (const char* claimed : {"", "cards", "pay"}) {
      receipt.channel = claimed;
      const custody::Receipt parsed = custody::parse_receipt(to_json(receipt)).value();
      EXPECT_EQ(verify(parsed, *map).has_value(), receipt.channel == own) << own << " as " << claimed;
    }
  }
  const std::string unnamed = to_json(value_of(in("").put("same")));
  EXPECT_FALSE(custody::parse_receipt(R"({"channel":"pay",)" + unnamed.substr(1)));
}

TEST_F(Channels, TheFirstOpensInTheMiddleOfABatchWithNothingSentTwice) {
  EXPECT_THAT(put_sized("large", 3'000'000, 200ms), IsNotYet());
  ASSERT_GT(channel->stream_bytes, 0);
  set_channels({"pay"}, 200ms);
  EXPECT_THAT(in("pay").put("urgent"), HasReceipt(1));
  EXPECT_THAT(in("").receipt("large"), HasReceipt(1));
  EXPECT_THAT(inbox(), ElementsAre("large"));
  EXPECT_LT(channel->stream_bytes, 3'002'000);
  EXPECT_FALSE(channel->aborted);
}

TEST_F(Channels, IdleOnesCostNothing) {
  set_channels({"cards", "pay"});
  const auto before = std::pair(channel->stream_bytes, channel->answer_bytes);
  time.run_for(10min);
  EXPECT_EQ(std::pair(channel->stream_bytes, channel->answer_bytes), before);
  EXPECT_FALSE(channel->awaits_status);
}

TEST_F(Channels, AllGetTheirReceiptsThoughOneStatusHoldsOnlyAFew) {
  std::vector<std::string> names = numbered("c", kMaxChannels);
  std::ranges::sort(names);
  set_channels(names);
  for (const std::string& name : names) in(name).start_put({.id = name}, content(name), 0s, [](const Answer&) {});
  time.run_for(500ms);
  for (const std::string& name : names) EXPECT_THAT(in(name).receipt(name, 0s), HasReceipt(1));
}

TEST_F(Channels, AFullInboxHoldsUpNoOtherAndLosesNothing) {
  beta.options.inbox_bytes = 1'000'000;
  restart(beta);
  connect();
  set_channels({"pay"});
  for (const std::string& id : numbered("bulk", 6)) ASSERT_TRUE(in("").put_sized(id, 600'000, 2s));
  ASSERT_TRUE(beta->inbox_stats(kAlpha).full);
  for (int seq = 1; seq <= 5; ++seq) {
    EXPECT_THAT(in("pay").put_sized(std::to_string(seq), 90'000, 1s), HasReceipt(seq));
    EXPECT_TRUE(collect(seq));
  }
  for (int seq = 1; seq <= 6; ++seq) {
    EXPECT_TRUE(value_of(in("").get(seq, 10s)).bytes == content(fmt::format("bulk{}", seq), 600'000));
    EXPECT_TRUE(collect(seq));
  }
  EXPECT_LT(channel->stream_bytes, 6 * 600'000 + 5 * 90'000 + 4000);
}

TEST_F(Channels, AFullSpoolLeavesRoomForAnother) {
  alpha.options.spool_bytes = 1'000'000;
  restart(alpha);
  connect();
  set_channels({"pay"});
  for (const std::string& id : numbered("bulk", 8)) ASSERT_TRUE(in("").put_sized(id, 100'000));
  EXPECT_THAT(put_sized("more", 100'000), IsRefused(kSpoolFull));
  EXPECT_THAT(in("pay").put_sized("more", 100'000), HasReceipt(1));
}

TEST_F(Channels, AForkStopsOnlyItsOwn) {
  set_channels({"cards", "pay"});
  const auto early = std::pair(alpha.disk.snapshot(), beta.disk.snapshot());
  ASSERT_THAT(in("cards").put("first"), HasReceipt(1));
  const SimulatedDisk::Image late = alpha.disk.snapshot();
  restart(alpha, early.first);
  restart(beta, early.second);
  connect();
  ASSERT_THAT(put("other"), HasReceipt(1));
  restart(alpha, late);
  connect();
  EXPECT_THAT(put("next"), IsRefused(kForked));
  EXPECT_THAT(in("pay").put("next"), HasReceipt(1));
  EXPECT_THAT(in("").put("next"), HasReceipt(1));
  EXPECT_TRUE(in("cards").resolve({"first"}));
  EXPECT_THAT(receipt("first"), HasReceipt(2));
}

TEST_F(Channels, OneThatIsRefusedStartsAgainWithoutTheOthers) {
  set_channels({"pay"});
  for (const char* name : {"", "pay"}) {
    channel->corrupt = [has_struck = false](const Buffer& bytes) mutable {
      Buffer changed = Buffer::copy_of(bytes.view());
      if (bytes.size() > 1000 && !std::exchange(has_struck, true)) changed.writable()[900] ^= 1;
      return changed;
    };
    EXPECT_THAT(in(name).put_sized("spoilt", 300'000), HasReceipt(1));
    EXPECT_THAT(inbox(), ElementsAre("spoilt"));
    EXPECT_EQ(beta->inbox_stats({kAlpha, name}).refused_streams, 1);
  }
  EXPECT_FALSE(channel->aborted);
}

TEST_F(Channels, OneThatTheReceiverHasYetToHearOfWaitsAlone) {
  const network::MapPtr old = map;
  set_channels({"pay"}, 0s);
  beta->set_map(old, {kBeta, {key_of(kBeta)}});
  EXPECT_THAT(in("").put("a"), HasReceipt(1));
  EXPECT_THAT(in("pay").put("b"), IsRefused(kCatchingUp));
  EXPECT_THAT(alpha->outbox_stats({kBeta, "pay"}).problem, HasSubstr("does not list this channel"));
  set_channels({"pay"});
  EXPECT_THAT(put("b"), HasReceipt(1));
}

TEST_F(Channels, OneThatLeavesTheMapKeepsItsBatchesInSightUntilItReturns) {
  set_channels({"cards", "pay"});
  EXPECT_THAT(in("pay").put("a"), HasReceipt(1));
  channel.reset();
  EXPECT_THAT(put("b", 0s), IsNotYet());
  set_channels({});
  restart(alpha);
  connect();
  EXPECT_THAT(alpha->named_channels(kBeta, custody::Side::kOutbox), ElementsAre("pay"));
  EXPECT_THAT(put("c"), IsRefused(kUnknownChannel));
  EXPECT_THAT(receipt("b", 1s), IsNotYet());
  EXPECT_THAT(inbox(), ElementsAre("a"));
  set_channels({"pay"});
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
}

TEST_F(Channels, ANewOneSendsNothingToAnotherFirm) {
  EXPECT_THAT(put("a"), HasReceipt(1));
  kill(beta);
  change_map(
      [&](network::Map& next) { next.enrolments[1].keys = {key_of(kBeta, ++beta.key_generation).public_key()}; });
  set_channels({"pay"});
  restart(beta, {});
  connect();
  EXPECT_THAT(in("pay").put("b"), IsRefused(kClosing));
}

TEST_F(Channels, ANewOneSendsNothingToASiteThatWasTakenOver) {
  const auto speak_as = [&](custody::Era era) {
    beta.options.era = era;
    restart(beta);
    connect();
  };
  speak_as({200, true});
  EXPECT_THAT(put("a"), HasReceipt(1));
  speak_as({100, false});
  set_channels({"pay"});
  EXPECT_FALSE(in("pay").put("b", 10s).has_value());
  EXPECT_EQ(beta->inbox_stats({kAlpha, "pay"}).last_seq, 0U);
  speak_as({200, true});
  EXPECT_THAT(put("b"), HasReceipt(1));
}

TEST_F(Channels, ABriefingNamesEach) {
  set_channels({"pay"});
  const Bytes briefing = encode(alpha->briefing());
  restart(alpha);
  set_channels({"cards", "pay"});
  alpha->take_briefing(custody::decode_briefing(briefing));
  EXPECT_FALSE(alpha->outbox_stats(kBeta).catching_up);
  EXPECT_FALSE(alpha->outbox_stats({kBeta, "pay"}).catching_up);
  EXPECT_TRUE(alpha->outbox_stats({kBeta, "cards"}).catching_up);
}

TEST_F(Channels, OneThatOnlyOneDirectionHasIsFetchedBackOnTheStream) {
  set_sessions({{.from = kAlpha, .to = kBeta, .channels = {"cards"}}, {.from = kBeta, .to = kAlpha}});
  time.run_for(2s);
  for (const std::string& id : numbered("file", 10)) ASSERT_TRUE(in("cards").put_sized(id, 1'000'000).value());
  restart(alpha, {});
  FakeChannel back(time, beta->source_for(kAlpha), alpha->sink_for(kBeta));
  back.window_bytes = 2'000'000;
  connect(1min);
  ASSERT_EQ(alpha->disk_stats().spool_bytes.used, 10'000'000);
  EXPECT_GT(back.stream_bytes, 1'000'000) << "they all came as answers";
}

}  // namespace
}  // namespace relaymesh::testing
