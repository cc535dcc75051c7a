#include "bank/client/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

bool is_at(const Descriptor& held, const fs::path& path) {
  struct stat own {};
  struct stat named {};
  return ::fstat(held.get(), &own) == 0 && ::stat(path.c_str(), &named) == 0 && own.st_dev == named.st_dev &&
         own.st_ino == named.st_ino;
}

bool is_mount_point(const fs::path& path) {
  if (path == path.root_path()) return true;
  struct statx own {};
  if (::statx(AT_FDCWD, path.c_str(), 0, 0, &own) != 0) return false;
  if ((own.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) != 0) return (own.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  // Before Linux 5.8.
  struct statx parent {};
  return ::statx(AT_FDCWD, path.parent_path().c_str(), 0, 0, &parent) == 0 &&
         std::pair(own.stx_dev_major, own.stx_dev_minor) != std::pair(parent.stx_dev_major, parent.stx_dev_minor);
}

Result<fs::path> mount_point_of(const fs::path& folder) {
  std::error_code error;
  fs::path path = fs::canonical(folder, error);
  if (error) return fail("cannot read {}: {}", folder.string(), error.message());
  while (!is_mount_point(path)) path = path.parent_path();
  return path;
}

tl::unexpected<Error> in_use(const fs::path& folder) {
  return fail("another process is using {}: stop it first", folder.string());
}

}  // namespace

Result<FolderLock> FolderLock::take(fs::path folder) {
  FolderLock lock(std::move(folder));
  RM_TRY(lock.keep());
  return lock;
}

bool FolderLock::is_in_place() const { return is_at(on_folder_, folder_); }

Result<bool> FolderLock::keep() {
  const bool is_other = !is_in_place();
  if (is_other) {
    if (!is_mount_point(mount_point_)) {
      return fail("the volume at {} has gone: mount it again, or restart this process to go on without it",
                  mount_point_.string());
    }
    on_folder_ = Descriptor();
    on_file_ = Descriptor();
    RM_TRY(make_folder(folder_));
    Descriptor folder(::open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!folder.valid()) return cannot("open", folder_);
    // Where folders cannot be locked at all, the file must do.
    if (::flock(folder.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return in_use(folder_);
    RM_ASSIGN(mount_point_, mount_point_of(folder_));
    on_folder_ = std::move(folder);
  }
  const fs::path path = folder_ / "lock";
  if (is_at(on_file_, path)) return is_other;
  // After a failure below, the next call starts afresh.
  Descriptor folder = std::move(on_folder_);
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  if (!file.valid()) return cannot("open", path);
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return errno == EWOULDBLOCK ? in_use(folder_) : cannot("lock", path);
  on_folder_ = std::move(folder);
  on_file_ = std::move(file);
  return is_other;
}

}  // namespace relaymesh::bank
