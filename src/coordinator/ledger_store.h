#pragma once

#include <filesystem>
#include <mutex>

#include "node/messages.h"

namespace relaymesh::coordinator {

/// The banks' ledger pages, kept as they signed them. Thread-safe, and every call blocks.
class LedgerStore {
 public:
  /// One for each start of a gateway.
  static constexpr size_t kMaxPagesForBankAndDay = 1000;

  explicit LedgerStore(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Durable once it returns. Keeps the copy that is there if that is as full.
  Status keep(NodeId bank, const node::LedgerPage& page, ByteView signed_page);
  /// The day's signed pages, one blob after another.
  [[nodiscard]] Result<Bytes> read_day(node::Day day) const;

 private:
  std::filesystem::path folder_;
  std::mutex writing_;
};

}  // namespace relaymesh::coordinator
