#pragma once

#include <map>
#include <mutex>

#include "bank/cursor.h"
#include "bank/event_follower.h"
#include "bank/local_files.h"

namespace relaymesh::bank {

/// What was seen to happen to one folder's files.
struct Takings {
  /// Moved out, and the number has not come back since.
  SeqSet taken;
  /// In the last five to ten minutes. An earlier open may as well have been a backup's.
  SeqSet opened;
  /// Their bytes went with neither.
  SeqSet lost_unread;
  /// Their loss would show, so one that has gone has another link.
  SeqSet watched;
};

/// Knows which numbered files were moved out of some folders while it watched. Any thread may call it. A deletion says
/// less, since it may be part of an `rm -r`, unless the file had not been opened and had no other link.
///
/// One inotify instance serves all the folders, since a user may have only 128. What it fails to see is not taken.
class TakingWatch {
 public:
  TakingWatch();

  /// Watches whichever folder has that name now. The result stands for it below.
  int watch(const std::filesystem::path& folder);
  /// It forgets the opens and losses of all that are not `among` these.
  Takings seen(int folder, const SeqSet& among);
  /// Gives those of the `gone` files that came into the folder, and so were deleted there before they could be watched.
  /// It forgets the coming of all that are not `among` these.
  SeqSet passed_through(int folder, const SeqSet& gone, const SeqSet& among);
  /// Gives those of the `gone` files that were seen to be moved out or deleted.
  SeqSet seen_to_go(int folder, const SeqSet& gone);
  /// Gives those that were taken.
  SeqSet end(int folder);

  /// For a file that is about to come into the folder. Only some are watched at a time, until each is first opened.
  void watch_file(int folder, const NumberedFile& file);
  /// Watches some more of the folder's files, which are in order: the newest that nobody seems to have opened.
  /// Call it at each look, since opens age by these calls.
  void watch_newest(int folder, std::span<const NumberedFile> files);

 private:
  struct Folder : Takings {
    /// Since the opens last aged.
    SeqSet opened_lately;
    /// And have not been moved out since.
    SeqSet came;
    /// And have not come again since.
    SeqSet deleted;
    uint64_t looks = 0;
    /// Each file's number, by its watch.
    std::map<int, uint64_t> unopened;

    void note_open(uint64_t number) {
      opened += number;
      opened_lately += number;
    }
  };

  /// Both with the mutex held.
  void add_file(Folder& folder, const NumberedFile& file);
  void read_events();

  Descriptor events_;
  std::mutex mutex_;
  std::map<int, Folder> folders_;
  std::unique_ptr<EventFollower> follower_;  ///< Last, so that it ends first.
};

}  // namespace relaymesh::bank
