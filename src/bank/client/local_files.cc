#include "bank/client/local_files.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <future>

#include "bank/client/volume.h"
#include "store/checksum.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSkimmingThreads = 4;
constexpr size_t kMostSyncThreads = 32;
constexpr size_t kFilesForAThread = 4;

template <typename Time>
int64_t nanoseconds(const Time& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

std::optional<FileStamp> stamp_from(const struct stat& status) {
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  return FileStamp{nanoseconds(status.st_ctim), nanoseconds(status.st_mtim), status.st_ino,
                   static_cast<uint64_t>(status.st_size)};
}

/// It waits for no FIFO's writer. It does wait for a file server to give up its lease, as any reader would.
Descriptor open_for_reading(const fs::path& path, int flags = 0) {
  const int file = ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC | flags);
  return Descriptor(file < 0 && errno == EWOULDBLOCK ? ::open(path.c_str(), O_RDONLY | O_CLOEXEC | flags) : file);
}

Descriptor open_in_place(const fs::path& path) { return open_for_reading(path, O_NOFOLLOW); }

Status sync_file(const fs::path& path) {
  const Descriptor file = open_in_place(path);
  if (file.valid() ? ::fsync(file.get()) != 0 : errno != ENOENT) return cannot("sync", path);
  return {};
}

/// Calls `sync` for each number below `count`, from several threads.
Status sync_side_by_side(size_t count, const std::function<Status(size_t)>& sync) {
  std::atomic<size_t> next = 0;
  const auto sync_some = [&]() -> Status {
    for (size_t i = next++; i < count; i = next++) RM_TRY(sync(i));
    return {};
  };
  std::vector<std::future<Status>> helpers;
  while (helpers.size() < std::min(kMostSyncThreads, count / kFilesForAThread)) {
    // Deferred only if no thread can be had.
    helpers.push_back(std::async(std::launch::async | std::launch::deferred, sync_some));
  }
  RM_TRY(sync_some());
  for (std::future<Status>& helper : helpers) RM_TRY(helper.get());
  return {};
}

/// A write sets the file's times as it begins, so the stamp cannot show one that is under way. A seek waits for it,
/// where a read does not.
Result<OpenFile> open_after_writes(const fs::path& path) {
  RM_ASSIGN(OpenFile file, open_to_read(path));
  // It fails for an empty file.
  ::lseek(file.descriptor.get(), 0, SEEK_HOLE);
  return file;
}

bool has_changed(const OpenFile& file) {
  return !file.stamp.has_same_writes(stamp_of(file.descriptor).value_or(FileStamp()));
}

tl::unexpected<Error> changed_while_read(const fs::path& path) {
  return fail("{} changed while it was being read, or is not as long as it says", path.string());
}

}  // namespace

std::optional<FileStamp> stamp_of(const fs::path& path) { return look_at(path).value_or(std::nullopt); }

std::optional<FileStamp> stamp_of(const Descriptor& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 ? stamp_from(status) : std::nullopt;
}

Result<std::optional<FileStamp>> look_at(const fs::path& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) == 0) return stamp_from(status);
  if (errno != ENOENT) return cannot("read", path);
  return std::nullopt;
}

bool is_absent(const fs::path& path) { return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT; }

Writers writers_of(const fs::path& path) {
  // These refuse every lease that the server has not delegated, as if there were a writer.
  static constexpr std::array<uint32_t, 3> kDelegating{NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC};
  // These may grant one though another machine writes. The last four are GFS2, Lustre, GPFS and VirtualBox's.
  static constexpr std::array<uint32_t, 9> kShared{FUSE_SUPER_MAGIC, V9FS_MAGIC,        CEPH_SUPER_MAGIC,
                                                   AFS_FS_MAGIC,     OCFS2_SUPER_MAGIC, 0x01161970,
                                                   0x0bd00bd0,       0x47504653,        0x786f4256};
  const Descriptor file = open_for_reading(path);
  struct statfs system {};
  // A writer that came during the lease would raise SIGIO, and end the process. SIGURG is ignored.
  if (::fstatfs(file.get(), &system) != 0 || ::fcntl(file.get(), F_SETSIG, SIGURG) != 0) return Writers::kUnknown;
  const auto is_among = [&](const auto& types) {
    return std::ranges::count(types, static_cast<uint32_t>(system.f_type)) > 0;
  };
  if (is_among(kDelegating)) return Writers::kUnknown;
  if (::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0) return is_among(kShared) ? Writers::kUnknown : Writers::kNone;
  // A file with no name, as behind /dev/stdin, may be open only because it would otherwise be gone.
  struct stat status {};
  return errno == EAGAIN && ::fstat(file.get(), &status) == 0 && status.st_nlink > 0 ? Writers::kSome
                                                                                     : Writers::kUnknown;
}

