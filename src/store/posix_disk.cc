#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/descriptor.h"
#include "store/disk.h"
#include "store/trial.h"

namespace relaymesh::store {
namespace {

namespace fs = std::filesystem;

/// A write this long starts on its way to the device at once, so that the next sync finds little left to do.
constexpr size_t kEagerWriteBytes = 256 * 1024;

class PosixFile : public File {
 public:
  PosixFile(Descriptor file, fs::path path) : file_(std::move(file)), path_(std::move(path)) {}

  Status write(uint64_t offset, std::span<const ByteView> parts) override {
    std::vector<iovec> vectors;
    for (const ByteView part : parts) {
      if (!part.empty()) vectors.push_back({const_cast<uint8_t*>(part.data()), part.size()});
    }
    uint64_t end = offset;
    for (std::span<iovec> left = vectors; !left.empty();) {
      const ssize_t written = ::pwritev(file_.get(), left.data(), std::min<size_t>(left.size(), IOV_MAX), end);
      if (written < 0 && errno == EINTR) continue;
      if (written < 0) return cannot("write", path_);
      end += written;
      left = skip(left, written);
    }
    static const bool eager = trial("RM_LAZY") == 0 && trial("RM_DIRECT") == 0;
    if (eager && end - offset >= kEagerWriteBytes) ::sync_file_range(file_.get(), offset, end - offset, SYNC_FILE_RANGE_WRITE);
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

/// Bypasses the page cache. Writes start on a page, and are padded to one.
class DirectFile : public PosixFile {
 public:
  using PosixFile::PosixFile;

  Status write(uint64_t offset, std::span<const ByteView> parts) override {
    static thread_local const std::unique_ptr<uint8_t, decltype(&std::free)> stage(make_stage(), std::free);
    size_t filled = 0;
    const auto flush = [&]() -> Status {
      const size_t padded = (filled + 4095) / 4096 * 4096;
      std::memset(stage.get() + filled, 0, padded - filled);
      RM_TRY(PosixFile::write(offset, std::array{ByteView(stage.get(), padded)}));
      offset += std::exchange(filled, 0);
      return {};
    };
    for (ByteView part : parts) {
      while (!part.empty()) {
        const size_t size = std::min(part.size(), kStageBytes - filled);
        std::memcpy(stage.get() + filled, part.data(), size);
        part = part.subspan(size);
        filled += size;
        if (filled == kStageBytes) RM_TRY(flush());
      }
    }
    return flush();
  }

 private:
  static constexpr size_t kStageBytes = 2 * 1024 * 1024;

  static uint8_t* make_stage() {
    void* stage = std::aligned_alloc(kStageBytes, kStageBytes);
    ::madvise(stage, kStageBytes, MADV_HUGEPAGE);
    return static_cast<uint8_t*>(stage);
  }
};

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

  Result<FilePtr> open(const std::string& name) override { return open_with(name, 0); }
  Result<FilePtr> create(const std::string& name) override { return open_with(name, O_CREAT | O_TRUNC); }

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
  Result<FilePtr> open_with(const std::string& name, int flags) {
    const bool segment = flags != 0 && name.starts_with("data-");
    const bool direct = segment && trial("RM_DIRECT") != 0;
    if (direct) flags |= O_DIRECT;
    Descriptor file(::openat(directory_.get(), name.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
    if (!file.valid()) return cannot("open", path_ / name);
    if (segment && trial("RM_FALLOCATE") != 0) ::fallocate(file.get(), 0, 0, 64 << 20);
    if (direct) return std::make_shared<DirectFile>(std::move(file), path_ / name);
    return std::make_shared<PosixFile>(std::move(file), path_ / name);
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
