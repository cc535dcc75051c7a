#pragma once

#include "base/result.h"
#include "protocol/channel.h"
#include "protocol/relay.h"
#include "protocol/reports.h"

namespace relaymesh::protocol {

struct EndpointOptions {
  /// False keeps every session on stripes.
  bool recoding = true;
  /// False keeps the plans whatever fails, to measure what the surplus alone survives.
  bool replanning = true;
  /// Whether to run the recoding LP here, for a busy session that has no usable advice.
  bool refining = true;
};

/// The layer above a gateway's transport. Sources and sinks outlive the endpoint.
class EndpointOwner {
 public:
  virtual ~EndpointOwner() = default;

  /// Asked once for each session in the map, when it first appears, and never inside `create`.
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
  /// Takes advice from anyone, for one of this gateway's sessions. If any plan in it fails certification, says
  /// why and changes nothing.
  virtual Status advise(const planner::Advice& advice) = 0;

  /// For a session in the map. Known from `create` on.
  [[nodiscard]] virtual SessionState state(NodeId to) const = 0;
  [[nodiscard]] virtual SessionReport session(NodeId to) const = 0;
  [[nodiscard]] virtual std::vector<SessionReport> sessions() const = 0;
  [[nodiscard]] virtual std::vector<InboundReport> inbound() const = 0;
  [[nodiscard]] virtual HealthReport health() const = 0;
  [[nodiscard]] virtual NodeCounters counters() const = 0;
  /// The usage since the last call.
  virtual std::vector<LinkUsage> take_usage() = 0;
};

}  // namespace relaymesh::protocol
