#pragma once

#include <list>

#include "base/runtime.h"
#include "node/probe_order.h"
#include "node/status.h"
#include "planner/plan.h"

namespace relaymesh::coordinator {

/// Has senders probe routes. An order goes out in the answer to a gateway's status, and its findings come in a later
/// status. So every coordinator reaches every gateway, and each member of a group probes for the peers that it serves.
class ProbeDesk {
 public:
  /// For the next status, the probes with their repeats, and the status after those.
  static constexpr Duration kPatience = 9s;

  /// How many links of each route its probes crossed. It lacks those of which nothing was heard in time.
  using Findings = std::map<planner::Route, size_t>;
  using Then = std::function<void(const Findings&)>;

  explicit ProbeDesk(Runtime& runtime) : runtime_(runtime) {}

  /// `then` is never called inside this or `on_status`.
  void ask(const std::set<planner::Route>& routes, Then then);
  /// Gives the order that the status's author has yet to get, if there is one.
  std::optional<node::ProbeOrder> on_status(NodeId bank, const node::NodeStatus& status);

 private:
  struct Order {
    node::ProbeOrder order;
    protocol::ProbedRoutes found;
    std::set<uint32_t> told;  ///< Members.
  };
  struct Round {
    std::map<NodeId, Order> orders;
    Then then;
    std::unique_ptr<Timer> timer;
  };

  static bool is_whole(const Round& round);
  void finish(std::list<Round>::iterator round);

  Runtime& runtime_;
  std::list<Round> rounds_;
};

}  // namespace relaymesh::coordinator
