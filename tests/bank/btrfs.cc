#include "bank/btrfs.h"

#include <linux/magic.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>

namespace {

std::atomic<bool> is_btrfs = false;
std::atomic<bool> is_committed = false;

}  // namespace

namespace relaymesh::bank {

Btrfs::Btrfs() {
  is_btrfs = true;
  is_committed = false;
}

bool Btrfs::has_committed() { return is_committed; }

Btrfs::~Btrfs() { is_btrfs = false; }

}  // namespace relaymesh::bank

// These take the place of the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

int statfs(const char* path, struct statfs* system) noexcept {
  const long result = ::syscall(SYS_statfs, path, system);
  if (result == 0 && is_btrfs) system->f_type = BTRFS_SUPER_MAGIC;
  return static_cast<int>(result);
}

// The tests' files need not outlast the machine, and its volume may be busy.
int syncfs(int /*file*/) noexcept {
  is_committed = true;
  return 0;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
