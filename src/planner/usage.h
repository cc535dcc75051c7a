#pragma once

#include "planner/allocation.h"
#include "planner/room.h"

namespace relaymesh::planner {

/// A month of 30 days.
inline constexpr double kHoursInMonth = 720;
/// A declared rate is for the close. Where no volume is given, the close is taken to last this long each day.
inline constexpr double kAssumedHoursADay = 1;

/// The payload that a month's money follows: as given, or else as assumed.
double gb_per_month(const network::Session& session);

struct CarrierUsage {
  double dollars_per_month = 0;  ///< For its traffic, at the map's prices.
  double commit = 0;

  [[nodiscard]] double paid() const { return std::max(dollars_per_month, commit); }
};

/// What sessions send on each link while nothing fails, at their peak and in a month, before overhead. The network
/// outlives it.
class Usage {
 public:
  explicit Usage(const network::Network& network)
      : network_(&network), mbps_(network.links().size()), gb_(mbps_.size()) {}

  void add(const Plan& running, double mbps, double gb_per_month);

  [[nodiscard]] double mbps(LinkId link) const { return mbps_[index(link)]; }
  [[nodiscard]] double share(LinkId link) const {
    return mbps(link) > 0 ? mbps(link) / network_->link(link).capacity_mbps : 0;
  }
  [[nodiscard]] double dollars_per_month(LinkId link) const;
  /// The links that are in use, with the highest of that measure first.
  [[nodiscard]] std::vector<LinkId> links_by(double (Usage::*measure)(LinkId) const) const;
  /// Those with traffic or a contract.
  [[nodiscard]] std::map<std::string, CarrierUsage> carriers() const;
  /// With every commit paid in full.
  [[nodiscard]] double paid_per_month() const;

 private:
  const network::Network* network_;
  std::vector<double> mbps_;
  std::vector<double> gb_;
};

/// Of the feasible sessions. One that is slowed still sends all of its volume.
Usage usage_of(const network::Network& network, const Allocation& allocation);

/// Where a plan's dollars for each GB go.
struct CostParts {
  double uplinks = 0;
  double between_relays = 0;
  double downlinks = 0;
};

CostParts cost_parts(const network::Network& network, const Plan& plan);

}  // namespace relaymesh::planner
