#pragma once

#include "store/disk.h"

namespace relaymesh::store {

/// What keeps a reader that knows no redo log from a directory that has one (L9): a few bytes, in files that every
/// reader needs, which make it refuse them. These calls block.
struct Fence {
  /// Each is replaced by way of its name with `.new`.
  std::vector<std::string> names;
  uint64_t offset = 0;
  /// They differ in many bits, so that damage does not turn one into the other.
  std::string_view when_down;
  std::string_view when_up;
  /// For the staff, if the log is lost.
  std::string_view advice;
  /// Other machines have the directory's stores too, and replace one that has gone back.
  bool has_other_copies = false;

  enum class State : uint8_t {
    kUnknown,  ///< The files are missing, or damaged there.
    kDown,
    kUp,  ///< In one of them or more.
  };
  [[nodiscard]] DiskResult<State> state_on(Disk& disk) const;
  /// Durably, in each file that is not damaged there.
  DiskStatus set(Disk& disk, bool is_up) const;
  /// The disk as if the fence were down. A file that is written through it gets the fence.
  [[nodiscard]] DiskPtr hidden_on(DiskPtr disk) const;
};

/// A lone gateway's: the upper bytes of its journal's version.
Fence journal_fence();

}  // namespace relaymesh::store
