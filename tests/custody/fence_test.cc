// A peer's part in a takeover.
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;

constexpr custody::Era kFounded{100, false};
constexpr custody::Era kTakenOver{200, true};

class Fence : public ::testing::Test, public TwoBanks {
 protected:
  void speak_as(Bank& bank, std::optional<custody::Era> era) {
    bank.options.era = era;
    restart(bank);
    connect();
  }
};

TEST_F(Fence, AReceiverTakesNothingFromAnEarlierEraEvenAfterItsRestart) {
  speak_as(alpha, kTakenOver);
  put_all({"a"});
  const custody::Briefing briefing = alpha->briefing();
  restart(beta);
  speak_as(alpha, kFounded);
  alpha->take_briefing(briefing);
  EXPECT_THAT(put("b", 10s), IsNotYet());
  EXPECT_THAT(beta->inbox_stats(kAlpha).problem, ::testing::HasSubstr("taken over"));
  speak_as(alpha, kTakenOver);
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
}

TEST_F(Fence, NorDoesASenderGiveItAnything) {
  speak_as(beta, kTakenOver);
  put_all({"a"});
  speak_as(beta, kFounded);
  EXPECT_THAT(put("b", 10s), IsNotYet());
  speak_as(alpha, std::nullopt);
  EXPECT_EQ(beta->inbox_stats(kAlpha).last_seq, 1U);
  speak_as(beta, kTakenOver);
  EXPECT_THAT(receipt("b"), HasReceipt(2));
}

TEST_F(Fence, TheBankMayStillGoBackToOneGatewayOrFoundAnotherGroup) {
  const std::vector<std::optional<custody::Era>> eras{kTakenOver, std::nullopt, {{400, false}}, {{300, false}}};
  for (size_t seq = 1; seq <= eras.size(); ++seq) {
    speak_as(alpha, eras[seq - 1]);
    EXPECT_THAT(put(std::to_string(seq)), HasReceipt(seq));
  }
}

}  // namespace
}  // namespace relaymesh::testing
