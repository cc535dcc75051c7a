#pragma once

#include <set>

#include "node/messages.h"

namespace relaymesh::admin {

/// Enough that many small rows still sum to the cent.
inline constexpr int kDollarDecimals = 9;

/// What the rows of a bill are told apart by.
struct Grouping {
  bool day = false;
  bool carrier = false;
  bool link = false;
  bool bank = false;
};

/// The fields that the grouping leaves out are empty.
struct BillKey {
  std::string day;
  std::string carrier;
  std::string from;
  std::string to;
  std::string bank;

  auto operator<=>(const BillKey&) const = default;
};

struct Charge {
  uint64_t bytes = 0;
  uint64_t rejected_bytes = 0;
  double dollars = 0;
  double rejected_dollars = 0;

  Charge& operator+=(const Charge& other);
};

/// Sums the banks' ledger pages.
class Bill {
 public:
  /// With a `carrier`, only that carrier's links count. The map outlives the bill.
  Bill(const network::Map& map, Grouping grouping, std::optional<std::string> carrier)
      : map_(map), grouping_(grouping), carrier_(std::move(carrier)) {}

  /// Takes a day's pages as the coordinator serves them. Each must be signed by a key that its bank has or had.
  Status add_day(node::Day day, ByteView pages);

  [[nodiscard]] const std::map<BillKey, Charge>& rows() const { return rows_; }
  [[nodiscard]] std::string csv() const;

 private:
  Status add_page(node::Day day, ByteView signed_page, std::set<std::pair<NodeId, uint64_t>>& seen);

  const network::Map& map_;
  Grouping grouping_;
  std::optional<std::string> carrier_;
  std::map<BillKey, Charge> rows_;
};

}  // namespace relaymesh::admin
