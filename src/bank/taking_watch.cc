#include "bank/taking_watch.h"

#include <sys/inotify.h>

#include "bank/folder_events.h"
#include "bank/local_files.h"
#include "io/log.h"

namespace relaymesh::bank {

TakingWatch::TakingWatch() : events_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  auto follower = EventFollower::start(events_, [this] {
    const std::lock_guard lock(mutex_);
    read_events();
  });
  if (!follower) io::log_error("takings_unseen", {{"reason", follower.error().message}});
  if (follower) follower_ = std::move(*follower);
}

int TakingWatch::watch(const std::filesystem::path& folder) {
  constexpr uint32_t kEvents = IN_MASK_ADD | IN_MOVED_FROM | IN_MOVED_TO | IN_CREATE | IN_ONLYDIR;
  const int watched = ::inotify_add_watch(events_.get(), folder.c_str(), kEvents);
  const std::lock_guard lock(mutex_);
  taken_.try_emplace(watched);
  read_events();
  return watched;
}

SeqSet TakingWatch::taken(int folder) {
  const std::lock_guard lock(mutex_);
  read_events();
  return taken_[folder];
}

SeqSet TakingWatch::end(int folder) {
  ::inotify_rm_watch(events_.get(), folder);
  const std::lock_guard lock(mutex_);
  read_events();
  SeqSet taken = std::move(taken_[folder]);
  taken_.erase(folder);
  return taken;
}

void TakingWatch::read_events() {
  for_each_event(events_, [this](const inotify_event& event) {
    if ((event.mask & IN_Q_OVERFLOW) != 0)
      io::log_error("takings_unseen", {{"action", "raise fs.inotify.max_queued_events"}});
    const auto folder = taken_.find(event.wd);
    const std::optional<NumberedFile> file = event.len > 0 ? parse_numbered(event.name) : std::nullopt;
    if (folder == taken_.end() || !file) return;
    if ((event.mask & IN_MOVED_FROM) != 0) {
      folder->second += file->number;
    } else {
      folder->second -= file->number;
    }
  });
}

}  // namespace relaymesh::bank
