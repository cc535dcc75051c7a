#pragma once

#include <filesystem>

#include "bank/client/batch.h"
#include "bank/client/transfers.h"

namespace relaymesh::bank {

/// What the hot folders know of their tries at the files in `sending/PEER`.
///
/// Any disk may have gone back, and with it all record of a fork whose resolution dropped a file. So a file that was
/// tried, and that the gateway lacks, goes again only on the word of a gateway that has run ever since, at either bank.
struct Position {
  /// Every file that has its id comes after this batch.
  uint64_t after = 0;
  /// The files up to this number were submitted, and not refused.
  uint64_t tried = 0;
  /// Nobody can vouch for those up to this one. For the others, either of these epochs does while it lasts.
  uint64_t doubted = 0;
  std::string epoch;
  std::string peer_epoch;
  /// Those up to this one had their ids before any record of their tries was kept.
  uint64_t inherited = 0;
  /// Only `peer_epoch` can vouch for those up to this one, and the gateway has yet to hear whether it lasts.
  uint64_t undecided = 0;
  /// The channel's count of forks. No file that was yet to be tried had been dropped by then.
  uint64_t forks = 0;
  /// When that count was first heard, in nanoseconds since 1970, or zero. No file written since has been dropped.
  uint64_t forks_heard_ns = 0;

  bool operator==(const Position&) const = default;
  /// Takes the word of a gateway that has caught up.
  void follow(const Page& page);
};

/// It rises with each fork and each resolution, and outlives either disk. Nothing until the peer has been heard.
std::optional<uint64_t> count_of_forks(std::string_view peer_epoch);

std::vector<std::string> ids_of(std::span<const Submission> files);
/// For a command that is about to try a file again. `is_doubted` if the gateway may have lost its record of a drop.
Status check_not_dropped(const Submission& file, const Page& page, bool is_doubted = false);

/// Nothing if the file cannot be read.
std::optional<Position> load_position(const std::filesystem::path& path);
Status save_position(const std::filesystem::path& path, const Position& position);

}  // namespace relaymesh::bank