bool may_read(const fs::path& path) { return ::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) == 0; }

Result<OpenFile> open_to_read(const fs::path& path) {
  Descriptor file = open_for_reading(path);
  if (!file.valid()) return cannot("read", path);
  const std::optional<FileStamp> stamp = stamp_of(file);
  if (!stamp) return fail("{} is not a regular file", path.string());
  return OpenFile{std::move(file), *stamp};
}

Result<Descriptor> open_to_write(const fs::path& path) {
  Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0666));
  if (!file.valid()) return cannot("write", path);
  return file;
}

Status write_text(const fs::path& path, const std::string& text) {
  RM_ASSIGN(const Descriptor file, open_to_write(path));
  return write_all(file, as_bytes(text + "\n")) ? check_written(file, path) : cannot("write", path);
}

Status remove_file(const fs::path& path) {
  return ::unlink(path.c_str()) == 0 || errno == ENOENT ? Status() : cannot("remove", path);
}

bool lacks_room(const Descriptor& file, uint64_t bytes) {
  struct statvfs system {};
  if (::fstatvfs(file.get(), &system) != 0 || system.f_blocks == 0) return false;
  return (::geteuid() == 0 ? system.f_bfree : system.f_bavail) * system.f_frsize < bytes;
}

Result<Content> hash_file(const fs::path& path) {
  RM_ASSIGN(const OpenFile file, open_after_writes(path));
  Bytes block(std::min<uint64_t>(kFileBlockBytes, file.stamp.bytes + 1));
  crypto::Sha256 sha256;
  uint64_t bytes = 0;
  while (const ssize_t got = read_block(file.descriptor, bytes, block)) {
    if (got < 0) return cannot("read", path);
    sha256.update(ByteView(block).first(got));
    bytes += got;
    if (static_cast<size_t>(got) < block.size() || (bytes < file.stamp.bytes && has_changed(file))) break;
  }
  if (bytes != file.stamp.bytes || has_changed(file)) return changed_while_read(path);
  return Content{file.stamp, sha256.finish()};
}

Result<Content> skim_file(const fs::path& path) {
  RM_ASSIGN(const OpenFile file, open_after_writes(path));
  const uint64_t share = (file.stamp.bytes / kFileBlockBytes / kSkimmingThreads + 1) * kFileBlockBytes;
  const auto skim_from = [&](uint64_t first) -> Result<uint64_t> {
    Bytes block(kFileBlockBytes);
    uint64_t sum = 0;
    for (uint64_t offset = first; offset < std::min(first + share, file.stamp.bytes); offset += block.size()) {
      const ssize_t got = read_block(file.descriptor, offset, block);
      if (got < 0) return cannot("read", path);
      if (offset + got != std::min(offset + block.size(), file.stamp.bytes) || has_changed(file))
        return changed_while_read(path);
      sum += quick_sum_of(offset, ByteView(block).first(got));
    }
    return sum;
  };
  std::vector<std::future<Result<uint64_t>>> shares;
  for (uint64_t first = 0; first < file.stamp.bytes; first += share)
    shares.push_back(std::async(std::launch::async | std::launch::deferred, skim_from, first));
  uint64_t whole = 0;
  for (auto& one : shares) {
    RM_ASSIGN(const uint64_t sum, one.get());
    whole += sum;
  }
  return Content{.stamp = file.stamp, .quick_sum = whole};
}

uint64_t quick_sum_of(uint64_t offset, ByteView block) { return store::checksum(block, offset); }

ssize_t read_block(const Descriptor& file, uint64_t offset, std::span<uint8_t> block) {
  size_t filled = 0;
  while (filled < block.size()) {
    const ssize_t got = ::pread(file.get(), &block[filled], block.size() - filled, static_cast<off_t>(offset + filled));
    if (got < 0) return got;
    if (got == 0) break;
    filled += got;
  }
  return static_cast<ssize_t>(filled);
}

std::string numbered_name(uint64_t number, std::string_view name, char separator) {
  return fmt::format("{:012}{}{}", number, separator, name);
}

