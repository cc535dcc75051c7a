// A process that has not heard of its clone must not deny the clone's batches.

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;
using custody::Side;

class Clone : public ::testing::TestWithParam<Side>, public TwoBanks {
 protected:
  void start_confirmation() {
    outcome.reset();
    original->confirm(sends ? kBeta : kAlpha, GetParam(), [this](custody::Outcome<void> given) { outcome = given; });
  }
  custody::Outcome<void> await_confirmation() {
    time.run_until([this] { return outcome.has_value(); }, 1min);
    return outcome.value_or(custody::refuse(Code::kInvalid, "no answer"));
  }
  custody::Outcome<void> confirm() {
    start_confirmation();
    return await_confirmation();
  }

  /// The peer leaves the original for a clone, which delivers one batch.
  void deliver_by_clone() {
    Bank clone{.id = original.id, .disk = SimulatedDisk(3)};
    channel.reset();
    restart(clone);
    std::swap(original.custody, clone.custody);
    connect();
    put_all({"a"});
    channel.reset();
    std::swap(original.custody, clone.custody);
  }

  const bool sends = GetParam() == Side::kOutbox;
  Bank& original = sends ? alpha : beta;
  std::optional<custody::Outcome<void>> outcome;
};

TEST_P(Clone, ADenialStandsOnlyIfThePeerAnswersAfterIt) {
  EXPECT_TRUE(confirm());
  deliver_by_clone();
  EXPECT_THAT(confirm(), IsRefused(Code::kCatchingUp));
  connect();
  EXPECT_TRUE(confirm());
}

TEST_P(Clone, ADenialDoesNotStandIfThePeerComesBackWithMore) {
  deliver_by_clone();
  start_confirmation();
  connect(0s);
  EXPECT_THAT(await_confirmation(), IsRefused(Code::kCatchingUp));
}

TEST_P(Clone, ARequestForConfirmationOutlastsANewChannelAndALostStatus) {
  put_all({"a"});
  start_confirmation();
  connect(0s);
  EXPECT_TRUE(await_confirmation());
  channel->loses_statuses = true;
  start_confirmation();
  time.run_for(500ms);
  channel->loses_statuses = false;
  EXPECT_TRUE(await_confirmation());
}

INSTANTIATE_TEST_SUITE_P(EitherSide, Clone, ::testing::Values(Side::kOutbox, Side::kInbox));

/// As when a key is rotated. Each pause breaks the channel at another point of the batch's way.
TEST(NewChannel, ADenialStandsThoughALaterBatchWasOnItsWayToTheSameProcess) {
  for (Duration pause{}; pause < 300ms; pause += 5ms) {
    SCOPED_TRACE(pause.count());
    TwoBanks banks;
    banks.put_all({"a"});
    banks.change_map([](network::Map& next) { next.mesh = "named since"; });
    banks.channel->loses_statuses = true;
    std::optional<custody::Outcome<void>> confirmed;
    banks.beta->confirm(TwoBanks::kAlpha, Side::kInbox, [&](custody::Outcome<void> given) { confirmed = given; });
    ASSERT_THAT(banks.put("b", 0s), IsNotYet());
    banks.time.run_for(pause);
    banks.connect(0s);
    ASSERT_TRUE(banks.time.run_until([&] { return confirmed.has_value(); }, 1min));
    ASSERT_TRUE(confirmed.value_or(custody::refuse(Code::kInvalid, "no answer")));
  }
}

TEST(NewChannel, NoDenialStandsOfABatchThatACloneHasStoredUnheard) {
  TwoBanks banks;
  banks.put_all({"a"});
  banks.channel.reset();
  TwoBanks::Bank clone{.id = TwoBanks::kBeta, .disk = SimulatedDisk(3)};
  banks.restart(clone, banks.beta.disk.snapshot());
  std::swap(banks.beta.custody, clone.custody);
  banks.connect();
  banks.channel->loses_statuses = true;
  ASSERT_THAT(banks.put("b", 0s), IsNotYet());
  ASSERT_TRUE(banks.get(2, 1min));
  banks.channel.reset();
  std::swap(banks.beta.custody, clone.custody);
  ASSERT_EQ(banks.alpha->outbox_stats(TwoBanks::kBeta).receipted_seq, 1);

  std::optional<custody::Outcome<void>> confirmed;
  banks.beta->confirm(TwoBanks::kAlpha, Side::kInbox, [&](custody::Outcome<void> given) { confirmed = given; });
  banks.connect(0s);
  banks.channel->loses_statuses = true;
  banks.time.run_for(1s);
  banks.connect(0s);
  ASSERT_TRUE(banks.time.run_until([&] { return confirmed.has_value(); }, 1min));
  EXPECT_THAT(confirmed.value_or(custody::Outcome<void>()), IsRefused(Code::kCatchingUp));
}

/// The API calls a batch pending, and not of unknown delivery, only with this confirmation.
TEST(UnheardClone, CannotConfirmAsPendingWhatTheOtherHasDelivered) {
  TwoBanks banks;
  banks.channel.reset();
  ASSERT_THAT(banks.put("a", 0s), IsNotYet());
  TwoBanks::Bank clone{.id = TwoBanks::kAlpha, .disk = SimulatedDisk(3)};
  banks.restart(clone, banks.alpha.disk.snapshot());
  const FakeChannel channel(banks.time, clone->source_for(TwoBanks::kBeta), banks.beta->sink_for(TwoBanks::kAlpha));
  ASSERT_EQ(value_of(banks.get(1, 1min)).info.id, "a");
  std::optional<custody::Outcome<void>> confirmed;
  banks.alpha->confirm(TwoBanks::kBeta, Side::kOutbox, [&](custody::Outcome<void> given) { confirmed = given; });
  ASSERT_TRUE(banks.time.run_until([&] { return confirmed.has_value(); }, 1min));
  EXPECT_FALSE(confirmed.value_or(custody::Outcome<void>()));
}

}  // namespace
}  // namespace relaymesh::testing
