#include "protocol/blame/rounds.h"

#include <algorithm>

namespace relaymesh::protocol {
namespace {

/// Tests may no longer reach some of a round's links, so newer failures get a round beside it.
constexpr Duration kLeastGap = 100ms;
constexpr size_t kMostOpen = 4;
/// What starves a gateway may starve its relays too, and they may fall this far behind.
constexpr Duration kLongRound = 20s;
/// A refusal must end within 2 s of a repair, and a link's end may dial half a second later than its finding allows
/// for.
constexpr Duration kFreshFor = 1500ms;

}  // namespace

LinkSet failed_since(const Findings& findings, Instant since) {
  LinkSet links;
  for (const auto& [link, failed] : findings) {
    if (failed >= since) links.insert(links.end(), link);
  }
  return links;
}

void Rounds::advance(const Findings& findings, const BreaksCut& breaks_cut, Instant awake_since, Instant now) {
  LinkSet failing = failed_since(findings, Instant::min());
  if (!breaks_cut(failing)) return void(*this = {});
  if (has_failed(awake_since)) return;
  std::erase_if(open_, [&](const Round& round) { return round.began < awake_since; });
  for (Round& round : open_) {
    std::erase_if(round.links, [&](LinkEnds link) { return !failing.contains(link); });
    LinkSet again = round.links;
    std::erase_if(again, [&](LinkEnds link) { return findings.at(link) < round.began; });
    if (breaks_cut(again)) return void(failed_ = round.began);
  }
  if (!open_.empty() && (open_.back().links == failing || now < open_.back().began + kLeastGap)) return;
  // The oldest stays, or relays that keep failing other links could outrun slow tests.
  if (open_.size() == kMostOpen) open_.erase(open_.begin() + 1);
  open_.push_back({std::max(now, awake_since), std::move(failing)});
}

void LongRound::advance(const Findings& findings, const BreaksCut& breaks_cut, Instant now) {
  std::erase_if(found_, [&](const auto& entry) { return !findings.contains(entry.first); });
  LinkSet lasting;
  Instant oldest = now;
  for (const auto& [link, failed] : findings) {
    const Instant found = found_.try_emplace(link, now).first->second;
    if (failed < found + kLongRound || failed + kFreshFor <= now) continue;
    lasting.insert(link);
    oldest = std::min(oldest, failed);
  }
  failed_until_ = breaks_cut(lasting) ? oldest + kFreshFor : Instant::min();
}

}  // namespace relaymesh::protocol
