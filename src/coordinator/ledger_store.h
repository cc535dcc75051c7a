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
  /// What each of a bank's pages takes of the disk, by its file's name.
  using Sizes = std::map<std::string, uint64_t>;
  [[nodiscard]] Result<Sizes> sizes_of(node::Day day, NodeId bank) const;

  /// Every busy gateway posts a page each two seconds, so today's are remembered. Only a yes rests on this.
  struct Remembered {
    Sizes sizes;
    /// By member: the last page that was stored, with one line for all its bytes.
    std::map<uint32_t, node::LedgerPage> last;
  };

  std::filesystem::path folder_;
  std::mutex writing_;
  node::Day today_;
  std::map<NodeId, Remembered> remembered_;
};

}  // namespace relaymesh::coordinator
