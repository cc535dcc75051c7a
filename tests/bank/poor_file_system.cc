#include "bank/poor_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstring>

#include "bank/flaky_share.h"
#include "bank/power_cuts.h"

namespace {

std::atomic<bool> is_poor = false;
std::atomic<bool> lacks_handles = false;

int refuse(int code) {
  errno = code;
  return -1;
}

}  // namespace

namespace relaymesh::bank {

PoorFileSystem::PoorFileSystem(Handles handles) {
  is_poor = true;
  lacks_handles = handles == Handles::kNone;
}

PoorFileSystem::~PoorFileSystem() { is_poor = lacks_handles = false; }

}  // namespace relaymesh::bank

// These take the place of the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

int statx(int folder, const char* path, int flags, unsigned mask, struct statx* status) noexcept {
  const long result = ::syscall(SYS_statx, folder, path, flags, mask, status);
  if (result == 0 && is_poor) {
    status->stx_mask &= ~STATX_BTIME;
    status->stx_ino = 7;
  }
  return static_cast<int>(result);
}

int name_to_handle_at(int folder, const char* path, file_handle* handle, int* mount, int flags) noexcept {
  if (lacks_handles) return refuse(EOPNOTSUPP);
  return static_cast<int>(::syscall(SYS_name_to_handle_at, folder, path, handle, mount, flags));
}

int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) noexcept {
  if (is_poor && std::strchr(to, ':') != nullptr) return refuse(ENOENT);
  const int result = relaymesh::bank::PowerCuts::around(
      [&] { return ::syscall(SYS_renameat2, from_folder, from, to_folder, to, flags); });
  return relaymesh::bank::FlakyShare::fails_move(to) ? refuse(ENOENT) : result;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
