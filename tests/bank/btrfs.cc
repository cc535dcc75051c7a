#include "bank/btrfs.h"

#include <linux/magic.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <ctime>
#include <thread>

namespace {

constexpr int64_t kSecond = 1'000'000'000;

std::atomic<bool> is_btrfs = false;
std::atomic<int64_t> booted_ns = 0;

int64_t now_ns(clockid_t clock) {
  timespec now{};
  ::clock_gettime(clock, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

}  // namespace

namespace relaymesh::bank {

Btrfs::Btrfs() { is_btrfs = true; }

Btrfs::~Btrfs() {
  is_btrfs = false;
  booted_ns = 0;
}

void Btrfs::reboot() {
  booted_ns = now_ns(CLOCK_REALTIME) + 1;
  while (now_ns(CLOCK_REALTIME_COARSE) < booted_ns) std::this_thread::yield();
}

}  // namespace relaymesh::bank

// These take the place of the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

int statfs(const char* path, struct statfs* system) noexcept {
  const long result = ::syscall(SYS_statfs, path, system);
  if (result == 0 && is_btrfs) system->f_type = BTRFS_SUPER_MAGIC;
  return static_cast<int>(result);
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  // So no delay between the readings of two clocks moves the boot.
  thread_local int64_t last_read_ns = 0;
  const long result = ::syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) last_read_ns = time->tv_sec * kSecond + time->tv_nsec;
  if (clock == CLOCK_BOOTTIME && booted_ns != 0)
    *time = {.tv_sec = (last_read_ns - booted_ns) / kSecond, .tv_nsec = (last_read_ns - booted_ns) % kSecond};
  return static_cast<int>(result);
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
