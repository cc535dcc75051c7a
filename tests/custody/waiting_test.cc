#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

class Waiting : public ::testing::Test, public TwoBanks {};

TEST_F(Waiting, ACallerThatLeavesIsAnsweredAtOnceAndNeverAgain) {
  channel.reset();
  ASSERT_THAT(put("a", 0s), IsNotYet());
  std::array<custody::Wait, 2> waits{1h, 1h};
  for (custody::Wait& wait : waits) wait.caller = std::make_shared<custody::Caller>();
  int answers = 0;
  const auto expect_nothing = [&](const auto& answer) {
    EXPECT_TRUE(answer && !*answer);
    ++answers;
  };
  beta->read(kAlpha, 1, std::nullopt, waits[0], expect_nothing);
  alpha->receipt(kBeta, "a", waits[1], expect_nothing);
  time.run_for(1s);
  ASSERT_EQ(answers, 0);
  for (const custody::Wait& wait : waits) wait.caller->leave();
  EXPECT_EQ(answers, 2);
  connect();
  EXPECT_THAT(receipt("a"), HasReceipt(1));
  time.run_for(2h);
  EXPECT_EQ(answers, 2);
}

TEST_F(Waiting, ACallerMayLeaveAfterItsGatewayHasGone) {
  custody::Wait wait = 1h;
  wait.caller = std::make_shared<custody::Caller>();
  beta->read(kAlpha, 1, std::nullopt, wait, [](const auto&) { ADD_FAILURE(); });
  kill(beta);
  wait.caller->leave();
}

}  // namespace
}  // namespace relaymesh::testing
