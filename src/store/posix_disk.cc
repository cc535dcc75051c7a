#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <cstring>
#include <utility>

#include "base/buffer.h"
#include "base/descriptor.h"
#include "store/ballast.h"
#include "store/disk.h"

namespace relaymesh::store {
namespace {

namespace fs = std::filesystem;

bool is_shortage(int code) {
  return code == ENOSPC || code == EDQUOT || code == EMFILE || code == ENFILE || code == ENOMEM || code == EAGAIN;
}

/// The failure of the last system call.
tl::unexpected<DiskError> failed_to(std::string_view verb, const fs::path& path) {
  const int code = errno;
  DiskError error(cannot(verb, path).value(), is_shortage(code));
  error.is_read_only = code == EROFS;
  return tl::unexpected(std::move(error));
}

/// An open file takes writes and syncs without complaint after it has been deleted or moved.
DiskStatus check_in_place(const Descriptor& file, const fs::path& path) {
  struct stat held {};
  struct stat named {};
  if (::fstat(file.get(), &held) != 0) return failed_to("measure", path);
  const bool found = ::stat(path.c_str(), &named) == 0;
  if (!found && errno != ENOENT && errno != ENOTDIR) return failed_to("find", path);
  if (found && named.st_ino == held.st_ino && named.st_dev == held.st_dev) return {};
  return fail("{} was deleted, moved or replaced while in use. Put it back if you can, and restart the gateway",
              path.string());
}

class PosixFile : public File {
 public:
  PosixFile(Descriptor file, fs::path path, std::shared_ptr<Ballast> ballast)
      : file_(std::move(file)), path_(std::move(path)), ballast_(std::move(ballast)) {}

  DiskStatus write(uint64_t offset, std::span<const ByteView> parts) override {
    std::vector<iovec> vectors;
    for (const ByteView part : parts) {
      if (!part.empty()) vectors.push_back({const_cast<uint8_t*>(part.data()), part.size()});
    }
    for (std::span<iovec> left = vectors; !left.empty();) {
      const ssize_t written = ::pwritev(file_.get(), left.data(), std::min<size_t>(left.size(), IOV_MAX), offset);
      if (written < 0 && (errno == EINTR || ballast_->give_way())) continue;
      if (written < 0) return failed_to("write", path_);
      offset += written;
      left = skip(left, written);
    }
    return {};
  }

  DiskStatus read(uint64_t offset, MutableBytes out) override {
    while (!out.empty()) {
      const ssize_t got = ::pread(file_.get(), out.data(), out.size(), offset);
      if (got < 0 && errno == EINTR) continue;
      if (got < 0) return failed_to("read", path_);
      if (got == 0) return fail("{} ends early, at byte {}", path_.string(), offset);
      out = out.subspan(got);
      offset += got;
    }
    return {};
  }

  DiskStatus sync() override {
    if (::fdatasync(file_.get()) != 0) return cannot("sync", path_);
    return check_in_place();
  }

  DiskStatus check_in_place() override { return store::check_in_place(file_, path_); }

  void reserve(uint64_t offset, uint64_t size) override { ::fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, offset, size); }

  void discard(uint64_t offset, uint64_t size) override {
    ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
  }

  DiskResult<uint64_t> size() override {
    struct stat status {};
    if (::fstat(file_.get(), &status) != 0) return failed_to("measure", path_);
    return status.st_size;
  }

 protected:
  DiskStatus set_flags(int flags) {
    if (::fcntl(file_.get(), F_SETFL, flags) != 0) return failed_to("write", path_);
    return {};
  }

 private:
  static std::span<iovec> skip(std::span<iovec> vectors, size_t bytes) {
    for (; !vectors.empty() && bytes >= vectors.front().iov_len; vectors = vectors.subspan(1)) {
      bytes -= vectors.front().iov_len;
    }
    if (bytes > 0)
      vectors.front() = {static_cast<uint8_t*>(vectors.front().iov_base) + bytes, vectors.front().iov_len - bytes};
    return vectors;
  }

  Descriptor file_;
  fs::path path_;
  std::shared_ptr<Ballast> ballast_;
};

/// Room that starts on a page, in whole pages.
Buffer allocate_pages(size_t least_bytes) {
  const size_t bytes = round_up_to_page(least_bytes);
  const Buffer room = Buffer::allocate(bytes + kPageBytes);
  return room.slice(-offset_in_page(room.data()) % kPageBytes, bytes);
}

/// Writes past the page cache, which takes only whole pages that are whole in memory too. The others are copied
/// through one buffer, and even that costs half of what filling, flushing and freeing the kernel's pages does.
class DirectFile : public PosixFile {
 public:
  using PosixFile::PosixFile;

