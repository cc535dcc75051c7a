#pragma once

#include <functional>
#include <span>

#include "admin/ledger_gaps.h"
#include "base/buffer.h"
#include "network/map.h"

namespace relaymesh::admin {

/// A page as it is billed. It has the prices and carriers of its map, whatever the bank wrote.
struct CheckedPage {
  NodeId bank{};
  node::LedgerPage page;
  /// The signed map that priced it. Null if that was not kept, and the prices are then the bank's word.
  const network::Map* map = nullptr;
  /// False too if a revoked key signed it.
  bool verified = false;
};

/// The ledger as the coordinator serves it, believing only what the operator and the banks signed.
class Ledger {
 public:
  /// Gets a path of the coordinator's API. The outer error means that it cannot be reached, and the inner one that it
  /// refused this request.
  using Get = std::function<Result<Result<Buffer>>(const std::string& target)>;
  using Take = std::function<void(const CheckedPage&)>;
  using FirstUses = std::map<uint64_t, node::Day>;  ///< By version of the map.

  static Result<Ledger> open(Get get, const network::OperatorKeys& operator_keys);

  /// The newest.
  [[nodiscard]] const network::Map& map() const { return *maps_.rbegin()->second; }

  /// Passes on each sound page of the period. Whatever is wrong with one bank's pages is among the findings, and stops
  /// no other's.
  Result<Findings> read(Period period, WallTime now, const Take& take);

 private:
  struct Reading;

  Ledger(Get get, network::Map newest);

  Result<const network::Map*> map_of(uint64_t version);
  /// The nearest that was kept, in the direction of `step`.
  Result<const network::Map*> map_beside(const network::Map& one, int step);
  Result<std::vector<std::optional<Period>>> days_in_session(Period period, const FirstUses* uses);
  Result<std::vector<CheckedPage>> pages_of(NodeId bank, node::Day day, std::vector<std::string>& faults);
  [[nodiscard]] Result<CheckedPage> open_page(NodeId bank, node::Day day, ByteView signed_page) const;
  Status read_bank(NodeId bank, Reading& reading, const Take& take);

  Get get_;
  network::OperatorKeys earlier_keys_;
  std::map<uint64_t, network::MapPtr> maps_;  ///< Null for a version that was not kept.
  /// On which another bank has posted pages from that one's place.
  std::set<std::pair<NodeId, node::Day>> days_of_strangers_;
};

}  // namespace relaymesh::admin
