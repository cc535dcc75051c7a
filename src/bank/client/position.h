#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "bank/client/client.h"

namespace relaymesh::bank {

/// Where the files in `sending/PEER` stand in the gateway's chain.
struct Position {
  /// Every file that has its id comes after this batch.
  uint64_t after = 0;
  /// The chain has been looked through this far. It runs ahead of `after` while receipts are being filed.
  uint64_t checked = 0;
  /// Of that batch. Empty if it is not known.
  std::string chain;
  /// The files up to this number were accepted, or may have been in an earlier epoch of the gateway.
  uint64_t accepted = 0;
  /// And those up to this one may have been in a fork: one was counted, or the chain has not been theirs alone.
  uint64_t doubted = 0;
  /// Those up to this one were submitted, and not refused, since the gateway last gave this epoch.
  uint64_t tried = 0;
  std::string epoch;
  uint64_t forks = 0;
  /// Those up to this one had their ids before any record of their tries was kept.
  uint64_t inherited = 0;

  bool operator==(const Position&) const = default;
};

/// Nothing if the file cannot be read.
std::optional<Position> load_position(const std::filesystem::path& path);
Status save_position(const std::filesystem::path& path, const Position& position);

/// Whether the outbox still has the checked batch, and from there to `through` none but these ids. A fork leaves
/// another batch in the chain, or takes one away, and that outlives the disk that knows what was dropped.
Result<bool> has_only(Client& client, std::string_view peer, const Position& position, uint64_t through,
                      const std::set<std::string>& ids);

}  // namespace relaymesh::bank
