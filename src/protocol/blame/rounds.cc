#include "protocol/blame/rounds.h"

#include <algorithm>

namespace relaymesh::protocol {
namespace {

/// Tests may no longer reach some of a round's links, so newer failures get a round beside it.
constexpr Duration kLeastGap = 100ms;
constexpr size_t kMostOpen = 4;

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

}  // namespace relaymesh::protocol
