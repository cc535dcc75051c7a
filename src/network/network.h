#pragma once

#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ids.h"

namespace relaymesh::network {

enum class NodeKind : uint8_t { kSite, kRelay };
enum class FailureUnit : uint8_t { kRelay, kCarrier };
enum class Surplus : uint8_t { kFull, kStandby };

constexpr std::string_view name_of(FailureUnit unit) { return unit == FailureUnit::kRelay ? "relay" : "carrier"; }
constexpr std::string_view name_of(Surplus surplus) { return surplus == Surplus::kFull ? "full" : "standby"; }

struct Node {
  std::string name;
  NodeKind kind = NodeKind::kRelay;
  std::string carrier;
  std::string region;
  double capacity_mbps = 0;
};

struct Link {
  NodeId from{};
  NodeId to{};
  double price_per_gb = 0;
  double capacity_mbps = 0;
  double latency_ms = 0;
};

struct Session {
  NodeId from{};
  NodeId to{};
  double mbps = 0;
  uint32_t z = 0;
  FailureUnit unit = FailureUnit::kRelay;
  Surplus surplus = Surplus::kFull;
};

inline Session at_rate(Session session, double mbps) {
  session.mbps = mbps;
  return session;
}

/// Nodes, directed links and sessions, indexed. Immutable, so thread-safe.
class Network {
 public:
  Network() = default;
  /// The parts are already valid: ids are in range, and no name, link or session is there twice.
  Network(std::vector<Node> nodes, std::vector<Link> links, std::vector<Session> sessions);

  [[nodiscard]] const std::vector<Node>& nodes() const { return nodes_; }
  [[nodiscard]] const std::vector<Link>& links() const { return links_; }
  [[nodiscard]] const std::vector<Session>& sessions() const { return sessions_; }
  [[nodiscard]] bool has(NodeId id) const { return index(id) < nodes_.size(); }
  [[nodiscard]] const Node& node(NodeId id) const { return nodes_[index(id)]; }
  [[nodiscard]] const Link& link(LinkId id) const { return links_[index(id)]; }
  [[nodiscard]] bool is_relay(NodeId id) const { return node(id).kind == NodeKind::kRelay; }
  [[nodiscard]] std::span<const LinkId> links_from(NodeId id) const { return links_from_[index(id)]; }
  [[nodiscard]] std::span<const LinkId> links_to(NodeId id) const { return links_to_[index(id)]; }

  [[nodiscard]] std::vector<std::string> names(std::span<const NodeId> ids) const;

  [[nodiscard]] std::optional<NodeId> find_node(std::string_view name) const;
  /// These three take any ids, in range or not.
  [[nodiscard]] std::optional<LinkId> find_link(NodeId from, NodeId to) const;
  /// The link that bills what `from` sends to `to`: that one, or else the one in the other direction.
  [[nodiscard]] std::optional<LinkId> link_between(NodeId from, NodeId to) const;
  [[nodiscard]] const Session* find_session(NodeId from, NodeId to) const;
  /// The nodes with a link to or from this one, in ascending order.
  [[nodiscard]] std::vector<NodeId> neighbours(NodeId id) const;

 private:
  std::vector<Node> nodes_;
  std::vector<Link> links_;
  std::vector<Session> sessions_;
  std::vector<std::vector<LinkId>> links_from_;
  std::vector<std::vector<LinkId>> links_to_;
  /// Where each link ends, packed so that a search reads few cache lines.
  std::vector<NodeId> link_ends_;
  std::unordered_map<std::string, NodeId> node_by_name_;
  std::unordered_map<uint32_t, uint32_t> session_by_pair_;
};

}  // namespace relaymesh::network
