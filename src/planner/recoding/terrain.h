#pragma once

#include <limits>
#include <span>
#include <stop_token>
#include <vector>

#include "planner/refine.h"

namespace relaymesh::planner::recoding {

inline constexpr double kInfinite = std::numeric_limits<double>::infinity();

/// A relay, or a carrier: what fails as one.
using Unit = uint32_t;
inline constexpr Unit kNeverFails = std::numeric_limits<Unit>::max();

/// One session's view of the network. Prices include surcharges, and are scaled so that the session's stripes cost
/// about 1. Room is in shares: multiples of the session's rate.
class Terrain {
 public:
  struct Step {
    NodeId to{};
    LinkId link{};
    double price = 0;
  };

  Terrain(const network::Network& network, const network::Session& session, const Conditions& conditions,
          const Plan& stripes, const Room& room, std::stop_token stop = {});

  [[nodiscard]] const network::Network& network() const { return network_; }
  [[nodiscard]] const network::Session& session() const { return session_; }
  /// Whether its searches should give up.
  [[nodiscard]] bool stopped() const { return stop_.stop_requested(); }
  [[nodiscard]] NodeId source() const { return session_.from; }
  [[nodiscard]] NodeId sink() const { return session_.to; }
  [[nodiscard]] uint32_t z() const { return session_.z; }
  [[nodiscard]] bool carriers_fail() const { return session_.unit == network::FailureUnit::kCarrier; }
  [[nodiscard]] size_t node_count() const { return units_.size(); }
  [[nodiscard]] NodeId tail(LinkId link) const { return network_.link(link).from; }
  [[nodiscard]] NodeId head(LinkId link) const { return network_.link(link).to; }
  [[nodiscard]] Unit unit(NodeId node) const { return units_[index(node)]; }
  /// `kInfinite` for a link that the session may not use.
  [[nodiscard]] double price(LinkId link) const { return prices_[index(link)]; }
  [[nodiscard]] double room(LinkId link) const { return in_shares(room_.link_mbps[index(link)]); }
  [[nodiscard]] double room(NodeId node) const { return in_shares(room_.node_mbps[index(node)]); }
  [[nodiscard]] bool is_step(LinkId link) const { return price(link) < kInfinite && room(link) > 0; }
  /// The links out of a node that the session may use.
  [[nodiscard]] std::span<const Step> steps_from(NodeId node) const;
  [[nodiscard]] std::vector<LinkId> open_links() const;
  /// The nodes that the source can reach, by the price of that.
  [[nodiscard]] const std::vector<NodeId>& nearest_first() const { return nearest_first_; }

 private:
  [[nodiscard]] double in_shares(double mbps) const;
  void assign_units();
  void assign_prices(const Conditions& conditions, const Plan& stripes);
  void index_steps();
  void order_nodes();

  const network::Network& network_;
  network::Session session_;
  const Room& room_;
  std::stop_token stop_;
  std::vector<Unit> units_;
  std::vector<double> prices_;
  std::vector<Step> steps_;
  std::vector<size_t> first_step_;
  std::vector<NodeId> nearest_first_;
};

}  // namespace relaymesh::planner::recoding
