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
    for (const planner::Plan& plan : offered.plans)
      RM_TRY(planner::certify(map->network, map->network.sessions()[0], plan));
    advice = offered;
    return {};
  }
  [[nodiscard]] protocol::SessionState state(NodeId) const override { return report.state; }
  [[nodiscard]] protocol::SessionReport session(NodeId) const override { return report; }
  [[nodiscard]] std::vector<protocol::SessionReport> sessions() const override { return {report}; }
  [[nodiscard]] std::vector<protocol::InboundReport> inbound() const override { return {}; }
  [[nodiscard]] protocol::HealthReport health() const override { return {}; }
  [[nodiscard]] protocol::NodeCounters counters() const override { return {}; }
  std::vector<protocol::LinkUsage> take_usage() override { return std::exchange(usage, {}); }
  void on_link_up(NodeId) override {}
  void on_link_down(NodeId, wire::LinkLoss) override {}
  void on_frame(NodeId, Buffer) override {}
  void on_writable(NodeId) override {}

  network::MapPtr map;
  protocol::SessionReport report{.to = NodeId{1}};
  std::vector<protocol::LinkUsage> usage;
  std::optional<planner::Advice> advice;
  size_t offers = 0;
};

}  // namespace relaymesh::testing
