// Preloaded into a lab. Each sync of a process first waits for as many milliseconds as the file `$SLOW_DISKS/PID` has
// bytes, if there is one.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>

namespace {

int sync_slowly(long call, int descriptor) {
  std::array<char, 4096> path{};
  const char* folder = std::getenv("SLOW_DISKS");
  struct stat file {};
  if (folder != nullptr && std::snprintf(path.data(), path.size(), "%s/%d", folder, getpid()) > 0 &&
      stat(path.data(), &file) == 0) {
    usleep(file.st_size * 1000);
  }
  return static_cast<int>(syscall(call, descriptor));
}

}  // namespace

extern "C" int fsync(int fd) { return sync_slowly(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return sync_slowly(SYS_fdatasync, fildes); }
