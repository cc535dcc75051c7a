#include "support/known_bug.h"

namespace relaymesh {
namespace {

void fail_for_the_reason() { ADD_FAILURE() << "the reason"; }
void pass() {}

TEST(KnownBugMark, ExcusesOnlyTheBugsOwnFailure) {
  known_bug("the reason", fail_for_the_reason);
  EXPECT_NONFATAL_FAILURE(known_bug("another", fail_for_the_reason, KnownBug::kByChance), "not the known bug");
}

TEST(KnownBugMark, APassFailsUnlessTheBugShowsByChance) {
  EXPECT_NONFATAL_FAILURE(known_bug("the reason", pass), "did not show");
  known_bug("the reason", pass, KnownBug::kByChance);
}

}  // namespace
}  // namespace relaymesh
