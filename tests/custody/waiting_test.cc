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

TEST_F(Waiting, OnlyOneUploadWaitsInVainForNewsOfRoom) {
  alpha.options.spool_bytes = 100'000;
  restart(alpha);
  connect();
  ASSERT_THAT(put_sized("a", 70'000), HasReceipt(1));
  channel->loses_questions = true;
  const auto time_to_refuse = [&] {
    const Instant began = time.now();
    EXPECT_THAT(put_sized("b", 70'000), IsRefused(custody::Refusal::Code::kSpoolFull));
    return time.now() - began;
  };
  EXPECT_GT(time_to_refuse(), 1s);
  EXPECT_LT(time_to_refuse(), 10ms);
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