  DiskStatus write(uint64_t offset, std::span<const ByteView> parts) override {
    const std::vector<Run> runs = runs_of(parts);
    size_t all_bytes = 0;
    for (const Run& run : runs) all_bytes += run.bytes.size();
    RM_TRY(set_direct(all_bytes >= kLeastDirectBytes));
    size_t bytes_to_copy = 0;
    for (const Run& run : runs) bytes_to_copy += run.in_place ? 0 : run.bytes.size();
    Buffer stage = allocate_pages(std::min(bytes_to_copy, kMostStagedBytes));
    MutableBytes room = stage.writable();
    std::vector<ByteView> ready;
    for (auto [bytes, in_place] : runs) {
      if (in_place) ready.push_back(std::exchange(bytes, {}));
      while (!bytes.empty()) {
        if (room.empty()) {
          RM_TRY(PosixFile::write(offset, ready));
          for (const ByteView written : std::exchange(ready, {})) offset += written.size();
          room = stage.writable();
        }
        const size_t size = std::min(bytes.size(), room.size());
        std::memcpy(room.data(), bytes.data(), size);
        append(ready, room.first(size));
        bytes = bytes.subspan(size);
        room = room.subspan(size);
      }
    }
    return PosixFile::write(offset, ready);
  }

 private:
  static constexpr size_t kMostStagedBytes = 2 * 1024 * 1024;
  /// Fewer are made durable by the redo log, whose sync would wait behind a direct write. See journal/redo-log.md.
  static constexpr size_t kLeastDirectBytes = 64 * 1024;

  struct Run {
    ByteView bytes;
    bool in_place = false;
  };

  /// The parts, and zeros to the end of the last page.
  static std::vector<Run> runs_of(std::span<const ByteView> parts) {
    std::vector<Run> runs;
    uint64_t at = 0;
    for (ByteView part : parts) {
      const size_t head = round_up_to_page(at) - at;
      at += part.size();
      if (part.size() >= head + kPageBytes && offset_in_page(part.data() + head) == 0) {
        const size_t pages = (part.size() - head) / kPageBytes * kPageBytes;
        runs.push_back({part.first(head)});
        runs.push_back({part.subspan(head, pages), true});
        part = part.subspan(head + pages);
      }
      runs.push_back({part});
    }
    runs.push_back({ByteView(kZeroPage).first(round_up_to_page(at) - at)});
    return runs;
  }

  /// Joins neighbours, since each vector of a direct write must be whole pages.
  static void append(std::vector<ByteView>& vectors, ByteView bytes) {
    if (vectors.empty() || std::to_address(vectors.back().end()) != bytes.data()) return vectors.push_back(bytes);
    vectors.back() = {vectors.back().data(), vectors.back().size() + bytes.size()};
  }

  DiskStatus set_direct(bool is_direct) {
    if (is_direct == is_direct_) return {};
    return set_flags(is_direct ? O_DIRECT : 0).map([&] { is_direct_ = is_direct; });
  }

  bool is_direct_ = true;
};

bool is_in_memory(const Descriptor& file) {
  struct statfs system {};
  return ::fstatfs(file.get(), &system) != 0 || system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC;
}

/// False if the file system does not take direct writes of a page.
bool make_direct(const Descriptor& file) {
  if (::fcntl(file.get(), F_SETFL, O_DIRECT) != 0) return false;
  if (::pwrite(file.get(), kZeroPage.data(), kPageBytes, 0) == kPageBytes) return true;
  ::fcntl(file.get(), F_SETFL, 0);
  return false;
}

class PosixDisk : public Disk {
 public:
  PosixDisk(Descriptor locked, fs::path path)
      : directory_(std::move(locked)),
        path_(std::move(path)),
        in_memory_(is_in_memory(directory_)),
        ballast_(Ballast::for_directory(directory_)) {}

  [[nodiscard]] std::string path_of(const std::string& name) const override { return path_ / name; }

  DiskResult<std::vector<std::string>> list() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (!error) return names;
    const Error why = fail("cannot list {}: {}", path_.string(), error.message()).value();
    return tl::unexpected(DiskError(why, is_shortage(error.value())));
  }

  DiskResult<FilePtr> open(const std::string& name) override { return open_file(name, O_RDWR); }
  DiskResult<FilePtr> open_to_read(const std::string& name) override { return open_file(name, O_RDONLY); }
  DiskResult<FilePtr> create(const std::string& name) override { return open_file(name, O_RDWR | O_CREAT | O_TRUNC); }

