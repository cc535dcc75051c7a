#pragma once

#include "simulator/faults.h"
#include "simulator/load/nodes.h"

namespace relaymesh::simulator {

/// The relays that misbehave in a run.
std::set<NodeId> draw_bad_relays(Scenario scenario, const Crowd& crowd, Random& random);

/// What a scenario does to a crowd, beside overloading it. The cut condition always holds.
class Hardships {
 public:
  Hardships(testing::VirtualMesh& mesh, const Crowd& crowd, Nodes& nodes, Log& log);

  void begin(Scenario scenario, const std::set<NodeId>& bad);
  /// Relays behave and stay up from now on. Links stay narrow for another minute, so that symbols come very late.
  void calm();

  /// Of every link and each slow node, as they truly are now. But a session need not keep to one of z relays'
  /// links that carries less than was reserved on it.
  [[nodiscard]] const planner::Load& capacities() const { return capacities_; }
  /// Whether z relays explain all that has been lost or held up.
  [[nodiscard]] bool are_within_z() const { return within_z_; }
  /// And all that has been slow.
  [[nodiscard]] bool leave_the_reserves() const { return within_z_ && !others_are_slow_; }
  /// Whether the link may carry less than was reserved on it.
  [[nodiscard]] bool may_fall_short(LinkId link) const { return others_are_slow_ || throttled_.contains(link); }
  [[nodiscard]] bool has_stopped(NodeId relay) const { return stopped_.contains(relay); }
  /// The one that is stopped now, or was in the time that a session has to accept again.
  [[nodiscard]] std::optional<NodeId> stopped_lately() const { return stopped_lately_; }

 private:
  void narrow(LinkId link, double share);
  void narrow_some_links();
  void throttle(NodeId relay);
  void starve_some_nodes();
  void run_in_gaps(NodeId node, Duration gap, double share);
  void misbehave(NodeId relay, bool only_slows);
  void churn(const std::vector<NodeId>& relays);
  void after(double least_s, double most_s, Task task);

  testing::VirtualMesh& mesh_;
  Random random_;
  const Crowd& crowd_;
  Nodes& nodes_;
  Log& log_;
  planner::Load capacities_;
  std::map<NodeId, testing::VirtualMachine> machines_;
  std::set<NodeId> stopped_;
  std::optional<NodeId> stopped_lately_;
  std::set<LinkId> throttled_;
  bool within_z_ = true;
  bool others_are_slow_ = false;
  bool is_calm_ = false;
};

}  // namespace relaymesh::simulator
