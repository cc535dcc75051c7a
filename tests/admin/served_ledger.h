#pragma once

#include "admin/bill.h"
#include "support/enrolled_network.h"

namespace relaymesh::admin {

inline constexpr uint64_t kGb = 1'000'000'000;

/// What a coordinator would serve, for the last days of January.
struct ServedLedger : testing::EnrolledNetwork {
  ServedLedger() { publish(1, 0.01); }

  /// Makes it the newest map, and keeps it.
  void publish(const network::Map& signed_now);
  void publish(uint64_t version, double price_per_gb) { publish(map(version, price_per_gb)); }
  /// A bank's first page, of all the last day and closed: 50 GB from east to oak-1, and 10 from elm-1 to west.
  [[nodiscard]] node::LedgerPage page() const;
  void post(NodeId bank, const node::LedgerPage& page, const crypto::Identity* signer = nullptr);
  /// Leaves what it lacks in `findings`. The bill is valid until the next call.
  Result<Bill> bill(Grouping grouping = {}, std::optional<std::string> carrier = {}, bool with_payload = false);

  node::Day day = std::chrono::year(2027) / 1 / 31;
  Period period{day - std::chrono::days(3), day};
  WallTime now = day + std::chrono::days(5);
  /// Both banks were stopped before the last day.
  StopsByBank stops{{kEast, {{0, TimeSpans(TimeSpan(period.first, day))}}},
                    {kWest, {{0, TimeSpans(TimeSpan(period.first, day))}}}};
  std::map<std::string, Bytes> answers;
  std::set<std::string> refused;
  std::optional<Ledger> ledger;
  Findings findings;
};

}  // namespace relaymesh::admin
