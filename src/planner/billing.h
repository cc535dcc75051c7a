#pragma once

#include "planner/plan.h"

namespace relaymesh::planner {

/// A relay's processor time follows the frames that it handles, and hardly their size. So each link that a generation
/// crosses is weighed as this many more bytes on an average link of the session.
inline constexpr double kFrameWorthBytes = 4000;

/// Dollars a GB, averaged over the bytes that the plan sends.
double mean_link_price(const network::Network& network, const Plan& plan);

/// What a plan costs for one generation of any size, with the coefficients, tags and headers that each link carries.
class Tariff {
 public:
  Tariff(const network::Network& network, const Plan& plan);

  [[nodiscard]] double dollars(size_t generation_bytes) const;

 private:
  uint32_t source_symbols_;
  double per_symbol_byte_ = 0;
  double per_generation_ = 0;
};

}  // namespace relaymesh::planner
