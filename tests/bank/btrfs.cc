#include "bank/btrfs.h"

#include <linux/magic.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>

namespace {

std::atomic<bool> is_btrfs = false;

}  // namespace

namespace relaymesh::bank {

Btrfs::Btrfs() { is_btrfs = true; }

Btrfs::~Btrfs() { is_btrfs = false; }

}  // namespace relaymesh::bank

// This takes the place of the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

int statfs(const char* path, struct statfs* system) noexcept {
  const long result = ::syscall(SYS_statfs, path, system);
  if (result == 0 && is_btrfs) system->f_type = BTRFS_SUPER_MAGIC;
  return static_cast<int>(result);
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
