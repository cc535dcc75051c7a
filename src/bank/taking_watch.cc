#include "bank/taking_watch.h"

#include <sys/inotify.h>

#include "bank/folder_events.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

/// In each folder, since a user's watches are limited. An `rm -r` deletes every file, so any one shows it. As many
/// again are for the newest at each look, since a reader may be about to open all the others.
constexpr size_t kMostWatchedFiles = 32;
/// A reader deletes a file within this many looks of opening it. The open counts for up to twice as long.
constexpr uint64_t kLooksForOneImport = 300;

}  // namespace

TakingWatch::TakingWatch() : events_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  auto follower = EventFollower::start(events_, [this] {
    const std::lock_guard lock(mutex_);
    read_events();
  });
  if (!follower) io::log_error("takings_unseen", {{"reason", follower.error().message}});
  if (follower) follower_ = std::move(*follower);
}

int TakingWatch::watch(const std::filesystem::path& folder) {
  constexpr uint32_t kEvents = IN_MASK_ADD | IN_MOVED_FROM | IN_MOVED_TO | IN_CREATE | IN_DELETE | IN_OPEN | IN_ONLYDIR;
  const int watched = ::inotify_add_watch(events_.get(), folder.c_str(), kEvents);
  const std::lock_guard lock(mutex_);
  folders_.try_emplace(watched);
  read_events();
  return watched;
}

SeqSet TakingWatch::passed_through(int folder, const SeqSet& gone, const SeqSet& among) {
  const std::lock_guard lock(mutex_);
  read_events();
  Folder& known = folders_[folder];
  known.came &= among;
  known.deleted.clear();
  known.lost_unread += known.came & gone;
  return known.came & gone;
}

SeqSet TakingWatch::seen_to_go(int folder, const SeqSet& gone) {
  const std::lock_guard lock(mutex_);
  read_events();
  Folder& known = folders_[folder];
  return (known.taken + known.deleted) & gone;
}

SeqSet TakingWatch::end(int folder) {
  ::inotify_rm_watch(events_.get(), folder);
  seen(folder, {});
  const std::lock_guard lock(mutex_);
  SeqSet taken = std::move(folders_[folder].taken);
  folders_.erase(folder);
  return taken;
}

void TakingWatch::watch_file(int folder, const NumberedFile& file) {
  const std::lock_guard lock(mutex_);
  Folder& known = folders_[folder];
  known.lost_unread -= file.number;
  known.opened -= file.number;
  known.opened_lately -= file.number;
  if (known.unopened.size() < kMostWatchedFiles) add_file(known, file);
}

void TakingWatch::watch_newest(int folder, std::span<const NumberedFile> files) {
  std::unique_lock lock(mutex_);
  // Only this folder's own caller ends it.
  Folder& known = folders_[folder];
  if (++known.looks % kLooksForOneImport == 0) known.opened = std::exchange(known.opened_lately, {});
  const bool is_new = known.looks < kLooksForOneImport;
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    if (known.unopened.size() >= 2 * kMostWatchedFiles) return;
    if (boost::icl::contains(known.opened, file->number)) continue;
    lock.unlock();
    // It may have been opened before this process began.
    const bool is_read = is_new && seems_read(file->path);
    lock.lock();
    if (is_read) {
      known.opened += file->number;
    } else {
      add_file(known, *file);
    }
  }
}

void TakingWatch::add_file(Folder& folder, const NumberedFile& file) {
  const int watched = ::inotify_add_watch(events_.get(), file.path.c_str(), IN_OPEN | IN_DELETE_SELF | IN_ONESHOT);
  if (watched >= 0) folder.unopened[watched] = file.number;
}

Takings TakingWatch::seen(int folder, const SeqSet& among) {
  const std::lock_guard lock(mutex_);
  read_events();
  Folder& known = folders_[folder];
  std::erase_if(known.unopened, [&](const auto& file) {
    if (boost::icl::contains(among, file.second)) return false;
    ::inotify_rm_watch(events_.get(), file.first);
    return true;
  });
  known.opened &= among + known.came;
  known.opened_lately &= among + known.came;
  known.lost_unread &= among;
  SeqSet watched;
  for (const auto& [watch, number] : known.unopened) watched += number;
  return {known.taken, known.opened, known.lost_unread - known.opened - known.taken, std::move(watched)};
}

void TakingWatch::read_events() {
  for_each_event(events_, [this](const inotify_event& event) {
    if ((event.mask & IN_Q_OVERFLOW) != 0)
      io::log_error("takings_unseen", {{"action", "raise fs.inotify.max_queued_events"}});
    if ((event.mask & (IN_OPEN | IN_DELETE_SELF)) != 0) {
      for (auto& [watched, known] : folders_) {
        const auto file = known.unopened.extract(event.wd);
        if (file && (event.mask & IN_OPEN) != 0) known.note_open(file.mapped());
        if (file && (event.mask & IN_OPEN) == 0) known.lost_unread += file.mapped();
      }
    }
    const auto folder = folders_.find(event.wd);
    const std::optional<NumberedFile> file = event.len > 0 ? parse_numbered(event.name) : std::nullopt;
    if (folder == folders_.end() || !file) return;
    if ((event.mask & IN_OPEN) != 0) {
      folder->second.note_open(file->number);
    } else if ((event.mask & IN_MOVED_FROM) != 0) {
      folder->second.taken += file->number;
      folder->second.came -= file->number;
    } else if ((event.mask & IN_DELETE) != 0) {
      folder->second.deleted += file->number;
      // Another machine may have moved it in.
      folder->second.came += file->number;
    } else {
      folder->second.deleted -= file->number;
      folder->second.taken -= file->number;
      folder->second.came += file->number;
    }
  });
}

}  // namespace relaymesh::bank
