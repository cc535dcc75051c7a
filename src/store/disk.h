#pragma once

#include <array>
#include <filesystem>
#include <memory>

#include "base/buffer.h"
#include "base/result.h"

namespace relaymesh::store {

inline constexpr uint32_t kPageBytes = 4096;
alignas(kPageBytes) inline constexpr std::array<uint8_t, kPageBytes> kZeroPage{};

inline uint32_t offset_in_page(const uint8_t* byte) { return reinterpret_cast<uintptr_t>(byte) % kPageBytes; }
constexpr uint64_t round_up_to_page(uint64_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes; }

struct DiskError : Error {
  DiskError(Error error, bool is_shortage = false) : Error(std::move(error)), is_shortage(is_shortage) {}

  /// Space, descriptors or memory ran out. Nothing that was written is in doubt, so the call may be made again.
  bool is_shortage;
  /// The file system takes no writes, and may still be read.
  bool is_read_only = false;
};

template <typename T>
using DiskResult = tl::expected<T, DiskError>;
using DiskStatus = DiskResult<void>;

/// Thread-safe. Every call may block.
class File {
 public:
  virtual ~File() = default;

  /// Writes the parts one after another. They may be lost, in any pattern, until `sync` succeeds.
  virtual DiskStatus write(uint64_t offset, std::span<const ByteView> parts) = 0;
  /// Fills `out`, or fails.
  virtual DiskStatus read(uint64_t offset, MutableBytes out) = 0;
  /// Fails too if the file is no longer where a restart would look for it. Its failure is never a shortage.
  virtual DiskStatus sync() = 0;
  /// That check alone.
  virtual DiskStatus check_in_place() { return {}; }
  /// Sets space aside for later writes where the file system can. The size stays as it is.
  virtual void reserve(uint64_t offset, uint64_t size) = 0;
  /// Gives the range's space back where the file system can. What it held is gone.
  virtual void discard(uint64_t offset, uint64_t size) = 0;
  virtual DiskResult<uint64_t> size() = 0;
};

using FilePtr = std::shared_ptr<File>;

struct Write {
  FilePtr file;
  uint64_t offset = 0;
  std::vector<ByteView> parts;

  [[nodiscard]] uint64_t bytes() const {
    uint64_t bytes = 0;
    for (const ByteView part : parts) bytes += part.size();
    return bytes;
  }
};

/// What `Disk::commit` promises, with a sync for each file and each write.
inline DiskStatus commit_in_turn(std::span<const FilePtr> files, std::span<const Write> writes) {
  for (const FilePtr& file : files) RM_TRY(file->sync());
  for (const Write& write : writes) {
    RM_TRY(write.file->write(write.offset, write.parts));
    RM_TRY(write.file->sync());
  }
  return {};
}

/// One flat directory. Thread-safe. Every call may block.
class Disk {
 public:
  virtual ~Disk() = default;

  /// For messages.
  [[nodiscard]] virtual std::string path_of(const std::string& name) const = 0;
  virtual DiskResult<std::vector<std::string>> list() = 0;
  virtual DiskResult<FilePtr> open(const std::string& name) = 0;
  /// Works on a disk that has turned read-only too.
  virtual DiskResult<FilePtr> open_to_read(const std::string& name) = 0;
  /// With `aside_bytes`. Fails if the directory is no longer where a restart would look for it.
  virtual DiskResult<uint64_t> free_bytes() = 0;
  /// What this process holds for its own writes, and the file system counts as used. Does not block.
  [[nodiscard]] virtual uint64_t aside_bytes() const { return 0; }
  /// Of the whole file system, when `free_bytes` last looked. Does not block.
  [[nodiscard]] virtual uint64_t size_bytes() const = 0;
  /// False if the files are kept in memory, so that a reboot loses them.
  [[nodiscard]] virtual bool is_durable() const { return true; }
  /// Whether all that it held when it was handed over is synced, as it cannot be after a kill or a failed sync.
  [[nodiscard]] virtual bool is_settled() const { return false; }
  /// False if its files are copied to programs that may be too old to read the journal's newest version.
  [[nodiscard]] virtual bool takes_newest_format() const { return false; }

  /// These three may be undone by a power loss until `sync_names` succeeds. `create` empties an existing file.
  virtual DiskResult<FilePtr> create(const std::string& name) = 0;
  virtual DiskStatus rename(const std::string& from, const std::string& to) = 0;
  virtual DiskStatus remove(const std::string& name) = 0;
  virtual DiskStatus sync_names() = 0;
  /// Gives a file a second name, as durably as those. Not every disk can.
  virtual DiskStatus link(const std::string& from, const std::string& /*to*/) {
    return fail("cannot link {}", path_of(from));
  }

  /// Makes durable what has been written to `files`, and then each of `writes`. No crash leaves a write without all
  /// that comes before it. After a shortage it may be called again.
  virtual DiskStatus commit(std::span<const FilePtr> files, std::span<const Write> writes) {
    return commit_in_turn(files, writes);
  }

  /// Like `open`, for a file whose bytes the caller caches itself. One thread at a time writes it from its
  /// start. Each write starts on a page, and may fill the rest of its last page.
  virtual DiskResult<FilePtr> open_uncached(const std::string& name) { return open(name); }
  /// Whether such a file takes bytes with no copy, if they lie as far into a page of it as they do in memory.
  [[nodiscard]] virtual bool writes_in_place() const { return false; }
  /// Reads exactly these bytes, which are not likely to be wanted again.
  virtual DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) {
    RM_ASSIGN(const FilePtr file, open_to_read(name));
    Buffer bytes = Buffer::allocate(size);
    RM_TRY(file->read(offset, bytes.writable()));
    return bytes;
  }
};

using DiskPtr = std::shared_ptr<Disk>;

/// Makes the directory if need be, for its owner's eyes only, and locks it for as long as the disk lives.
Result<DiskPtr> open_directory(const std::filesystem::path& directory);

}  // namespace relaymesh::store
