#pragma once

#include <functional>
#include <span>

#include "admin/unknown_time.h"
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
  /// Taken out of the page's payload, since it cannot be told which banks had those places in its map.
  uint64_t payload_of_no_peer = 0;
};

/// What a reading of the ledger could not account for.
struct Findings {
  /// Sentences, each of which may make the bill too low: the pages that are missing, and the gaps that are not
  /// ordinary.
  std::vector<std::string> lacks;
  std::vector<std::string> notes;
  UnknownTime unknown;
  /// Those that may have been in use in the period. The ledger owns them.
  std::vector<const network::Map*> maps;
  size_t days_with_pages = 0;
  /// Those that have pages, by the name of their bank.
  std::map<std::string, std::set<uint32_t>> members;
};

/// The ledger as the coordinator serves it, believing only what the operator and the banks signed.
class Ledger {
 public:
  /// Gets a path of the coordinator's API. The outer error means that it cannot be reached, and the inner one that it
  /// refused this request.
  using Get = std::function<Result<Result<Buffer>>(const std::string& target)>;
  using Take = std::function<void(const CheckedPage&)>;

  static Result<Ledger> open(Get get, const network::OperatorKeys& operator_keys);

  /// The newest.
  [[nodiscard]] const network::Map& map() const { return *maps_.rbegin()->second; }

  /// Passes on each sound page of the period. Whatever is wrong with one bank's pages is among the findings, and stops
  /// no other's.
  Result<Findings> read(Period period, WallTime now, const Take& take, const StopsByBank& stops = {});

 private:
  struct Reading;

  Ledger(Get get, network::Map newest);

  Result<const network::Map*> map_of(uint64_t version);
  /// The nearest that was kept, in the direction of `step`.
  Result<const network::Map*> map_beside(uint64_t version, int step);
  Status look_back_for_maps(Reading& reading);
  Status find_time_in_session(Reading& reading);
  Status forget_unnamed_peers(CheckedPage& checked);
  Result<bool> is_page_of_stranger(ByteView signed_page, NodeId bank);
  /// Null unless that very map was kept.
  Result<const network::Map*> map_of(const node::LedgerPage& page);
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
