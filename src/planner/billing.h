#pragma once

#include "planner/plan.h"

namespace relaymesh::planner {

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
