#pragma once

#include <map>

#include "lab/spells.h"
#include "planner/conditions.h"

namespace relaymesh::lab {

/// How long the mesh may take to notice that a fault has begun or ended.
inline constexpr double kGraceMs = 2000;

/// What the lab itself knows of the faults, and what follows from them. Where DESIGN's states leave room for
/// doubt, a session is neither surely feasible nor surely infeasible.
class Truth {
 public:
  Truth(const network::Network& network, const Record& record);

  /// Whether it was protected or degraded all through that time.
  bool surely_feasible(SessionIndex session, double from_ms, double until_ms);
  bool surely_infeasible(SessionIndex session, double from_ms, double until_ms);

  /// Whether more than `most` of the session's units of failure had a fault on any of these plans in that time. A
  /// faulty link is one, and a faulty gateway is more than any number.
  [[nodiscard]] bool more_faults_than(size_t most, SessionIndex session, std::span<const planner::Plan* const> plans,
                                      double from_ms, double until_ms) const;

  /// A cut on the plan has healed, but its links may not have retransmitted yet.
  [[nodiscard]] bool may_still_be_cut(const planner::Plan& plan, double at_ms) const;

 private:
  /// A search's answer for one session. Questions come in order of time, so most find the faults unchanged.
  struct LastSearch {
    planner::Conditions failed;
    bool answer = false;
  };
  using LastSearches = std::map<SessionIndex, LastSearch>;

  static bool recall(LastSearches& last, SessionIndex session, const planner::Conditions& failed,
                     const std::function<bool()>& search);
  const std::vector<planner::Route>& routes_on_map(SessionIndex session);

  const network::Network& network_;
  const Record& record_;
  Spells spells_;
  std::map<SessionIndex, std::vector<planner::Route>> routes_on_map_;
  LastSearches has_stripes_;
  LastSearches lacks_routes_;
};

/// Whether the spell is on one of the plan's nodes or links.
bool touches(const network::Network& network, const Spell& spell, const planner::Plan& plan);

}  // namespace relaymesh::lab
