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

TEST_P(Clone, NorDoesItIfThePeerComesBackWithMore) {
  deliver_by_clone();
  start_confirmation();
  connect(0s);
  EXPECT_THAT(await_confirmation(), IsRefused(Code::kCatchingUp));
}

TEST_P(Clone, ItOutlastsANewChannelAndALostStatus) {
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
