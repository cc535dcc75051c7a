#pragma once

#include <filesystem>
#include <mutex>

#include "node/messages.h"

namespace relaymesh::coordinator {

/// The banks' ledger pages, kept as they signed them. Each bank has its own room, so none can crowd out another.
/// Thread-safe, and every call blocks.
class LedgerStore {
 public:
  /// For one bank and day. A gateway starts a page at each start and each new map.
  static constexpr size_t kMostPages = 1000;
  static constexpr uint64_t kMostBytes = 24 * 1024 * 1024;
  /// For a day that is older than gateways keep pages once they are posted.
  static constexpr uint64_t kMostBytesOfOldDay = 1024 * 1024;
  static constexpr std::chrono::days kOldAfter{110};

  enum class Outcome : uint8_t { kStored, kNoRoom };

  explicit LedgerStore(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Durable once it returns. Keeps the copy that is there if that is as late.
  Result<Outcome> keep(NodeId bank, const node::LedgerPage& page, ByteView signed_page, node::Day today);
  /// The day's signed pages, of one bank or of all, one blob after another.
  [[nodiscard]] Result<Bytes> read_day(node::Day day, std::optional<NodeId> bank) const;

 private:
  [[nodiscard]] Result<std::vector<std::filesystem::path>> pages_of(node::Day day, std::optional<NodeId> bank) const;

  std::filesystem::path folder_;
  std::mutex writing_;
};

}  // namespace relaymesh::coordinator
