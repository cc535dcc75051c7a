#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/time.h"
#include "protocol/link_ends.h"

// Failures that were found at different moments may be one attacker on the move. A round settles that: it names the
// links that have failed, and fails if enough of those same links fail again in tests that leave after it began.

namespace relaymesh::protocol {

using LinkSet = std::set<LinkEnds>;
/// Links that have shown no sign of working since they failed, each with the last moment at which it is known to have.
using Findings = std::map<LinkEnds, Instant>;
/// Whether the failure of these links breaks a session's cut condition, and z relays cannot explain it.
using BreaksCut = std::function<bool(const LinkSet&)>;

LinkSet failed_since(const Findings& findings, Instant since);

/// One session's rounds, from when its findings first break the cut until they no longer do.
class Rounds {
 public:
  /// No round begins before `awake_since`, and those that did are void.
  void advance(const Findings& findings, const BreaksCut& breaks_cut, Instant awake_since, Instant now);

  [[nodiscard]] bool has_failed(Instant awake_since) const { return failed_ >= awake_since; }

 private:
  struct Round {
    Instant began;
    LinkSet links;
  };

  std::vector<Round> open_;        ///< Oldest first.
  std::optional<Instant> failed_;  ///< When the one that failed began.
};

/// For a gateway that is never awake for a whole round. No pause voids this one, so it takes far longer, and its
/// failure stands only while the newest findings are fresh.
class LongRound {
 public:
  void advance(const Findings& findings, const BreaksCut& breaks_cut, Instant now);

  [[nodiscard]] bool has_failed(Instant now) const { return now < failed_until_; }

 private:
  std::map<LinkEnds, Instant> found_;  ///< Since when each has been among the findings.
  Instant failed_until_ = Instant::min();
};

}  // namespace relaymesh::protocol
