#pragma once

#include <map>
#include <memory>
#include <set>
#include <variant>
#include <vector>

#include "network/network.h"

namespace relaymesh::planner {

inline constexpr size_t kMaxSourceSymbols = 128;
/// A recoded plan's coefficients take two bytes each.
inline constexpr size_t kMaxRecodedSymbols = kMaxSourceSymbols / 2;
/// On one link, and over all the stripes of a plan.
inline constexpr size_t kMaxSymbols = 255;
/// A relay counts once for each stripe that crosses it.
inline constexpr size_t kMaxPlanRelays = 250;
inline constexpr size_t kMaxPlanLinks = 500;

/// Nodes from the sender to the receiver, both included.
using Route = std::vector<NodeId>;

enum class PlanKind : uint8_t { kStripes, kRecoded };

constexpr std::string_view name_of(PlanKind kind) { return kind == PlanKind::kRecoded ? "recoded" : "stripes"; }

struct Stripe {
  Route route;
  uint32_t symbols = 0;

  bool operator==(const Stripe&) const = default;
};

struct PlanLink {
  NodeId from{};
  NodeId to{};
  uint32_t symbols = 0;

  bool operator==(const PlanLink&) const = default;
};

/// How many symbols of each generation cross each link. It is acyclic.
struct Plan {
  PlanKind kind = PlanKind::kStripes;
  uint32_t source_symbols = 0;
  std::vector<PlanLink> links;  ///< Each link once. For stripes, their sum.
  std::vector<Stripe> stripes;  ///< Empty for a recoded plan.

  bool operator==(const Plan&) const = default;
};

Plan plan_of_stripes(uint32_t source_symbols, std::vector<Stripe> stripes);

/// The functions below take a plan whose links are all in the network, as a certified one's are.
LinkId link_id(const network::Network& network, const PlanLink& link);

bool crosses(const Plan& plan, const std::set<NodeId>& relays);

/// Dollars for each GB of payload, before overhead.
double cost_per_gb(const network::Network& network, const Plan& plan);

/// Bytes on all links for each byte of payload, before overhead.
double link_bytes(const Plan& plan);

/// One way, by the map.
double latency_ms(const network::Network& network, const Route& route);

/// The highest payload rate that the plan's links and nodes carry on an idle network.
double bottleneck_mbps(const network::Network& network, const Plan& plan);

/// The cheapest stripe at the map's prices: where a session on standby sends, and is reserved its whole rate.
Route standby_route(const network::Network& network, const Plan& stripes);

/// A node of an acyclic plan.
struct PlanNode {
  NodeId id{};
  size_t depth = 0;  ///< The links on the longest way here from the sender.
  bool recodes = false;
};

/// By depth, so each comes after all that send to it.
std::vector<PlanNode> nodes_of(const Plan& plan);

/// What has a capacity: a link, or all that a node sends.
using Place = std::variant<LinkId, NodeId>;

/// Mbit/s at each place that is used.
using Load = std::map<Place, double>;

/// Advice lists the nodes in use and the links where more than this is reserved, or the fullest `kMaxBusyPlaces` of
/// them.
inline constexpr double kListedShare = 0.01;
inline constexpr size_t kMaxBusyPlaces = 4096;

/// What the allocator advises for one session.
struct Advice {
  NodeId from{};
  NodeId to{};
  double reserved_mbps = 0;
  double optimum_per_gb = 0;
  double optimum_link_bytes = 0;  ///< Gateways are not told.
  /// The plan for full-size generations, then any with fewer symbols, which suit smaller ones. The sender
  /// picks among them by their bills and their frames.
  std::vector<Plan> plans;
  /// What no session has reserved at the listed places. One list serves all sessions, and is null if it is empty.
  std::shared_ptr<const Load> unreserved;
  /// False if the operator wants stripes only, after a failure too.
  bool may_recode = true;
};

}  // namespace relaymesh::planner
