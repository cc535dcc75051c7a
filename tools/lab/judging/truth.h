#pragma once

#include <map>

#include "lab/judging/cuts.h"
#include "lab/judging/spells.h"

namespace relaymesh::lab {

/// What the lab itself knows of the map and the faults, and what follows from them. Where a session's states leave room
/// for doubt, it is neither surely feasible nor surely infeasible.
class Truth {
 public:
  Truth(const network::Network& network, const Record& record);

  enum class OnMap : uint8_t { kFeasible, kInfeasible, kInDoubt };
  /// Where the lab's own flows leave it open, a session that the planner accepts is held to that.
  OnMap on_map(SessionIndex session);

  /// Whether it was protected or degraded all through that time, but for pauses and cuts that were shorter than
  /// `stall_ms` by its end.
  bool surely_feasible(SessionIndex session, double from_ms, double until_ms, double stall_ms = 0);
  bool surely_infeasible(SessionIndex session, double from_ms, double until_ms);

  /// Whether more than `most` of the session's units of failure had a fault on any of these plans in that time. A
  /// faulty link is one, and a faulty gateway is more than any number.
  [[nodiscard]] bool more_faults_than(size_t most, SessionIndex session, std::span<const planner::Plan* const> plans,
                                      double from_ms, double until_ms) const;
  [[nodiscard]] bool gateway_had_fault(SessionIndex session, double from_ms, double until_ms) const;

  [[nodiscard]] const Cuts& cuts() const { return cuts_; }
  [[nodiscard]] const Spells& spells() const { return spells_; }

 private:
  /// Questions come in order of time, so most find the faults that matter unchanged.
  struct Known {
    std::optional<OnMap> on_map;
    std::optional<std::pair<Failures, bool>> carried;
    std::optional<std::pair<Failures, bool>> broken;
    /// More than z routes are left while none of these has failed.
    std::optional<Failures> routes;
  };

  bool is_broken(const network::Session& session, const Failures& failed, Known& known) const;

  const network::Network& network_;
  const Record& record_;
  Spells spells_;
  Cuts cuts_;
  std::vector<Known> known_;
};

/// Whether the spell is on either node, or on a link between them.
bool touches(const network::Network& network, const Spell& spell, NodeId one, NodeId other);
/// Whether the spell is on one of the plan's nodes or links.
bool touches(const network::Network& network, const Spell& spell, const planner::Plan& plan);
bool touches(const network::Network& network, const Spell& spell, const wire::Plan& plan);

}  // namespace relaymesh::lab
