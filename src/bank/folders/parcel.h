#pragma once

#include "bank/client/local_files.h"

namespace relaymesh::bank {

/// What stands between a file's number and its name in `sending/PEER`. It records which id the file was given, so that
/// after a crash the file is not taken for a duplicate of itself.
inline constexpr char kNoIdYet = '_';
inline constexpr char kNameIsId = '-';
inline constexpr char kNameIsReused = '+';

/// A file in `sending/PEER`, and what this process has learned of it.
struct Parcel : NumberedFile {
  /// Until the file is read, it is that of none.
  Content content;
  /// Since it was taken, as through another link.
  bool is_rewritten = false;
  /// The earliest Unix time at which an earlier run may have taken it, until this one has judged it. Such a file may be
  /// from a backup, and have been sent since. Otherwise zero.
  uint64_t found_since = 0;
  bool is_accepted = false;
  bool had_bad_request = false;
};

}  // namespace relaymesh::bank
