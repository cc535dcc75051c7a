#pragma once

#include <filesystem>

#include "custody/recovery/salvage.h"

// The uncollected batches of the copies that a takeover passed over. Each copy's are plain files in a folder of their
// own under `data_dir/leftovers`, with an index. Only the bank's staff remove one. These calls block.

namespace relaymesh::gateway {

struct Leftover {
  custody::Side side = custody::Side::kOutbox;
  PeerChannel with;
  uint64_t seq = 0;
  std::string id;  ///< Empty if it could not be read.
  std::string name;
  uint64_t bytes = 0;
  std::string sha256;
  std::string chain;
  bool had_receipt = false;
  std::filesystem::path file;
  std::string problem;  ///< Why the file is empty, if its bytes could not be read.
  /// Without the time of acceptance.
  custody::Details details;
  bool is_withdrawn = false;
  /// Of the first batch of its session that was kept with it, though that may since have been removed.
  uint64_t first_seq = 0;
  /// Of the batch that it is `After`, if that was kept with it. Otherwise zero.
  uint64_t predecessor_seq = 0;
};

/// As `group::Host::keep_leftovers`. A crash leaves all of a store's or none.
Status keep_leftovers(const std::filesystem::path& data_dir, store::Disk& store, bool is_whole);
bool has_leftovers(const std::filesystem::path& data_dir);
/// By direction, peer, takeover and number.
Result<std::vector<Leftover>> list_leftovers(const std::filesystem::path& data_dir);
Status remove_leftover(const Leftover& leftover);

}  // namespace relaymesh::gateway
