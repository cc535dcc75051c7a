#pragma once

#include "admin/ledger.h"
#include "network/spaces.h"
#include "planner/baselines.h"

namespace relaymesh::admin {

/// Enough that many small rows still sum to the cent.
inline constexpr int kDollarDecimals = 9;

/// What the rows of a bill are told apart by.
struct Grouping {
  bool day = false;
  bool carrier = false;
  bool link = false;
  bool bank = false;
  bool peer = false;
};

/// The fields that the grouping leaves out are empty.
struct BillKey {
  std::string day;
  std::string carrier;
  std::string from;
  std::string to;
  std::string bank;
  std::string peer;

  auto operator<=>(const BillKey&) const = default;
};

/// Bytes at their prices. No number of pages can overflow the count.
struct Amount {
  __uint128_t bytes = 0;
  double dollars = 0;

  Amount& operator+=(const Amount& other);
};

struct Charge {
  Amount sent;
  Amount rejected;     ///< A part of `sent`.
  Amount unverified;   ///< A part of `sent`.
  Amount on_the_wire;  ///< `sent` in IP bytes.
  Amount unverified_on_the_wire;
  /// The part of `on_the_wire` that is for no known peer, so that three copies have no price.
  Amount of_unknown_payload;
  /// What the payload would have taken as three copies.
  Amount three_copies;
  /// Zero where rows are told apart by carrier or link, since payload has neither.
  __uint128_t payload_bytes = 0;
  /// The part of that payload, and of the price of its three copies, that compression took off.
  Amount compressed_away;

  Charge& operator+=(const Charge& other);
};

/// Sums the banks' ledger pages.
class Bill {
 public:
  /// With a `carrier`, only that carrier's links count. The newest map and those of the pages outlive the bill.
  Bill(const network::Map& map, Grouping grouping, std::optional<std::string> carrier)
      : map_(map), grouping_(grouping), carrier_(std::move(carrier)) {
    if (carrier_) carrier_ = network::with_plain_spaces(*carrier_);
  }

  void add(const CheckedPage& checked);
  /// Only a statement needs this.
  void add_payload(const CheckedPage& checked);

  /// Refuses a carrier that neither the map nor any page names, whose bill would be empty.
  [[nodiscard]] Status check_carrier() const;
  [[nodiscard]] const std::map<BillKey, Charge>& rows() const { return rows_; }
  [[nodiscard]] std::string csv() const;
  /// Sets the bill beside three copies of its payload, and ends with a row of totals. A session's mean rate
  /// over these seconds comes beside its declared one.
  [[nodiscard]] std::string statement_csv(double seconds) const;

 private:
  /// Nothing for another carrier's link.
  [[nodiscard]] std::optional<BillKey> key_of(const CheckedPage& checked, const node::BilledLink& link) const;
  [[nodiscard]] std::vector<std::string_view> cells_of(const BillKey& key) const;
  [[nodiscard]] double declared_mbps(const BillKey& key) const;
  const std::optional<planner::Plan>& three_copies(const network::Map& map, NodeId from, NodeId to);

  const network::Map& map_;
  Grouping grouping_;
  std::optional<std::string> carrier_;
  std::map<BillKey, Charge> rows_;
  __uint128_t payload_bytes_ = 0;
  __uint128_t saved_bytes_ = 0;
  std::map<uint64_t, planner::PricedGraph> graphs_;  ///< By version of the map.
  std::map<std::tuple<uint64_t, NodeId, NodeId>, std::optional<planner::Plan>> copies_;
};

}  // namespace relaymesh::admin
