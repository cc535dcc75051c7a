#pragma once

#include "bank/client/file_names.h"
#include "bank/client/transfers.h"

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
  /// The private folder does not know of its taking, so the position says nothing of it. It has yet to be judged.
  bool is_unrecorded = false;
  /// It was in `sending` or the outbox when this run began, and has yet to be judged.
  bool is_found = false;
  bool is_accepted = false;
  bool had_bad_request = false;
};

/// Under the id that its separator gives.
inline Submission submission_of(const Parcel& file) {
  if (file.separator != kNameIsReused) return {file.name, file.path, file.content};
  return {id_for_reused_name(file.name, file.content.sha256), file.path, file.content, file.name};
}

/// The two ids that it may have or get: its name, and the one for a name that is used.
inline std::array<std::string, 2> possible_ids(const Parcel& file) {
  return {file.name, id_for_reused_name(file.name, file.content.sha256)};
}

}  // namespace relaymesh::bank
