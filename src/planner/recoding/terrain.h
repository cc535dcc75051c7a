#pragma once

#include <limits>
#include <span>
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
          const Plan& stripes, const Room& room);

  [[nodiscard]] const network::Network& network() const { return network_; }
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
  /// The links out of a node that the session may use, cheapest first.
  [[nodiscard]] std::span<const Step> steps_from(NodeId node) const;
  /// The price of the cheapest path from the source, and to the sink.
  [[nodiscard]] double from_source(NodeId node) const { return from_source_[index(node)]; }
  [[nodiscard]] double to_sink(NodeId node) const { return to_sink_[index(node)]; }

 private:
  [[nodiscard]] double in_shares(double mbps) const;
  void assign_units();
  void assign_prices(const Conditions& conditions, const Plan& stripes);
  void index_steps();
  [[nodiscard]] std::vector<double> distances(NodeId origin, bool forward) const;

  const network::Network& network_;
  network::Session session_;
  const Room& room_;
  std::vector<Unit> units_;
  std::vector<double> prices_;
  std::vector<Step> steps_;
  std::vector<size_t> first_step_;
  std::vector<double> from_source_;
  std::vector<double> to_sink_;
};

}  // namespace relaymesh::planner::recoding
