#pragma once

#include "network/session_entry.h"
#include "protocol/plans/live_plan.h"
#include "support/virtual_mesh.h"

namespace relaymesh::testing {

/// Like links, and one session from node 0. The nodes between it and the receiver are relays, and the rest are banks.
inline network::Network hand_network(const std::vector<std::string>& names, NodeId receiver,
                                     const std::vector<std::pair<NodeId, NodeId>>& ends) {
  std::vector<network::Node> nodes;
  for (const std::string& name : names) {
    const bool is_site = nodes.empty() || nodes.size() >= index(receiver);
    nodes.push_back({name, is_site ? network::NodeKind::kSite : network::NodeKind::kRelay, name, "", 1000});
  }
  std::vector<network::Link> links;
  links.reserve(ends.size());
  for (const auto& [from, to] : ends) links.push_back({from, to, 0.01, 1000, 1});
  return {nodes, links, {{NodeId{0}, receiver, 1}}};
}

/// One node's exchange, whose frames go nowhere until a test carries them.
class HandNode final : private wire::Links, private protocol::Site {
 public:
  HandNode(VirtualMesh& mesh, NodeId id, Runtime* runtime = nullptr)
      : id(id),
        exchange(runtime != nullptr ? *runtime : mesh.time, *this, {mesh.map(), mesh.credentials(id)},
                 mesh.network().is_relay(id) ? nullptr : site()) {
    for (NodeId neighbour : mesh.network().neighbours(id)) exchange.on_link_up(neighbour);
  }

  void hear(NodeId from, const wire::Frame& frame) { exchange.on_frame(from, wire::join(frame)); }
  /// Removes and returns what it has sent to that neighbour.
  std::vector<wire::Frame> take(NodeId to) { return std::exchange(sent_[to], {}); }
  /// From now on that link takes only so many frames.
  void make_room(NodeId to, int frames) {
    room_[to] = frames;
    exchange.on_writable(to);
  }
  void pass_to(HandNode& next) {
    for (const wire::Frame& frame : take(next.id)) next.hear(id, frame);
  }
  [[nodiscard]] uint64_t dropped(const std::string& reason) const {
    return exchange.counters().dropped_frames.at(reason);
  }

  const NodeId id;
  protocol::Exchange exchange;
  std::vector<wire::Envelope> messages;
  std::vector<uint64_t> decodable;
  std::vector<NodeId> hung_up_on;
  std::vector<protocol::News> news;
  int top_ups = 0;
  std::map<NodeId, Duration> round_trips;

 private:
  protocol::Site* site() { return this; }

  bool writable(NodeId neighbour) override { return !room_.contains(neighbour) || room_[neighbour] > 0; }
  void send(NodeId neighbour, wire::Frame frame) override {
    if (room_.contains(neighbour)) --room_[neighbour];
    sent_[neighbour].push_back(std::move(frame));
  }
  void close(NodeId neighbour, std::string_view /*reason*/) override { hung_up_on.push_back(neighbour); }
  [[nodiscard]] wire::LinkMeasures measures(NodeId neighbour) const override {
    return round_trips.contains(neighbour) ? wire::LinkMeasures{round_trips.at(neighbour)} : wire::LinkMeasures{};
  }

  void on_news(const protocol::News& item) override { news.push_back(item); }
  void on_message(const wire::Envelope& envelope) override { messages.push_back(envelope); }
  void on_decodable(const protocol::PlanFacts& /*plan*/, const wire::GenerationHeader& generation,
                    std::vector<coding::Symbols> /*symbols*/) override {
    decodable.push_back(generation.number);
  }
  void on_trouble(const protocol::PlanFacts& /*plan*/, uint64_t /*generation*/, bool /*undecodable*/) override {}
  void on_congestion(const protocol::PlanFacts& /*plan*/) override {}
  void on_top_up(const protocol::PlanFacts& /*plan*/) override { ++top_ups; }

  std::map<NodeId, std::vector<wire::Frame>> sent_;
  std::map<NodeId, int> room_;
};

/// Any plan at all, signed and installed by its first vertex.
class HandPlan {
 public:
  HandPlan(HandNode& sender, wire::Plan plan)
      : context_(sender.exchange.context),
        installed_(sender.exchange.plans.install_own(complete(plan))),
        coder_(context_.keyring, plan, installed_->facts.hash, crypto::SaltedAead(crypto::Key{})) {}

  [[nodiscard]] wire::PlanId id() const { return installed_->facts.id; }

  void send(uint64_t generation, size_t bytes = 1000) {
    const wire::GenerationHeader header{generation, coder_.geometry_for(bytes)};
    const Bytes plain(bytes);
    installed_->stations.front().emit(header, coder_.code(header, {plain}, context_.runtime.random()));
  }

 private:
  const wire::Plan& complete(wire::Plan& plan) {
    plan.nonce = context_.runtime.random().array<16>();
    plan.issued = context_.clock.read();
    if (const network::Session* terms = context_.network().find_session(plan.vertices.front(), plan.vertices.back()))
      plan.session_entry = network::session_entry(*context_.keyring.map(), *terms);
    return plan;
  }

  protocol::NodeContext& context_;
  std::shared_ptr<protocol::InstalledPlan> installed_;
  protocol::GenerationCoder coder_;
};

inline std::vector<wire::SymbolsFrame> symbols_in(const std::vector<wire::Frame>& frames) {
  std::vector<wire::SymbolsFrame> found;
  for (const wire::Frame& frame : frames) {
    const wire::ParsedFrame parsed = wire::parse_frame(wire::join(frame)).value();
    if (const auto* symbols = std::get_if<wire::SymbolsFrame>(&parsed)) found.push_back(*symbols);
  }
  return found;
}

}  // namespace relaymesh::testing
