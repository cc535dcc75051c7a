#include "custody/recovery/decision.h"

namespace relaymesh::custody {
namespace {

bool is_before_our_names(const ChainComparison& chains) { return chains.theirs.last < chains.ours.base; }

/// Whether the receiver's chain may be the start of ours.
bool may_be_prefix(const ChainComparison& chains) {
  return chains.theirs.is_on_our_chain || (is_before_our_names(chains) && !chains.kinship.value_or(Kinship{}).differs);
}

}  // namespace

std::optional<Kinship> evident_kinship(const ChainComparison& chains) {
  const auto& [ours, theirs, kinship, has_asked] = chains;
  if (theirs.last > 0 && is_before_our_names(chains)) return std::nullopt;
  const bool went_on_without_us =
      theirs.is_signed && theirs.last > ours.receipted && ours.last > 0 && !theirs.is_on_our_chain;
  if (!went_on_without_us) return Kinship{};
  // An epoch has one chain, so the run that wrote this disk went on to that head.
  if (theirs.is_of_disks_epoch && theirs.last >= ours.last) return Kinship{.same_through = ours.last};
  return std::nullopt;
}

RefillObstacle refill_obstacle(const ChainComparison& chains) {
  using enum RefillObstacle;
  if (chains.theirs.last >= chains.ours.collected || !may_be_prefix(chains)) return kNone;
  if (!chains.ours.can_restore_mark) return kNoMark;
  return is_before_our_names(chains) && chains.theirs.collected < chains.theirs.last ? kOldBatches : kNone;
}

bool can_stream(const ChainComparison& chains) {
  return chains.kinship && !chains.kinship->differs && may_be_prefix(chains) &&
         refill_obstacle(chains) == RefillObstacle::kNone && !chains.ours.lacks_bytes &&
         !chains.ours.may_have_dropped && !chains.ours.lacks_outcomes;
}

bool lacks_only_pending_bytes(const ChainComparison& chains) {
  ChainComparison mended = chains;
  mended.ours.lacks_bytes = false;
  return chains.ours.lacks_bytes && chains.theirs.is_on_our_chain && chains.theirs.last >= chains.ours.receipted &&
         can_stream(mended);
}

StepFromHead step_from_head(const ChainComparison& chains) {
  using enum StepFromHead;
  const auto& [ours, theirs, kinship, has_asked] = chains;
  if (!kinship) return is_before_our_names(chains) ? kLookInVault : kAskForLink;
  const bool has_more_receipts = theirs.last > ours.receipted;
  if (can_stream(chains))
    return has_more_receipts && theirs.is_signed && !theirs.is_of_this_epoch && !has_asked ? kAskForOldHeads : kStream;
  if (!theirs.is_signed && !theirs.is_empty && !theirs.is_on_our_chain) return kForkAsUnsigned;
  return has_more_receipts && theirs.last - ours.receipted <= kMostNamesToCopy ? kSurveyPending : kSurveyAll;
}

StepFromSurvey step_from_survey(const ChainComparison& chains, const Findings& findings) {
  using enum StepFromSurvey;
  if (findings.is_resolved) return kResolve;
  if (can_stream(chains)) return kStream;
  if (findings.doubts_receipts && !findings.is_whole) return kSurveyAll;
  return findings.is_fork ? kFork : kAdopt;
}

}  // namespace relaymesh::custody
