#pragma once

#include "protocol/blame/auditor.h"
#include "protocol/blame/outlook.h"

namespace relaymesh::protocol {

/// Tests failing links until they work again, and tries their ends by other links to tell a bad relay from a bad
/// link. Only a probe can show that a link works: a real generation on a real plan, which no relay can tell from a
/// small one on one route. A knock, which is a trace alone, costs far less and can show that it is still out.
class Prober {
 public:
  Prober(Exchange& exchange, Outlook& outlook, Auditor& auditor, Meter& meter);

  /// The link has started to fail on the way to `peer`.
  void watch(LinkEnds link, LinkFault fault, NodeId peer);
  /// Tests it soon, if it is failing.
  void hurry(LinkEnds link);
  /// While a session falls short, all failing links are tested often and at the same moments.
  void set_urgent(bool urgent);

 private:
  struct Watch {
    NodeId peer{};
    Instant began;
    Instant next;
    Instant knocked;  ///< Or when the knock was answered.
    uint32_t explorations = 0;
    bool explores_now = false;
    /// No trace has crossed the link since it began to fail, so knocks will do.
    bool is_out = false;
  };
  struct Sent {
    NodeId peer{};
    std::unique_ptr<LivePlan> plan;
    size_t traced_links = 0;
    Auditor::Listener listener;
  };

  void on_timer();
  bool affords_a_probe();
  void on_retest(LinkEnds link, const Verdict& verdict, bool was_knock);
  void explore(LinkEnds link, const Watch& watch);
  /// Tries the ends of failing links in turn, closed or not, since the wrong one may have been blamed.
  void survey();
  bool takes_turn(NodeId relay, Duration least_gap);
  /// Those that meet the relay from the same side as `link`. False if the budget allowed none.
  bool try_other_links(NodeId relay, LinkEnds link, NodeId peer, bool knocks);
  bool may_test(LinkEnds link, const planner::Route& route);
  void test(LinkEnds link, NodeId peer, bool knocks, Auditor::Listener listener = {});
  void probe(planner::Route route, size_t traced_links, NodeId peer, Auditor::Listener listener);
  [[nodiscard]] std::optional<planner::Route> route_through(LinkEnds link) const;
  /// The fewest further hops to any peer.
  [[nodiscard]] planner::Route onward_from(const planner::Route& route) const;
  void audit_sent();

  Exchange& exchange_;
  Context& context_;
  Outlook& outlook_;
  Auditor& auditor_;
  Meter& meter_;
  std::map<LinkEnds, Watch> watches_;
  std::map<NodeId, Instant> explored_;
  std::map<LinkEnds, Instant> refused_since_;
  std::vector<Sent> sent_;
  /// Probes cost processor time at every hop, so without a bound an overloaded mesh would probe itself to a halt.
  TokenBucket budget_{60, 100};
  bool urgent_ = false;
  Instant next_round_;
  Timer timer_;
  Timer audit_timer_;
};

}  // namespace relaymesh::protocol
