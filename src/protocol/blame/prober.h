#pragma once

#include "protocol/blame/auditor.h"
#include "protocol/blame/outlook.h"

namespace relaymesh::protocol {

/// Tests failing links until they work again, and tries their ends by other links to tell a bad relay from a bad
/// link. A probe is a real generation on a real plan, which no relay can tell from a small one on one route.
class Prober {
 public:
  Prober(Exchange& exchange, Outlook& outlook, Auditor& auditor, Meter& meter);

  /// The link has started to fail on the way to `peer`.
  void watch(LinkEnds link, NodeId peer);
  /// Tests it soon, if it is failing.
  void hurry(LinkEnds link);
  /// While a session falls short, all failing links are tested often and at the same moments.
  void set_urgent(bool urgent);

 private:
  struct Watch {
    NodeId peer{};
    Instant began;
    Instant next;
    /// An erratic relay passes some probes, so one try does not settle it.
    uint32_t explorations_left = 4;
    bool explores_now = true;
  };
  struct Sent {
    NodeId peer{};
    std::unique_ptr<LivePlan> plan;
  };

  void on_timer();
  bool affords_a_probe();
  void explore(LinkEnds link, NodeId peer);
  void probe(LinkEnds link, NodeId peer);
  [[nodiscard]] std::optional<planner::Route> route_across(LinkEnds link, NodeId peer) const;
  void audit_sent();

  Exchange& exchange_;
  Context& context_;
  Outlook& outlook_;
  Auditor& auditor_;
  Meter& meter_;
  std::map<LinkEnds, Watch> watches_;
  std::map<NodeId, Instant> explored_;
  std::vector<Sent> sent_;
  /// Probes cost processor time at every hop, so without a bound an overloaded mesh would probe itself to a halt.
  TokenBucket budget_{60, 100};
  bool urgent_ = false;
  Instant next_round_;
  Timer timer_;
  Timer audit_timer_;
};

}  // namespace relaymesh::protocol
