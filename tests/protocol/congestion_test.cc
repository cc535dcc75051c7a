#include "protocol/blame/congestion.h"

#include <gtest/gtest.h>

namespace relaymesh::protocol {
namespace {

class Lag : public ::testing::Test {
 protected:
  void answer_late_for(Duration time, Congestion::Lags lags) {
    for (const Instant end = now + time; now < end;) congestion.on_late_answer(lags, now += 100ms);
  }

  Congestion congestion;
  Instant now{1h};
};

TEST_F(Lag, ThatAMovingAttackerCouldCauseCountsOnlyAsFarAsAGenerationBearsItOut) {
  answer_late_for(5s, {.beyond_z = 2s});
  EXPECT_EQ(congestion.lag(now), 0s);
  congestion.on_late_generation(300ms, now);
  answer_late_for(100ms, {.beyond_z = 2s});
  EXPECT_EQ(congestion.lag(now), 300ms);
  answer_late_for(3s, {.beyond_z = 2s});
  EXPECT_EQ(congestion.lag(now), 0s);
}

TEST_F(Lag, IsNotShownByGenerationsAlone) {
  congestion.on_late_generation(3s, now);
  congestion.on_overdue_generation(3s, now);
  EXPECT_EQ(congestion.lag(now), 0s);
}

TEST_F(Lag, OfOnePauseIsSoonForgottenHoweverManyAnswersItHeld) {
  for (int answer = 0; answer < 1000; ++answer) congestion.on_late_answer({3s, 3s}, now);
  EXPECT_TRUE(congestion.is_on(now));
  EXPECT_FALSE(congestion.is_on(now + 500ms));
}

TEST_F(Lag, ThatHasLastedIsKeptForAboutAsLongAgain) {
  answer_late_for(5s, {1s, 1s});
  EXPECT_EQ(congestion.lag(now + 4s), 1s);
  EXPECT_EQ(congestion.lag(now + 5s), 0s);
}

TEST_F(Lag, FadesAsGenerationsComeInTime) {
  answer_late_for(5s, {1s, 1s});
  congestion.on_prompt_generation();
  EXPECT_TRUE(congestion.is_swamped(now));
  for (int generation = 0; generation < 30; ++generation) congestion.on_prompt_generation();
  EXPECT_FALSE(congestion.is_on(now));
}

TEST_F(Lag, IsNotKeptForEverByGenerationsThatABrokenCutHoldsUp) {
  answer_late_for(1min, {2s, 2s});
  for (const Instant end = now + 40s; now < end;) congestion.on_overdue_generation(10s, now += 100ms);
  EXPECT_FALSE(congestion.is_on(now));
}

}  // namespace
}  // namespace relaymesh::protocol
