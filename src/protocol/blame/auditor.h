#pragma once

#include "protocol/blame/verdict.h"
#include "protocol/plans/meter.h"

namespace relaymesh::protocol {

/// What a trace is allowed across one link, beyond its round trip and the lag.
Duration slack_across(const network::Network& network, NodeId from, NodeId to);

/// Traces routes and generations, and turns what the hops say into evidence.
class Auditor {
 public:
  /// Hears each verdict on a link. Late replies give none.
  using Listener = std::function<void(LinkEnds, const Verdict&)>;
  /// Hears of each link that starts to fail, and of the bank that was being reached.
  using Alarm = std::function<void(LinkEnds, LinkFault, NodeId peer)>;

  Auditor(Exchange& exchange, Health& health, Meter& meter, Alarm alarm);

  /// Asks every node of the plan what became of one generation. Returns false if it is too old to ask about,
  /// or too much has been asked lately.
  bool audit(NodeId peer, const LivePlan& plan, uint64_t generation, const Listener& listener = {});
  /// Asks only how far the route answers.
  void trace_route(NodeId peer, const wire::Route& route);
  /// These two are on the prober's budget. The first asks about a probe's first `links` links, and the second
  /// whether a route answers.
  void audit_probe(NodeId peer, const LivePlan& probe, size_t links, const Listener& listener);
  void knock(NodeId peer, const wire::Route& route, const Listener& listener);
  /// The prober asks this before either, since slow relays are tested sparingly.
  bool admits(const wire::Route& route) { return health_.admit_test(route); }

 private:
  struct Inquiry {
    NodeId peer{};
    wire::Route route;
    std::vector<TracedLink> links;
    Instant sent;  ///< The generation, if there is one.
    Instant traced;
    Listener listener;
    Duration lag{};  ///< What its timeouts allowed for.
  };

  [[nodiscard]] std::vector<std::vector<uint16_t>> covering_paths(const wire::Plan& plan) const;
  bool affords(size_t traces);
  void trace_path(Inquiry inquiry, const LivePlan& plan, uint64_t generation, std::vector<uint16_t> path);
  void launch(Inquiry inquiry, wire::TraceQuery query);
  void weigh(const Inquiry& inquiry, const TraceResult& result);

  Exchange& exchange_;
  Health& health_;
  Meter& meter_;
  Alarm alarm_;

  TokenBucket budget_{250, 400};  ///< Of traces that sessions ask for.
};

}  // namespace relaymesh::protocol
