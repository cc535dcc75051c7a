#pragma once

#include <algorithm>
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
  std::vector<std::string> tags;

  bool operator==(const Node&) const = default;
};

/// Which relays a session may use. An item is a tag, `carrier:NAME` or `region:NAME`.
struct Policy {
  std::vector<std::string> only;  ///< If there are any, a relay must match one.
  std::vector<std::string> avoid;

  [[nodiscard]] bool empty() const { return only.empty() && avoid.empty(); }
  /// A site is always allowed.
  [[nodiscard]] bool allows(const Node& node) const;
  bool operator==(const Policy&) const = default;
};

bool matches(const Node& node, std::string_view policy_item);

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
  /// It takes no new batch, and delivers those that it has. Set on every session of a closing bank.
  bool closing = false;
  Policy policy;
  /// The named ones, sorted.
  std::vector<std::string> channels;
  /// The payload of a month, if the operator gave it. Money follows this, and capacity follows `mbps`.
  std::optional<double> gb_per_month;
  /// Those of `channels` whose batches can expire or be withdrawn, sorted.
  std::vector<std::string> stoppable;
  /// Those of `stoppable` whose batches have no batching delay, sorted.
  std::vector<std::string> instant;
  /// No route of a plan should take longer. Such a session is not recoded, since a mixer can be made to wait.
  std::optional<double> max_ms;

  [[nodiscard]] bool has_channel(std::string_view name) const {
    return name.empty() || std::ranges::find(channels, name) != channels.end();
  }
  [[nodiscard]] bool is_stoppable(std::string_view channel) const {
    return std::ranges::binary_search(stoppable, channel);
  }
  [[nodiscard]] bool is_instant(std::string_view channel) const { return std::ranges::binary_search(instant, channel); }
  bool operator==(const Session&) const = default;
};

/// What a carrier is paid whether it is used or not.
struct Contract {
  std::string carrier;
  double commit_dollars_per_month = 0;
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
  Network(std::vector<Node> nodes, std::vector<Link> links, std::vector<Session> sessions,
          std::vector<Contract> contracts = {});

  [[nodiscard]] const std::vector<Node>& nodes() const { return nodes_; }
  [[nodiscard]] const std::vector<Link>& links() const { return links_; }
  [[nodiscard]] const std::vector<Session>& sessions() const { return sessions_; }
  [[nodiscard]] const std::vector<Contract>& contracts() const { return contracts_; }
  [[nodiscard]] bool has(NodeId id) const { return index(id) < nodes_.size(); }
  [[nodiscard]] const Node& node(NodeId id) const { return nodes_[index(id)]; }
  [[nodiscard]] const Link& link(LinkId id) const { return links_[index(id)]; }
  [[nodiscard]] bool is_relay(NodeId id) const { return node(id).kind == NodeKind::kRelay; }
  [[nodiscard]] std::span<const LinkId> links_from(NodeId id) const { return links_from_[index(id)]; }
  [[nodiscard]] std::span<const LinkId> links_to(NodeId id) const { return links_to_[index(id)]; }

  /// The same network at other prices, by link, for a planner that discounts some.
  [[nodiscard]] Network repriced(std::span<const double> prices_per_gb) const;
  /// The price that gateways see, even in such a network.
  [[nodiscard]] double map_price_per_gb(LinkId id) const {
    return map_prices_.empty() ? link(id).price_per_gb : map_prices_[index(id)];
  }

  [[nodiscard]] std::vector<std::string> names(std::span<const NodeId> ids) const;

  [[nodiscard]] std::optional<NodeId> find_node(std::string_view name) const;
  /// These three take any ids, in range or not.
  [[nodiscard]] std::optional<LinkId> find_link(NodeId from, NodeId to) const;
  /// The link that bills what `from` sends to `to`: that one, or else the one in the other direction.
  [[nodiscard]] std::optional<LinkId> link_between(NodeId from, NodeId to) const;
  [[nodiscard]] const Session* find_session(NodeId from, NodeId to) const;
  [[nodiscard]] bool has_channel(NodeId from, NodeId to, std::string_view name) const {
    const Session* session = find_session(from, to);
    return session != nullptr && session->has_channel(name);
  }
  [[nodiscard]] bool is_stoppable(NodeId from, NodeId to, std::string_view channel) const {
    const Session* session = find_session(from, to);
    return session != nullptr && session->is_stoppable(channel);
  }
  [[nodiscard]] bool has_named_channels() const {
    return std::ranges::any_of(sessions(), [](const Session& session) { return !session.channels.empty(); });
  }
  /// The nodes with a link to or from this one, in ascending order.
  [[nodiscard]] std::vector<NodeId> neighbours(NodeId id) const;

 private:
  std::vector<Node> nodes_;
  std::vector<Link> links_;
  std::vector<Session> sessions_;
  std::vector<Contract> contracts_;
  std::vector<double> map_prices_;  ///< Empty unless it is repriced.
  std::vector<std::vector<LinkId>> links_from_;
  std::vector<std::vector<LinkId>> links_to_;
  /// Where each link ends, packed so that a search reads few cache lines.
  std::vector<NodeId> link_ends_;
  std::unordered_map<std::string, NodeId> node_by_name_;
  std::unordered_map<uint32_t, uint32_t> session_by_pair_;
};

/// A link is billed by the carrier of the relay that sends on it, or else of the relay that a bank sends to.
inline const std::string& carrier_of(const Network& network, const Link& link) {
  return network.node(network.is_relay(link.from) ? link.from : link.to).carrier;
}

}  // namespace relaymesh::network
