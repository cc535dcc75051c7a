#pragma once

#include <map>
#include <mutex>

#include "bank/cursor.h"
#include "bank/event_follower.h"

namespace relaymesh::bank {

/// Knows which numbered files were taken from some folders while it watched: moved away, or read and then deleted.
/// Once a folder has gone, nothing else tells those from the ones that were lost with it. Any thread may call it.
///
/// One inotify instance serves all the folders, since a user may have only 128. What it fails to see is not taken.
class TakingWatch {
 public:
  TakingWatch();

  /// Watches whichever folder has that name now. The result stands for it below.
  int watch(const std::filesystem::path& folder);
  /// For files that this process has opened itself, which the kernel does not tell from the bank.
  void disown_reads(int folder, const SeqSet& files);
  /// Gives all that were taken.
  SeqSet end(int folder);

 private:
  struct Folder {
    SeqSet read;
    SeqSet taken;
  };

  /// With the mutex held.
  void read_events();

  Descriptor events_;
  std::mutex mutex_;
  std::map<int, Folder> folders_;
  std::unique_ptr<EventFollower> follower_;  ///< Last, so that it ends first.
};

}  // namespace relaymesh::bank