Result<std::vector<std::string>> list_names(const fs::path& folder) {
  std::vector<std::string> names;
  // `directory_iterator` parses a whole path for each name, which takes longer than the kernel's part.
  const std::unique_ptr<DIR, int (*)(DIR*)> entries(::opendir(folder.c_str()), ::closedir);
  if (!entries) return cannot("list", folder);
  while (true) {
    errno = 0;
    const dirent* entry = ::readdir(entries.get());  // NOLINT(concurrency-mt-unsafe): the stream is this thread's.
    if (entry == nullptr) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
  }
  if (errno != 0) return cannot("list", folder);
  return names;
}

std::vector<std::string> names_in(const fs::path& folder) {
  return list_names(folder).value_or(std::vector<std::string>());
}

std::optional<NumberedFile> parse_numbered(const std::string& name) {
  uint64_t number = 0;
  const auto [rest, error] = std::from_chars(name.data(), name.data() + name.size(), number);
  if (error != std::errc() || *rest == '\0' || name != numbered_name(number, rest + 1, *rest)) return std::nullopt;
  return NumberedFile{number, *rest, rest + 1};
}

Result<std::vector<NumberedFile>> list_numbered(const fs::path& folder) {
  RM_ASSIGN(const auto names, list_names(folder));
  std::vector<NumberedFile> files;
  for (const std::string& name : names) {
    if (std::optional<NumberedFile> file = parse_numbered(name))
      files.emplace_back(std::move(*file)).path = folder / name;
  }
  std::ranges::sort(files, {}, &NumberedFile::number);
  return files;
}

fs::path free_path(const fs::path& folder, const std::string& name,
                   const std::function<bool(const std::string&)>& is_reserved) {
  const auto path_of = [&](uint64_t copy) { return folder / (copy == 1 ? name : fmt::format("{}.{}", name, copy)); };
  const auto is_taken = [&](uint64_t copy) {
    struct stat status {};
    return ::lstat(path_of(copy).c_str(), &status) == 0 || (is_reserved && is_reserved(path_of(copy).filename()));
  };
  // By halving, since a name that is used every minute has many copies.
  uint64_t taken = 0;
  uint64_t free = 1;
  for (; is_taken(free); free *= 2) taken = free;
  while (free - taken > 1) {
    const uint64_t middle = taken + (free - taken) / 2;
    (is_taken(middle) ? taken : free) = middle;
  }
  return path_of(free);
}

Status move_file(const fs::path& from, const fs::path& to) {
  if (::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return {};
  // NFS and some FUSE file systems lack the flag. The kernel has then just found that the name is free.
  if (errno == EINVAL && ::rename(from.c_str(), to.c_str()) == 0) return {};
  const int code = errno;
  auto failure = fail("cannot move {} to {}: {}", from.string(), to.string(), std::generic_category().message(code));
  errno = code;
  return failure;
}

Status sync_files(const std::vector<fs::path>& paths) {
  // Their bytes then reach the disk together, and not only as many files at a time as there are threads.
  for (const fs::path& path : paths) ::sync_file_range(open_in_place(path).get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return sync_side_by_side(paths.size(), [&](size_t place) { return sync_file(paths[place]); });
}

Status check_written(const Descriptor& file, const fs::path& path) {
  // The kernel flushes at the close of each duplicate.
  const int duplicate = ::fcntl(file.get(), F_DUPFD_CLOEXEC, 0);
  return duplicate >= 0 && ::close(duplicate) == 0 ? Status() : cannot("write", path);
}

void WrittenFiles::add(Descriptor file, fs::path path) { files_.emplace_back(std::move(file), std::move(path)); }

Status WrittenFiles::sync() {
  const auto files = std::exchange(files_, {});
  for (const auto& [file, path] : files) ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return sync_side_by_side(files.size(), [&](size_t place) {
    const auto& [file, path] = files[place];
    return ::fsync(file.get()) == 0 ? check_written(file, path) : cannot("write", path);
  });
}

Status sync_moves(const fs::path& from, const fs::path& to) {
  // Where each folder reaches the disk alone, the old one first would leave the files with no name.
  const auto [first, second] = is_on_btrfs(from) ? std::pair(from, to) : std::pair(to, from);
  RM_TRY(sync_folder(first));
  return sync_folder(second);
}

}  // namespace relaymesh::bank
