#pragma once

#include <utility>

#include "planner/certifier.h"
#include "protocol/endpoint.h"

namespace relaymesh::testing {

/// An endpoint that carries nothing. It certifies advice, and reports what a test has set.
struct ScriptedEndpoint : protocol::Endpoint {
  explicit ScriptedEndpoint(network::MapPtr first_map) : map(std::move(first_map)) {}

  void set_map(network::MapPtr next, network::Credentials) override {
    map = std::move(next);
    advice.reset();
  }
  Status advise(const planner::Advice& offered) override {
    ++offers;
    const network::Session* session = map->network.find_session(offered.from, offered.to);
    if (session == nullptr) return fail("it is for a session that the map lacks");
    for (const planner::Plan& plan : offered.plans) RM_TRY(planner::certify(map->network, *session, plan));
    advice = offered;
    return {};
  }
  [[nodiscard]] protocol::SessionState state(NodeId) const override { return report.state; }
  protocol::Intake intake(NodeId) override { return protocol::Intake::kOpen; }
  [[nodiscard]] protocol::SessionReport session(NodeId) const override { return report; }
  [[nodiscard]] std::vector<protocol::SessionReport> sessions() const override { return {report}; }
  [[nodiscard]] std::vector<protocol::InboundReport> inbound() const override { return {}; }
  [[nodiscard]] protocol::HealthReport health() const override { return findings; }
  [[nodiscard]] protocol::NodeCounters counters() const override { return {}; }
  void set_peers(std::map<NodeId, uint64_t> /*terms*/) override {}
  void observe(protocol::SymbolsObserver) override {}
  std::vector<protocol::LinkUsage> take_usage() override { return std::exchange(usage, {}); }
  void on_link_up(NodeId) override {}
  void on_link_down(NodeId, wire::LinkLoss) override {}
  void on_frame(NodeId, Buffer) override {}
  void on_writable(NodeId) override {}

  network::MapPtr map;
  protocol::SessionReport report{.to = NodeId{1}};
  protocol::HealthReport findings;
  std::vector<protocol::LinkUsage> usage;
  std::optional<planner::Advice> advice;
  size_t offers = 0;
};

}  // namespace relaymesh::testing
