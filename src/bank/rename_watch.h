#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "bank/event_follower.h"
#include "base/time.h"

namespace relaymesh::bank {

/// Knows which files were renamed into some folders while it watched, and not written since. Any thread may call it.
///
/// One inotify instance serves all the folders, since a user may have only 128. Its own thread empties the kernel's
/// queue, which would otherwise overflow while the callers wait for a disk.
class RenameWatch {
 public:
  /// Each name with its place in the order of events.
  using Renames = std::map<std::string, uint64_t, std::less<>>;

  static Result<std::unique_ptr<RenameWatch>> start();
  RenameWatch(const RenameWatch&) = delete;
  RenameWatch& operator=(const RenameWatch&) = delete;

  /// Makes the folder if it is missing, and watches whichever one has that name now. The result stands for it below.
  Result<int> watch(const std::filesystem::path& folder);

  /// The place of the latest event so far.
  uint64_t begin_look(int folder);
  /// Those that got their names in any way, by `link` or `open` too, and were not written since.
  Renames unwritten(int folder);
  /// Those of them that were renamed in.
  Renames renames(int folder);
  /// All, by the last time that each was named or written.
  Renames arrivals(int folder);
  /// Whether `NAME.SUFFIX` was deleted after the file got its name, and before anyone opened it.
  bool outlived_draft(int folder, std::string_view name);
  bool is_unwritten(int folder, std::string_view name, uint64_t place);
  /// From now on it counts as written.
  void disown(int folder, const std::string& name);
  /// Returns early if a file has been renamed in since `begin_look` was last called.
  void await_rename(int folder, Duration most);

 private:
  struct Folder {
    Renames unwritten;
    Renames renames;
    Renames arrivals;
    Renames unopened;
    Renames undrafted;
    bool has_news = false;
  };

  RenameWatch();
  /// With the mutex held.
  void read_events();

  Descriptor events_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<int, Folder> folders_;
  uint64_t count_ = 0;
  std::unique_ptr<EventFollower> follower_;  ///< Last, so that it ends first.
};

}  // namespace relaymesh::bank
