#pragma once

#include <boost/icl/interval_set.hpp>
#include <filesystem>
#include <optional>

#include "base/result.h"

namespace relaymesh::bank {

using SeqSet = boost::icl::interval_set<uint64_t>;

/// An `rm -r` that may be at work on the unread files. It is saved before each new file that could make it fail.
struct Sweep {
  /// These are stored.
  enum class Sign : uint8_t {
    kNone = 0,
    kArrival = 1,       ///< A new file has just come, beside files that no reader is at.
    kOnlyNewFiles = 2,  ///< The run ended then, and the older files went before the next. No reader has come since.
    kLoss = 3,          ///< A file went unopened.
  };

  Sign sign = Sign::kNone;
  /// It has listed every file up to this one.
  uint64_t listed_through = 0;

  bool operator==(const Sweep&) const = default;
};

/// What could make an `rm -r` of the private folder fail, and so pass for the bank's removal of the held files.
struct HeldSweep {
  /// Held files that came too late to be sure that it has listed them.
  SeqSet fresh;
  /// The lock or the cursor has just been deleted, and made again.
  bool has_lost_own_file = false;

  bool operator==(const HeldSweep&) const = default;
};

/// How far a collector has come.
struct Cursor {
  /// The last batch that was staged, or passed because it was collected.
  uint64_t seq = 0;
  /// Empty only if that batch was collected before this cursor came to it.
  std::string chain;
  /// Staged or shown, and not yet seen to be removed from the folder with this identity.
  SeqSet unread;
  std::string folder;
  /// To be fetched again.
  SeqSet missing;
  /// Those of both sets that went with their folder. The bank may have had them, so they are held and not shown.
  SeqSet doubted;
  Sweep sweep;
  HeldSweep held_sweep;
  /// Held files that the bank has moved into view so lately that an `rm -r` may not have listed them.
  SeqSet moved_in;

  bool operator==(const Cursor&) const = default;

  [[nodiscard]] bool wants(uint64_t batch) const { return batch > seq || boost::icl::contains(missing, batch); }
  /// The unread files that are not held.
  [[nodiscard]] SeqSet shown() const { return unread - doubted; }
  [[nodiscard]] SeqSet held() const { return unread & doubted; }
  /// The bank is done with every batch up to this one.
  [[nodiscard]] uint64_t done_through() const;
};

/// Nothing if there is no such file.
Result<std::optional<Cursor>> load_cursor(const std::filesystem::path& path);
Status save_cursor(const std::filesystem::path& path, const Cursor& cursor);

}  // namespace relaymesh::bank
