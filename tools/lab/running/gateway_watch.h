#pragma once

#include "lab/links/tap.h"
#include "protocol/endpoint.h"

namespace relaymesh::lab {

/// Adds what the tap has seen leave since the last call.
void add_sending(Activity& activity, Tap& tap);

/// Stands between a gateway and its endpoint, and tells the supervisor what the endpoint reports: the same
/// figures as /v1/sessions, but promptly and in a place that outlasts the process.
class GatewayWatch final : public protocol::EndpointOwner {
 public:
  /// The tap is null if it is on another loop.
  GatewayWatch(Runtime& runtime, protocol::EndpointOwner& owner, Witness& witness, Tap* tap,
               const network::Network& network, NodeId self);

  /// The endpoint lives until it is displaced, or the loop ends.
  void start(const protocol::Endpoint& endpoint);
  [[nodiscard]] bool displaced() const { return endpoint_ == nullptr; }

  protocol::StreamSource& source_for(NodeId to) override { return owner_.source_for(to); }
  protocol::StreamSink& sink_for(NodeId from) override { return owner_.sink_for(from); }
  void on_session_state(NodeId to, protocol::SessionState state) override;
  void on_replanned(NodeId to, Duration took) override;
  void on_displaced() override;

 private:
  struct Known {
    std::optional<SessionView> view;
    uint64_t acknowledged_bytes = 0;
    std::string_view held_by;
  };

  void look();
  /// Returns whether its plan or state is new.
  bool look_at_session(const protocol::SessionReport& report, Activity& activity);
  void look_at_totals(const std::vector<protocol::SessionReport>& reports, bool are_all);
  void look_at_suspects();

  Runtime& runtime_;
  protocol::EndpointOwner& owner_;
  Witness& witness_;
  Tap* tap_;
  const network::Network& network_;
  NodeId self_;
  uint64_t process_;
  const protocol::Endpoint* endpoint_ = nullptr;
  std::map<SessionIndex, Known> sessions_;
  /// By peer. A session counts from zero each time that it comes to this member.
  std::map<NodeId, GatewayTotals> running_;
  GatewayTotals ended_;
  std::set<NodeId> suspects_;
  size_t failing_links_ = 0;
  uint64_t undecodable_ = 0;
  Instant looked_;
  Instant looked_at_all_;
  double looked_ms_ = 0;
  double totals_mark_ = 0;  ///< Changes whenever the totals do.
  Timer timer_;
};

}  // namespace relaymesh::lab
