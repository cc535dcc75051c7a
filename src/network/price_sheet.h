#pragma once

#include <filesystem>
#include <map>

#include "network/network.h"
#include "network/table.h"

namespace relaymesh::network {

/// What carriers quote between pairs of regions, for the links that have no price of their own.
class PriceSheet {
 public:
  /// Reads the folder's prices.csv. With no such file, the sheet is empty.
  static Result<PriceSheet> load(const std::filesystem::path& folder, const Network& nodes);

  [[nodiscard]] bool empty() const { return prices_.empty(); }
  /// The carrier's own quote comes before one for any carrier, and a quote for this direction before the other's.
  [[nodiscard]] std::optional<double> price_of(const Network& nodes, const Link& link) const;

 private:
  /// By carrier and the two regions.
  std::map<std::array<std::string, 3>, double> prices_;
};

}  // namespace relaymesh::network
