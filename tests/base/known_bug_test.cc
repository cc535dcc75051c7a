#include "support/known_bug.h"

namespace relaymesh {
namespace {

void fail_for_the_reason() { ADD_FAILURE() << "the reason"; }
void pass() {}

TEST(KnownBugMark, ExcusesOnlyTheBugsOwnFailure) {
  known_bug("the reason", fail_for_the_reason);
  EXPECT_NONFATAL_FAILURE(known_bug("another", fail_for_the_reason), "not the known bug");
}

TEST(KnownBugMark, APassFailsUnlessTheBugShowsByChance) {
  EXPECT_NONFATAL_FAILURE(known_bug("the reason", pass), "did not show");
  EXPECT_NONFATAL_FAILURE(known_bug("the reason", 3, [](uint64_t /*run*/) {}), "did not show");
  known_bug(
      "the reason", 1, [](uint64_t /*run*/) {}, KnownBug::kByChance);
}

TEST(KnownBugMark, TriesRunsUntilOneFails) {
  uint64_t last = 0;
  known_bug("the reason", 5, [&](uint64_t run) {
    last = run;
    if (run >= 2) fail_for_the_reason();
  });
  EXPECT_EQ(last, 2U);
}

}  // namespace
}  // namespace relaymesh
