#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/buffer.h"
#include "base/descriptor.h"
#include "store/disk.h"

namespace relaymesh::store {
namespace {

namespace fs = std::filesystem;

class PosixFile : public File {
 public:
  PosixFile(Descriptor file, fs::path path) : file_(std::move(file)), path_(std::move(path)) {}

  Status write(uint64_t offset, std::span<const ByteView> parts) override {
    std::vector<iovec> vectors;
    for (const ByteView part : parts) {
      if (!part.empty()) vectors.push_back({const_cast<uint8_t*>(part.data()), part.size()});
    }
    for (std::span<iovec> left = vectors; !left.empty();) {
      const ssize_t written = ::pwritev(file_.get(), left.data(), std::min<size_t>(left.size(), IOV_MAX), offset);
      if (written < 0 && errno == EINTR) continue;
      if (written < 0) return cannot("write", path_);
      offset += written;
      left = skip(left, written);
    }
    return {};
  }

  Status read(uint64_t offset, MutableBytes out) override {
    while (!out.empty()) {
      const ssize_t got = ::pread(file_.get(), out.data(), out.size(), offset);
      if (got < 0 && errno == EINTR) continue;
      if (got < 0) return cannot("read", path_);
      if (got == 0) return fail("{} ends early, at byte {}", path_.string(), offset);
      out = out.subspan(got);
      offset += got;
    }
    return {};
  }

  Status sync() override {
    if (::fdatasync(file_.get()) != 0) return cannot("sync", path_);
    return {};
  }

  void discard(uint64_t offset, uint64_t size) override {
    ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
  }

  Result<uint64_t> size() override {
    struct stat status {};
    if (::fstat(file_.get(), &status) != 0) return cannot("measure", path_);
    return status.st_size;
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
};

/// Room that starts on a page, in whole pages.
Buffer allocate_pages(size_t least_bytes) {
  const size_t bytes = (least_bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
  const Buffer room = Buffer::allocate(bytes + kPageBytes);
  return room.slice(-reinterpret_cast<uintptr_t>(room.data()) % kPageBytes, bytes);
}

/// Writes past the page cache. Copying through one warm buffer costs half of what filling, flushing and freeing
/// the kernel's pages does.
class DirectFile : public PosixFile {
 public:
  using PosixFile::PosixFile;

  Status write(uint64_t offset, std::span<const ByteView> parts) override {
    size_t bytes = 0;
    for (const ByteView part : parts) bytes += part.size();
    Buffer stage = allocate_pages(std::min(bytes, kMostStagedBytes));
    size_t staged = 0;
    for (ByteView part : parts) {
      while (!part.empty()) {
        const size_t size = std::min(part.size(), stage.size() - staged);
        std::memcpy(stage.writable().data() + staged, part.data(), size);
        part = part.subspan(size);
        staged = (staged + size) % stage.size();
        if (staged > 0) continue;
        RM_TRY(PosixFile::write(offset, std::array{stage.view()}));
        offset += stage.size();
      }
    }
    const size_t padding = (kPageBytes - staged % kPageBytes) % kPageBytes;
    std::ranges::fill(stage.writable().subspan(staged, padding), 0);
    return PosixFile::write(offset, std::array{stage.view().first(staged + padding)});
  }

 private:
  static constexpr size_t kMostStagedBytes = 2 * 1024 * 1024;
};

/// False if the file system is memory, or does not take direct writes of a page.
bool make_direct(const Descriptor& file) {
  alignas(kPageBytes) static constexpr std::array<uint8_t, kPageBytes> kZeros{};
  struct statfs system {};
  if (::fstatfs(file.get(), &system) != 0 || system.f_type == TMPFS_MAGIC) return false;
  if (::fcntl(file.get(), F_SETFL, O_DIRECT) != 0) return false;
  if (::pwrite(file.get(), kZeros.data(), kPageBytes, 0) == kPageBytes) return true;
  ::fcntl(file.get(), F_SETFL, 0);
  return false;
}

class PosixDisk : public Disk {
 public:
  PosixDisk(Descriptor locked, fs::path path) : directory_(std::move(locked)), path_(std::move(path)) {}

  [[nodiscard]] std::string path_of(const std::string& name) const override { return path_ / name; }

  Result<std::vector<std::string>> list() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return fail("cannot list {}: {}", path_.string(), error.message());
    return names;
  }

  Result<FilePtr> open(const std::string& name) override {
    RM_ASSIGN(Descriptor file, open_with(name, 0));
    return std::make_shared<PosixFile>(std::move(file), path_ / name);
  }

  Result<FilePtr> create(const std::string& name) override {
    RM_ASSIGN(Descriptor file, open_with(name, O_CREAT | O_TRUNC));
    return std::make_shared<PosixFile>(std::move(file), path_ / name);
  }

  Result<FilePtr> open_uncached(const std::string& name) override {
    RM_ASSIGN(Descriptor file, open_with(name, 0));
    if (!make_direct(file)) return std::make_shared<PosixFile>(std::move(file), path_ / name);
    return std::make_shared<DirectFile>(std::move(file), path_ / name);
  }

  Result<uint64_t> free_bytes() override {
    struct statvfs status {};
    if (::fstatvfs(directory_.get(), &status) != 0) return cannot("measure", path_);
    return uint64_t{status.f_bavail} * status.f_frsize;
  }

  Status rename(const std::string& from, const std::string& to) override {
    if (::renameat(directory_.get(), from.c_str(), directory_.get(), to.c_str()) != 0)
      return cannot("rename", path_ / from);
    return {};
  }

  Status remove(const std::string& name) override {
    if (::unlinkat(directory_.get(), name.c_str(), 0) != 0) return cannot("remove", path_ / name);
    return {};
  }

  Status sync_names() override {
    if (::fsync(directory_.get()) != 0) return cannot("sync", path_);
    return {};
  }

 private:
  Result<Descriptor> open_with(const std::string& name, int flags) {
    Descriptor file(::openat(directory_.get(), name.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
    if (!file.valid()) return cannot("open", path_ / name);
    return file;
  }

  Descriptor directory_;
  fs::path path_;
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
