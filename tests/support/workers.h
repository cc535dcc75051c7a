#pragma once

#include "protocol/endpoint.h"
#include "protocol/switch.h"

namespace relaymesh::testing {

/// A gateway's several workers and their switch, all on one runtime, passing for one endpoint. The first worker, which
/// has the lookout, serves the fewest peers: of two banks, none. What crosses between loops takes a random time.
class Workers final : public protocol::Endpoint {
 public:
  Workers(size_t count, Runtime& runtime, wire::Links& links, protocol::EndpointOwner& owner, network::MapPtr map,
          const network::Credentials& credentials, protocol::EndpointOptions options = {});
  ~Workers() override;
  /// A plain endpoint for a count of one.
  static std::unique_ptr<Endpoint> create(size_t count, Runtime& runtime, wire::Links& links,
                                          protocol::EndpointOwner& owner, network::MapPtr map,
                                          const network::Credentials& credentials,
                                          protocol::EndpointOptions options = {});

  [[nodiscard]] Endpoint& worker(size_t number) const { return *endpoints_[number]; }
  [[nodiscard]] Endpoint& worker_for(NodeId peer) const { return worker(number_for(peer)); }
  [[nodiscard]] size_t number_for(NodeId peer) const { return count_ - 1 - index(peer) / 2 % count_; }
  /// While it is set, nothing that is posted reaches that worker.
  void hold_posts(size_t number, bool holds);

  void set_map(network::MapPtr map, network::Credentials credentials) override;
  void set_peers(std::map<NodeId, uint64_t> /*terms*/) override { RM_CHECK(false); }
  Status advise(const planner::Advice& advice) override { return worker_for(advice.to).advise(advice); }
  void start_now(NodeId to) override { worker_for(to).start_now(to); }
  [[nodiscard]] std::optional<Instant> calling_since() const override;
  protocol::Intake intake(NodeId to) override { return worker_for(to).intake(to); }
  [[nodiscard]] protocol::SessionState state(NodeId to) const override { return worker_for(to).state(to); }
  [[nodiscard]] protocol::SessionReport session(NodeId to) const override { return worker_for(to).session(to); }
  [[nodiscard]] std::vector<protocol::SessionReport> sessions() const override {
    return sessions_active_since(Instant::min());
  }
  [[nodiscard]] std::vector<protocol::SessionReport> sessions_active_since(Instant since) const override;
  [[nodiscard]] std::vector<protocol::InboundReport> inbound() const override;
  [[nodiscard]] protocol::HealthReport health() const override { return endpoints_.back()->health(); }
  [[nodiscard]] protocol::NodeCounters counters() const override;
  void observe(protocol::SymbolsObserver observer) override;
  std::vector<protocol::LinkUsage> take_usage() override;

  void on_link_up(NodeId neighbour) override { switch_.on_link_up(neighbour); }
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override { switch_.on_link_down(neighbour, loss); }
  void on_frame(NodeId neighbour, Buffer frame) override { switch_.on_frame(neighbour, std::move(frame)); }
  void on_writable(NodeId neighbour) override { switch_.on_writable(neighbour); }
  void on_link_silent(NodeId neighbour, bool silent) override { switch_.on_link_silent(neighbour, silent); }

 private:
  /// The switch's loop has the number after the workers'.
  protocol::Post post_to(size_t number);
  std::vector<protocol::Switch::Worker> loops();

  size_t count_;
  Runtime& runtime_;
  std::map<size_t, std::vector<Task>> held_;
  Lifetime lifetime_;
  protocol::Switch switch_;
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
};

}  // namespace relaymesh::testing
