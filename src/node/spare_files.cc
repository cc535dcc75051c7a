#include "node/spare_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/descriptor.h"
#include "base/files.h"

namespace relaymesh::node {
namespace {

namespace fs = std::filesystem;

/// A file that is new uses one up.
constexpr std::array kSpares{".spare.1", ".spare.2"};
constexpr size_t kLeastRoomBytes = 64 * 1024;

void hold_room(const fs::path& path, size_t bytes, int flags) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC | flags, 0666));
  if (file.valid()) ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(bytes));
}

/// btrfs needs new room to write over a file. So a spare that was one is of no use until its room is taken afresh.
void renew_if_used_up(const fs::path& spare, size_t least_bytes) {
  struct statfs system {};
  std::error_code error;
  if (::statfs(spare.c_str(), &system) != 0 || system.f_type != BTRFS_SUPER_MAGIC || fs::is_empty(spare, error)) return;
  ::unlink(spare.c_str());
  // It may have had a little less than a spare is due, and room is given all or not at all.
  hold_room(spare, least_bytes, O_CREAT);
}

Status replace_by(const fs::path& spare, const fs::path& path, ByteView bytes) {
  std::error_code error;
  const fs::file_status old = fs::symlink_status(path, error);
  if (fs::exists(old) && !fs::is_regular_file(old)) return fail("{} is not an ordinary file", path.string());
  if (fs::exists(old)) fs::permissions(spare, old.permissions(), error);
  const Descriptor file(::open(spare.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.valid() || !write_all(file, bytes)) return cannot("write", spare);
  // Any truncation frees the room behind the end.
  const bool has_tail = ::lseek(file.get(), 0, SEEK_END) > std::ssize(bytes);
  if ((has_tail && ::ftruncate(file.get(), std::ssize(bytes)) != 0) || ::fsync(file.get()) != 0)
    return cannot("write", spare);
  if (::renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0 &&
      ::rename(spare.c_str(), path.c_str()) != 0) {
    return cannot("move", spare);
  }
  return sync_folder(path.parent_path());
}

}  // namespace

Status SpareFiles::replace(const fs::path& path, ByteView bytes) {
  Status written = replace_file(path, bytes);
  if (path != folder_ / path.filename()) return written;
  for (const char* spare : kSpares) {
    if (!written && replace_by(folder_ / spare, path, bytes)) written = {};
  }
  if (written) files_.insert(path);
  largest_bytes_ = std::max(largest_bytes_, bytes.size());
  const size_t room = kLeastRoomBytes + 2 * largest_bytes_;
  for (const char* spare : kSpares) renew_if_used_up(folder_ / spare, 2 * largest_bytes_);
  for (const char* spare : kSpares) hold_room(folder_ / spare, room, O_CREAT);
  // Each of these may be a spare one day.
  for (const fs::path& file : files_) hold_room(file, room, 0);
  return written;
}

}  // namespace relaymesh::node
