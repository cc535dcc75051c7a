#pragma once

#include <map>

#include "base/runtime.h"
#include "lab/record.h"
#include "lab/running/processes.h"

namespace relaymesh::lab {

/// Applies faults, follows plans for `thinnest-cut` targets, and keeps the true account of what was faulty when.
class Saboteur {
 public:
  /// `on_processes_changed` runs after any is killed or started.
  Saboteur(Runtime& runtime, const network::Network& network, const Layout& layout, const Board& board,
           Processes& processes, Task on_processes_changed);

  /// Returns the processes that it acted on. Every host is given every fault, and plays its own part in it.
  Result<std::vector<NodeId>> apply(const Fault& fault);
  void on_plan(SessionIndex session, const planner::Plan& plan);
  /// For a process that something else ended.
  void on_exit(NodeId slot);

  [[nodiscard]] const std::vector<Spell>& spells() const { return spells_; }

 private:
  /// A fault that moves with a session's plan.
  struct Pursuit {
    Fault fault;
    std::vector<NodeId> victims;
    Instant picked_at;
    bool stale = false;
  };
  /// Spells of one kind end with the same action.
  using SpellKey = std::tuple<bool, uint32_t, Action>;

  Status act(const Fault& fault, std::span<const NodeId> slots);
  Status act_on_process(const Fault& fault, NodeId slot);
  static void set_switches(const Fault& fault, Switches& switches);
  void note(const Fault& fault, bool on_link, uint32_t place);
  void end_spell(const SpellKey& key);
  /// On a busy machine a process takes seconds to start, and is as good as dead until it has.
  void prolong_while_starting(size_t spell, NodeId slot);
  Result<std::vector<NodeId>> pursue(const Fault& fault, SessionIndex session);
  Status move(Pursuit& pursuit, std::vector<NodeId> victims);
  [[nodiscard]] std::vector<NodeId> pick_victims(SessionIndex session) const;
  void follow_plans();

  Runtime& runtime_;
  const network::Network& network_;
  const Layout& layout_;
  const Board& board_;
  Processes& processes_;
  Task on_processes_changed_;
  std::map<SessionIndex, planner::Plan> plans_;
  std::map<std::pair<SessionIndex, Action>, Pursuit> pursuits_;
  std::map<SpellKey, size_t> open_spells_;
  std::vector<Spell> spells_;
  Timer follow_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::lab
