#pragma once

#include "protocol/blame/verdict.h"
#include "protocol/plans/meter.h"

namespace relaymesh::protocol {

/// How long a trace and its answer may take across one link: its round trip, repairs, and what it has already taken.
Duration time_across(const Exchange& exchange, LinkEnds link);

/// Traces routes and generations, and turns what the hops say into evidence.
class Auditor {
 public:
  /// Called once for a trace, with a verdict for each link as far as the first that gave no answer.
  using Listener = std::function<void(const wire::Route&, std::span<const Verdict>)>;
  /// Hears of each link that fails, and of the bank that was being reached.
  using Alarm = std::function<void(LinkEnds, NodeId peer)>;

  Auditor(Exchange& exchange, Health& health, Meter& meter, Alarm alarm);

  /// These two are for sessions, and do nothing while too many of their traces are out. The first asks every node of
  /// the plan what became of one generation. The second asks only how far routes answer, and in a congested mesh only
  /// if that is urgent. With `probes` it sends one along each route to the peer. Each returns whether it did.
  /// It leaves out what leads to `sound_inputs`, which are as in `wire::Trouble`. `late_listener` hears of each
  /// answer that comes after a hop has given up.
  bool audit(NodeId peer, const LivePlan& plan, uint64_t generation, bool is_urgent, const Listener& listener,
             uint64_t sound_inputs = 0);
  bool trace_routes(NodeId peer, std::span<const wire::Route> routes, bool is_urgent = false,
                    const Listener& listener = {}, const Listener& late_listener = {}, bool probes = false);

  /// For a session's round. The hops wait little longer than the map's round trips and twice
  /// `lateness`, so it shows soon where the route stops. A silence so short is no evidence against a link.
  bool trace_briskly(NodeId peer, const wire::Route& route, Duration lateness, bool probes, const Listener& listener,
                     const Listener& late_listener);

  /// These two are for the tester. The first sends a small generation, and asks about its first `links` links.
  void probe(NodeId peer, const wire::Route& route, size_t links, const Listener& listener);
  void knock(NodeId peer, const wire::Route& route, const Listener& listener, const Listener& late_listener = {});

  void set_sessions(size_t sessions) { sessions_ = sessions; }

 private:
  struct Inquiry {
    NodeId peer{};
    wire::Route route;
    Listener listener;
    Instant sent;  ///< The generation, or else the trace.
    Instant traced;
    std::vector<TracedLink> links;
    Duration timeout{};
    Listener late_listener;
    std::optional<Duration> brisk_slack;  ///< For each link, if the trace is brisk.
    /// It leaves with its probe, which any relay can tell from a session's generation. So it can only show failures.
    bool is_of_a_round = false;
  };

  struct Probe {
    Inquiry inquiry;
    std::unique_ptr<LivePlan> plan;
    size_t links = 0;
  };

  [[nodiscard]] std::vector<std::vector<uint16_t>> covering_paths(const wire::Plan& plan,
                                                                  uint64_t sound_inputs = 0) const;
  [[nodiscard]] bool has_room(bool is_urgent) const;
  Listener counted(Listener listener);
  void trace_path(Inquiry inquiry, const LivePlan& plan, uint64_t generation, std::vector<uint16_t> path);
  std::unique_ptr<LivePlan> send_probe(NodeId peer, const wire::Route& route, size_t bytes);
  void audit_probe(Probe probe);
  void launch_knock(Inquiry inquiry);
  void launch_for_session(Inquiry inquiry, bool probes);
  void launch(Inquiry inquiry, wire::TraceQuery query);
  void weigh(const Inquiry& inquiry, const TraceResult& result);

  Exchange& exchange_;
  Health& health_;
  Meter& meter_;
  Alarm alarm_;
  size_t sessions_ = 0;
  size_t outstanding_ = 0;     ///< Of the sessions' traces.
  std::vector<Probe> probes_;  ///< That are yet to be traced.
  Timer probe_timer_;
};

}  // namespace relaymesh::protocol
