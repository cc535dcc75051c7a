#pragma once

#include "protocol/blame/health.h"
#include "protocol/blame/shortfall.h"

namespace relaymesh::protocol {

/// Why a session falls short. The lease alone lets batches in, and this says what those that it keeps out are told.
///
/// Reports may be lies, closed relays are guesses, and failures at different moments may be one attacker on the move.
/// So they only say which links to test. The cut is in doubt once enough links have failed tests that all left after
/// `exceeded_since`. It is refused once enough are proved not to be merely slow, for times that overlap.
struct CutAssessment {
  SessionState state = SessionState::kProtected;  ///< Never `kPeerDown`.
  planner::Conditions to_restore;
  std::set<LinkId> to_test;
  /// Since when more than z failures have seemed to break the cut, on any evidence.
  std::optional<Instant> exceeded_since;
  /// Some of those have spoilt symbols, so lateness accounts for no trouble.
  bool suspects_rewriting = false;
  std::optional<Instant> in_doubt_since;
  /// From then on the doubt has outlasted a moving attacker and a passing queue.
  Instant turns_away_from = Instant::max();
  /// The doubt rests in part on symbols that were lost or corrupt, which a trace that overtakes its probe would miss.
  bool has_spoilt_symbols = false;
  /// When the links that the refusal rests on were all out together.
  std::optional<Proof> proof;
  /// What the assessment searched, on this map and this version of the health. Most tests only repeat what is known.
  std::vector<std::pair<planner::Conditions, Shortfall>> searched;
  uint64_t searched_version = 0;

  [[nodiscard]] bool refuses(const Health& health, Instant now) const;
};

struct Situation {
  const network::Session& session;
  const planner::Plan& plan;  ///< The one that leans least on the failures.
  bool peer_is_down = false;
};

/// The standing of a session that the failures leave no plan for.
CutAssessment assess(const planner::PricedGraph& whole, const Situation& situation, const Health& health,
                     const CutAssessment& before, Instant now);

}  // namespace relaymesh::protocol
