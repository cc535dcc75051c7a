#include "bank/rename_watch.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "bank/folder_events.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

/// Without IN_MASK_ADD, watching a folder again clears its mask for an instant, and a rename can go unseen.
constexpr uint32_t kEvents = IN_MASK_ADD | IN_MOVED_TO | IN_MOVED_FROM | IN_CREATE | IN_DELETE | IN_MODIFY | IN_OPEN |
                             IN_CLOSE_WRITE | IN_EXCL_UNLINK | IN_ONLYDIR;

}  // namespace

Result<std::unique_ptr<RenameWatch>> RenameWatch::start() {
  std::unique_ptr<RenameWatch> watch(new RenameWatch());
  RM_ASSIGN(watch->follower_, EventFollower::start(watch->events_, [self = watch.get()] {
              const std::lock_guard lock(self->mutex_);
              self->read_events();
            }));
  return watch;
}

RenameWatch::RenameWatch() : events_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {}

Result<int> RenameWatch::watch(const fs::path& folder) {
  if (const int watched = ::inotify_add_watch(events_.get(), folder.c_str(), kEvents); watched >= 0) return watched;
  if (errno != ENOENT) return cannot("watch", folder);
  // It gets its name only once it is watched, so that no rename into it goes unseen.
  const fs::path draft = folder.parent_path() / ("." + folder.filename().string() + ".new");
  RM_TRY(make_folder(draft));
  ::inotify_add_watch(events_.get(), draft.c_str(), kEvents);
  if (::renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, folder.c_str(), RENAME_NOREPLACE) != 0) {
    ::rmdir(draft.c_str());
    RM_TRY(make_folder(folder));
  }
  if (const int watched = ::inotify_add_watch(events_.get(), folder.c_str(), kEvents); watched >= 0) return watched;
  return cannot("watch", folder);
}

uint64_t RenameWatch::begin_look(int folder) {
  const std::lock_guard lock(mutex_);
  read_events();
  folders_[folder].has_news = false;
  return count_;
}

RenameWatch::Renames RenameWatch::renames(int folder) {
  const std::lock_guard lock(mutex_);
  read_events();
  return folders_[folder].renames;
}

RenameWatch::Renames RenameWatch::arrivals(int folder) {
  const std::lock_guard lock(mutex_);
  read_events();
  return folders_[folder].arrivals;
}

RenameWatch::Renames RenameWatch::unwritten(int folder) {
  const std::lock_guard lock(mutex_);
  read_events();
  return folders_[folder].unwritten;
}

bool RenameWatch::outlived_draft(int folder, std::string_view name) {
  const std::lock_guard lock(mutex_);
  return folders_[folder].undrafted.contains(name);
}

bool RenameWatch::is_unwritten(int folder, std::string_view name, uint64_t place) {
  const std::lock_guard lock(mutex_);
  read_events();
  const Renames& unwritten = folders_[folder].unwritten;
  const auto found = unwritten.find(name);
  return found != unwritten.end() && found->second == place;
}

void RenameWatch::disown(int folder, const std::string& name) {
  const std::lock_guard lock(mutex_);
  read_events();
  folders_[folder].unwritten.erase(name);
  folders_[folder].renames.erase(name);
}

void RenameWatch::await_rename(int folder, Duration most) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, most, [&] { return folders_[folder].has_news; });
}

void RenameWatch::read_events() {
  const uint64_t count_before = count_;
  for_each_event(events_, [this](const inotify_event& event) {
    if ((event.mask & IN_Q_OVERFLOW) != 0) {
      // Any of them may have been written to meanwhile.
      folders_.clear();
      io::log_error("renames_unseen", {{"action", "raise fs.inotify.max_queued_events"}});
    } else if ((event.mask & IN_IGNORED) != 0) {
      folders_.erase(event.wd);
    } else if ((event.mask & IN_OPEN) != 0) {
      if (event.len > 0) folders_[event.wd].unopened.erase(event.name);
    } else if ((event.mask & IN_CLOSE_WRITE) != 0) {
      // `io_submit` writes with no event, so only this tells a file that was made here from one that was linked in.
      Folder& folder = folders_[event.wd];
      if (event.len > 0 && !folder.renames.contains(event.name)) folder.unwritten.erase(event.name);
    } else if (event.len > 0) {
      Folder& folder = folders_[event.wd];
      const auto note = [&, place = ++count_](Renames& names, uint32_t events) {
        if ((event.mask & events) != 0) {
          names[event.name] = place;
        } else {
          names.erase(event.name);
        }
      };
      note(folder.renames, IN_MOVED_TO);
      note(folder.unwritten, IN_MOVED_TO | IN_CREATE);
      note(folder.arrivals, IN_MOVED_TO | IN_CREATE | IN_MODIFY);
      note(folder.unopened, IN_CREATE);
      note(folder.undrafted, 0);
      if ((event.mask & IN_DELETE) != 0) {
        const auto linked = folder.unopened.find(fs::path(event.name).stem().string());
        if (linked != folder.unopened.end()) folder.undrafted.insert(*linked);
      }
      if ((event.mask & IN_MOVED_TO) != 0) folder.has_news = true;
    }
  });
  if (count_ != count_before) changed_.notify_all();
}

}  // namespace relaymesh::bank
