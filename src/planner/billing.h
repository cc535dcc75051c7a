#pragma once

#include "planner/plan.h"

namespace relaymesh::planner {

/// A relay's processor time follows the frames that it handles, and hardly their size. So each link that a generation
/// crosses is weighed as this many more bytes on an average link of the session.
inline constexpr double kFrameWorthBytes = 4000;
/// For plans of small generations, where the bill comes first. It is about what a frame's processor time costs to rent.
inline constexpr double kLeastFrameWorthBytes = 150;

/// Dollars a GB, averaged over the bytes that the plan sends.
double mean_link_price(const network::Network& network, const Plan& plan);

/// The bill is promised in bytes as well as dollars, and a plan of fewer links can take far more bytes for about the
/// same money. So its price is multiplied by this, which is 1 unless its link bytes are well over the optimum's.
double weight_of_bytes(double link_bytes, double optimum_link_bytes);

/// What a plan costs for one generation of any size, in IP bytes, with the coefficients and tags on each link.
class Tariff {
 public:
  Tariff(const network::Network& network, const Plan& plan);

  [[nodiscard]] double dollars(size_t generation_bytes) const;

 private:
  struct Frame {
    double per_byte = 0;
    size_t symbols = 0;
    size_t other_bytes = 0;
  };

  uint32_t source_symbols_;
  bool wide_;
  std::vector<Frame> frames_;  ///< One for each link.
};

inline constexpr double kGbPerHourPerMbps = 3600 / 8e3;

/// What full-size generations take while nothing fails. On standby that is one route.
Plan running_plan(const network::Network& network, const network::Session& session, const Advice& advice);

/// These are for the running plan, before overhead.
double running_per_gb(const network::Network& network, const network::Session& session, const Advice& advice);
double dollars_per_hour(const network::Network& network, const network::Session& session, const Advice& advice);

}  // namespace relaymesh::planner
