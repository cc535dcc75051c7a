// Preloaded into a lab. Each sync of a process first waits for as many milliseconds as the file `$SLOW_DISKS/PID` has
// bytes, if there is one. If there is a `$SLOW_DISKS/PID.syncs`, the sync then adds a line to it: its start and end in
// seconds of CLOCK_MONOTONIC, and the path that it synced.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <ctime>

namespace {

using Path = std::array<char, 4096>;

double monotonic_seconds() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

void record_sync(const char* folder, int descriptor, double start) {
  const double end = monotonic_seconds();
  Path path{};
  if (std::snprintf(path.data(), path.size(), "%s/%d.syncs", folder, getpid()) <= 0) return;
  const int record = open(path.data(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (record < 0) return;
  Path synced{};
  if (std::snprintf(path.data(), path.size(), "/proc/self/fd/%d", descriptor) > 0 &&
      readlink(path.data(), synced.data(), synced.size() - 1) > 0) {
    dprintf(record, "%.6f %.6f %s\n", start, end, synced.data());
  }
  close(record);
}

int sync_slowly(long call, int descriptor) {
  const char* folder = std::getenv("SLOW_DISKS");
  if (folder == nullptr) return static_cast<int>(syscall(call, descriptor));
  const double start = monotonic_seconds();
  Path path{};
  struct stat file {};
  if (std::snprintf(path.data(), path.size(), "%s/%d", folder, getpid()) > 0 && stat(path.data(), &file) == 0) {
    usleep(file.st_size * 1000);
  }
  const auto result = static_cast<int>(syscall(call, descriptor));
  const int error = errno;
  record_sync(folder, descriptor, start);
  errno = error;
  return result;
}

}  // namespace

extern "C" int fsync(int fd) { return sync_slowly(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return sync_slowly(SYS_fdatasync, fildes); }
