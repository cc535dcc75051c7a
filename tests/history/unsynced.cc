// Preloaded into a lab, so that power_cuts.py can take back what a dead gateway had not synced. For each file of a
// store, `DATA_DIR.unsynced/INODE` lists the writes since a sync: four u64, and then the bytes that were written over.
// Those are the write's offset and length, the file's size before it, and the count of the bytes. A length of zero says
// that the list is synced up to that offset in it.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <string>

namespace {

namespace fs = std::filesystem;

std::mutex lists_mutex;

std::string link_to(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

/// Under the mutex. Negative for a file that is no store's.
int open_list(int descriptor, struct stat& file) {
  std::error_code error;
  const fs::path store = fs::read_symlink(link_to(descriptor), error).parent_path();
  if ((store.filename() != "store" && store.filename() != "group") || fstat(descriptor, &file) != 0) return -1;
  const fs::path folder = store.parent_path().concat(".unsynced");
  static bool is_first = true;
  if (is_first) fs::remove_all(folder, error);
  is_first = false;
  fs::create_directory(folder, error);
  // An empty file may have an earlier one's inode.
  const int flags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | (file.st_size == 0 ? O_TRUNC : 0);
  return open((folder / std::to_string(file.st_ino)).c_str(), flags, 0600);
}

void add(int list, uint64_t offset, uint64_t length, uint64_t size, const std::string& old) {
  const std::array<uint64_t, 4> head{offset, length, size, old.size()};
  const std::string record = std::string(reinterpret_cast<const char*>(head.data()), sizeof head) + old;
  if (write(list, record.data(), record.size()) != std::ssize(record)) abort();
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  static const auto real = reinterpret_cast<decltype(&pwritev)>(dlsym(RTLD_NEXT, "pwritev"));
  const std::lock_guard lock(lists_mutex);
  struct stat file {};
  if (const int list = open_list(descriptor, file); list >= 0) {
    off_t length = 0;
    for (int part = 0; part < count; ++part) length += static_cast<off_t>(parts[part].iov_len);
    std::string old(std::clamp<off_t>(file.st_size - offset, 0, length), 0);
    const int cached = open(link_to(descriptor).c_str(), O_RDONLY | O_CLOEXEC);
    if (pread(cached, old.data(), old.size(), offset) != std::ssize(old)) abort();
    close(cached);
    add(list, offset, length, file.st_size, old);
    close(list);
  }
  return real(descriptor, parts, count, offset);
}

extern "C" int fdatasync(int fildes) {
  static const auto real = reinterpret_cast<decltype(&fdatasync)>(dlsym(RTLD_NEXT, "fdatasync"));
  std::unique_lock lock(lists_mutex);
  struct stat file {};
  const int list = open_list(fildes, file);
  const off_t synced = lseek(list, 0, SEEK_END);
  lock.unlock();
  const int result = real(fildes);
  if (list < 0) return result;
  lock.lock();
  if (result == 0) add(list, synced, 0, 0, "");
  close(list);
  return result;
}
