#pragma once

#include <map>
#include <mutex>

#include "bank/cursor.h"
#include "bank/event_follower.h"

namespace relaymesh::bank {

/// Knows which numbered files were moved out of some folders while it watched. Any thread may call it. A deletion says
/// less, since it may be part of an `rm -r`.
///
/// One inotify instance serves all the folders, since a user may have only 128. What it fails to see is not taken.
class TakingWatch {
 public:
  TakingWatch();

  /// Watches whichever folder has that name now. The result stands for it below.
  int watch(const std::filesystem::path& folder);
  /// All that were moved out, and whose number has not come back since.
  SeqSet taken(int folder);
  /// Gives the same.
  SeqSet end(int folder);

 private:
  /// With the mutex held.
  void read_events();

  Descriptor events_;
  std::mutex mutex_;
  std::map<int, SeqSet> taken_;
  std::unique_ptr<EventFollower> follower_;  ///< Last, so that it ends first.
};

}  // namespace relaymesh::bank
