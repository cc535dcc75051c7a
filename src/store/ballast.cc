#include "store/ballast.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>

namespace relaymesh::store {
namespace {

/// A little at a time, since the other program may still be writing.
constexpr uint64_t kStepBytes = 2 * 1024 * 1024;

}  // namespace

std::shared_ptr<Ballast> Ballast::for_directory(const Descriptor& directory) {
  static std::mutex mutex;
  static std::map<dev_t, std::weak_ptr<Ballast>> by_device;
  struct stat status {};
  ::fstat(directory.get(), &status);
  const std::lock_guard lock(mutex);
  std::shared_ptr<Ballast> ballast = by_device[status.st_dev].lock();
  if (!ballast) {
    by_device[status.st_dev] = ballast = std::make_shared<Ballast>();
    ballast->file_ = Descriptor(::openat(directory.get(), ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  }
  return ballast;
}

uint64_t Ballast::top_up(uint64_t free_bytes) {
  const std::lock_guard lock(mutex_);
  const uint64_t usable_bytes = free_bytes + held_bytes_;
  if (held_bytes_ < kBytes && usable_bytes > 3 * kBytes && ::fallocate(file_.get(), 0, 0, kBytes) == 0)
    held_bytes_ = kBytes;
  return usable_bytes;
}

bool Ballast::give_way() {
  if (errno != ENOSPC && errno != EDQUOT) return false;
  const std::lock_guard lock(mutex_);
  if (held_bytes_ == 0) return false;
  held_bytes_ -= kStepBytes;
  std::ignore = ::ftruncate(file_.get(), held_bytes_);
  return true;
}

}  // namespace relaymesh::store
