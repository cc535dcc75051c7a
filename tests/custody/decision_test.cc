#include "custody/recovery/decision.h"

#include <gtest/gtest.h>

namespace relaymesh::custody {
namespace {

using enum StepFromHead;

/// This bank remembers the names after 10, of which 20 are collected, 30 have receipts, and 40 are accepted.
ChainComparison against(const ChainComparison::Theirs& theirs) {
  ChainComparison chains{
      {.base = 10, .collected = 20, .receipted = 30, .last = 40, .can_restore_mark = theirs.last < 20}, theirs};
  chains.kinship = evident_kinship(chains);
  return chains;
}

TEST(RecoveryDecision, AReceiverOnOurChainIsStreamedToUnlessBytesAreLacking) {
  ChainComparison chains = against({.last = 30, .is_on_our_chain = true, .is_signed = true});
  EXPECT_EQ(step_from_head(chains), kStream);
  chains.ours.lacks_bytes = true;
  EXPECT_EQ(step_from_head(chains), kSurveyAll);
}

TEST(RecoveryDecision, ReceiptsThatAnEarlierRunGotAreAskedForOnce) {
  ChainComparison chains = against({.last = 35, .is_on_our_chain = true, .is_signed = true});
  EXPECT_EQ(step_from_head(chains), kAskForOldHeads);
  chains.has_asked_for_old_heads = true;
  EXPECT_EQ(step_from_head(chains), kStream);
}

TEST(RecoveryDecision, AWipedReceiverIsRefilledOnlyWithItsOwnMark) {
  ChainComparison chains = against({.is_empty = true});
  EXPECT_EQ(step_from_head(chains), kStream);
  chains.ours.can_restore_mark = false;
  EXPECT_EQ(refill_obstacle(chains), RefillObstacle::kNoMark);
  EXPECT_FALSE(can_stream(chains));
}

TEST(RecoveryDecision, AReceiverOlderThanOurNamesMustCollectWhatItHolds) {
  ChainComparison chains = against({.last = 5, .collected = 4, .is_signed = true});
  EXPECT_EQ(step_from_head(chains), kLookInVault);
  chains.kinship.emplace();
  EXPECT_EQ(refill_obstacle(chains), RefillObstacle::kOldBatches);
  chains.theirs.collected = 5;
  EXPECT_EQ(step_from_head(chains), kStream);
  chains.kinship = {.differs = true};
  EXPECT_EQ(step_from_head(chains), kSurveyAll);
}

TEST(RecoveryDecision, AHeadBeyondOursIsSurveyedOnlyIfThisBankSignedIt) {
  EXPECT_EQ(step_from_head(against({.last = 50})), kForkAsUnsigned);
  EXPECT_EQ(step_from_head(against({.last = 50, .is_signed = true})), kAskForLink);
  EXPECT_EQ(step_from_head(against({.last = 50, .is_signed = true, .is_of_disks_epoch = true})), kSurveyPending);
  EXPECT_EQ(step_from_head(against({.last = 31 + kMostNamesToCopy, .is_signed = true, .is_of_disks_epoch = true})),
            kSurveyAll);
}

TEST(RecoveryDecision, AReceiptIsDoubtedOnlyAfterAWholeSurvey) {
  const ChainComparison chains = against({.last = 50, .is_signed = true, .is_of_disks_epoch = true});
  EXPECT_EQ(step_from_survey(chains, {}), StepFromSurvey::kAdopt);
  EXPECT_EQ(step_from_survey(chains, {.doubts_receipts = true, .is_fork = true}), StepFromSurvey::kSurveyAll);
  EXPECT_EQ(step_from_survey(chains, {.is_whole = true, .doubts_receipts = true, .is_fork = true}),
            StepFromSurvey::kFork);
  EXPECT_EQ(step_from_survey(chains, {.is_fork = true, .is_resolved = true}), StepFromSurvey::kResolve);
}

}  // namespace
}  // namespace relaymesh::custody
