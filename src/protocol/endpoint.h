#pragma once

#include "base/result.h"
#include "protocol/channel.h"
#include "protocol/probed_routes.h"
#include "protocol/relay.h"
#include "protocol/reports.h"

namespace relaymesh::protocol {

struct Budgets;
class Port;

struct EndpointOptions {
  /// False keeps every session on stripes.
  bool recoding = true;
  /// False keeps the plans whatever fails, to measure what the surplus alone survives.
  bool replanning = true;
  /// Whether to run the recoding LP here, for a busy session that has no usable advice.
  bool refining = true;
  /// The share of the bill that may go on dearer links, for bursts that would wait long for full ones.
  double spill_share = 0.03;
  /// The longest batching delay of a small batch, including its session's round trip.
  Duration linger = 600ms;
  /// For one of a gateway's several workers, which serves only that worker's peers. See protocol/switch.h.
  Port* port = nullptr;
  /// Not zero for one of a bank's several gateways, which serves no peer until `set_peers`.
  wire::Member member = 0;
  /// Shared with the process's other endpoints, or null for its own. See protocol/budgets.h.
  std::shared_ptr<Budgets> budgets;
};

/// The layer above a gateway's transport. A source or sink outlives its session.
class EndpointOwner {
 public:
  virtual ~EndpointOwner() = default;

  /// Asked each time that a session starts, and never inside `create` or `set_peers`.
  virtual StreamSource& source_for(NodeId to) = 0;
  virtual StreamSink& sink_for(NodeId from) = 0;

  virtual void on_session_state(NodeId to, SessionState state) = 0;
  /// From learning of a failure to having a certified plan without it in use.
  virtual void on_replanned(NodeId to, Duration took) = 0;
  /// A newer process has taken this gateway's place. Every channel is closed, for good.
  virtual void on_displaced() = 0;
};

/// The core of a gateway's transport: handshakes, plans, coding, repair and blame for all of its sessions.
class Endpoint : public wire::LinkListener {
 public:
  static std::unique_ptr<Endpoint> create(Runtime& runtime, wire::Links& links, EndpointOwner& owner,
                                          network::MapPtr map, network::Credentials credentials,
                                          EndpointOptions options = {});

  virtual void set_map(network::MapPtr map, network::Credentials credentials) = 0;
  /// For a member: the peers that it serves from now on, each with its term. Sessions with any others are closed before
  /// this returns. The rest are not disturbed, whatever their terms.
  virtual void set_peers(std::map<NodeId, uint64_t> terms) = 0;
  /// Takes advice from anyone, for one of this gateway's sessions. If any plan in it fails certification, says
  /// why and changes nothing. A member keeps advice for a peer that it may serve later.
  virtual Status advise(const planner::Advice& advice) = 0;

  /// Sessions call their peers in turn. On a large map they are planned in turn too, and are `kDegraded` until then.
  /// This one is wanted now.
  virtual void start_now(NodeId /*to*/) {}
  /// When it first had both a link and a plan for every session, from when all peers are soon called.
  [[nodiscard]] virtual std::optional<Instant> calling_since() const { return Instant(); }

  /// Asking starts a check of the routes, if what is known of them is too old.
  virtual Intake intake(NodeId to) = 0;
  /// Told when such a check has ended. It must not call back at once.
  std::function<void(NodeId to)> on_checked = [](NodeId) {};

  /// Probes those of the routes that lead to a peer that it serves.
  virtual void probe(const std::vector<wire::Route>& routes, const std::function<void(ProbedRoutes)>& done) {
    done({.links_crossed = std::vector<std::optional<size_t>>(routes.size())});
  }

  /// For a session in the map.
  [[nodiscard]] virtual SessionState state(NodeId to) const = 0;
  [[nodiscard]] virtual SessionReport session(NodeId to) const = 0;
  [[nodiscard]] virtual std::vector<SessionReport> sessions() const = 0;
  /// Leaves out sessions that have had no traffic, and no change of plan or state.
  [[nodiscard]] virtual std::vector<SessionReport> sessions_active_since(Instant /*since*/) const { return sessions(); }
  /// In the order of their peers.
  [[nodiscard]] virtual std::vector<InboundReport> inbound() const = 0;
  [[nodiscard]] virtual HealthReport health() const = 0;
  [[nodiscard]] virtual NodeCounters counters() const = 0;
  virtual void observe(SymbolsObserver observer) = 0;
  /// The usage since the last call.
  virtual std::vector<LinkUsage> take_usage() = 0;
};

}  // namespace relaymesh::protocol