  DiskResult<FilePtr> open_uncached(const std::string& name) override {
    RM_ASSIGN(Descriptor file, open_with(name, O_RDWR));
    if (in_memory_ || !make_direct(file)) return std::make_shared<PosixFile>(std::move(file), path_ / name, ballast_);
    return std::make_shared<DirectFile>(std::move(file), path_ / name, ballast_);
  }

  [[nodiscard]] bool is_durable() const override { return !in_memory_; }
  [[nodiscard]] bool takes_newest_format() const override { return true; }
  [[nodiscard]] bool writes_in_place() const override { return !in_memory_; }

  DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    if (!in_memory_ && size >= kLeastDirectReadBytes) {
      const size_t skipped = offset % kPageBytes;
      Buffer pages = allocate_pages(skipped + size);
      const DiskResult<Descriptor> file = open_with(name, O_RDONLY | O_DIRECT);
      const ssize_t got = file ? ::pread(file->get(), pages.writable().data(), pages.size(), offset - skipped) : -1;
      if (std::cmp_greater_equal(got, skipped + size)) return pages.slice(skipped, size);
    }
    // Whatever stopped a direct read, this either succeeds or says what is wrong.
    return Disk::read_once(name, offset, size);
  }

  DiskResult<uint64_t> free_bytes() override {
    RM_TRY(check_in_place(directory_, path_));
    struct statvfs status {};
    if (::fstatvfs(directory_.get(), &status) != 0) return failed_to("measure", path_);
    size_bytes_ = uint64_t{status.f_blocks - (status.f_bfree - status.f_bavail)} * status.f_frsize;
    const uint64_t bytes = uint64_t{status.f_bavail} * status.f_frsize;
    return in_memory_ && bytes > kAmpleMemoryBytes ? bytes : ballast_->top_up(bytes);
  }

  [[nodiscard]] uint64_t aside_bytes() const override { return ballast_->held_bytes(); }
  [[nodiscard]] uint64_t size_bytes() const override { return size_bytes_; }

  DiskStatus rename(const std::string& from, const std::string& to) override {
    if (::renameat(directory_.get(), from.c_str(), directory_.get(), to.c_str()) != 0)
      return failed_to("rename", path_ / from);
    return {};
  }

  DiskStatus link(const std::string& from, const std::string& to) override {
    if (::linkat(directory_.get(), from.c_str(), directory_.get(), to.c_str(), 0) != 0)
      return failed_to("link", path_ / from);
    return {};
  }

  DiskStatus remove(const std::string& name) override {
    if (::unlinkat(directory_.get(), name.c_str(), 0) != 0) return failed_to("remove", path_ / name);
    return {};
  }

  DiskStatus sync_names() override {
    if (::fsync(directory_.get()) != 0) return cannot("sync", path_);
    return {};
  }

 private:
  /// Shorter chunks gain more from the kernel's reading ahead than its pages and its copy cost.
  static constexpr size_t kLeastDirectReadBytes = 64 * 1024;
  /// On tmpfs the ballast costs memory, so it is held only where that could soon be full.
  static constexpr uint64_t kAmpleMemoryBytes = uint64_t{1} << 30;

  DiskResult<FilePtr> open_file(const std::string& name, int flags) {
    RM_ASSIGN(Descriptor file, open_with(name, flags));
    return std::make_shared<PosixFile>(std::move(file), path_ / name, ballast_);
  }

  DiskResult<Descriptor> open_with(const std::string& name, int flags) {
    Descriptor file;
    do {
      file = Descriptor(::openat(directory_.get(), name.c_str(), O_CLOEXEC | flags, 0600));
    } while (!file.valid() && ballast_->give_way());
    if (!file.valid()) return failed_to("open", path_ / name);
    return file;
  }

  Descriptor directory_;
  fs::path path_;
  bool in_memory_;
  std::atomic<uint64_t> size_bytes_ = 0;
  std::shared_ptr<Ballast> ballast_;
};

}  // namespace

Result<DiskPtr> open_directory(const fs::path& directory) {
  if (::access(directory.c_str(), F_OK) != 0) {
    RM_TRY(make_folder(directory));
    if (::chmod(directory.c_str(), 0700) != 0) return cannot("protect", directory);
    RM_TRY(sync_folder(directory / ".."));
  }
  Descriptor locked(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!locked.valid()) return cannot("open", directory);
  if (::flock(locked.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return cannot("lock", directory);
    return fail("{} is in use by another process. Stop that one first", directory.string());
  }
  return std::make_shared<PosixDisk>(std::move(locked), directory);
}

}  // namespace relaymesh::store
