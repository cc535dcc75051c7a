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

/// Thread-safe. Every call may block.
class File {
 public:
  virtual ~File() = default;

  /// Writes the parts one after another. They may be lost, in any pattern, until `sync` succeeds.
  virtual Status write(uint64_t offset, std::span<const ByteView> parts) = 0;
  /// Fills `out`, or fails.
  virtual Status read(uint64_t offset, MutableBytes out) = 0;
  virtual Status sync() = 0;
  /// Gives the range's space back where the file system can. What it held is gone.
  virtual void discard(uint64_t offset, uint64_t size) = 0;
  virtual Result<uint64_t> size() = 0;
};

using FilePtr = std::shared_ptr<File>;

/// One flat directory. Thread-safe. Every call may block.
class Disk {
 public:
  virtual ~Disk() = default;

  /// For messages.
  [[nodiscard]] virtual std::string path_of(const std::string& name) const = 0;
  virtual Result<std::vector<std::string>> list() = 0;
  virtual Result<FilePtr> open(const std::string& name) = 0;
  virtual Result<uint64_t> free_bytes() = 0;

  /// These three may be undone by a power loss until `sync_names` succeeds. `create` empties an existing file.
  virtual Result<FilePtr> create(const std::string& name) = 0;
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  virtual Status remove(const std::string& name) = 0;
  virtual Status sync_names() = 0;

  /// Like `open`, for a file whose bytes the caller caches itself. One thread at a time writes it from its
  /// start. Each write starts on a page, and may fill the rest of its last page.
  virtual Result<FilePtr> open_uncached(const std::string& name) { return open(name); }
  /// Whether such a file takes bytes with no copy, if they lie as far into a page of it as they do in memory.
  [[nodiscard]] virtual bool writes_in_place() const { return false; }
  /// Reads exactly these bytes, which are not likely to be wanted again.
  virtual Result<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) {
    RM_ASSIGN(const FilePtr file, open(name));
    Buffer bytes = Buffer::allocate(size);
    RM_TRY(file->read(offset, bytes.writable()));
    return bytes;
  }
};

using DiskPtr = std::shared_ptr<Disk>;

/// Makes the directory if need be, for its owner's eyes only, and locks it for as long as the disk lives.
Result<DiskPtr> open_directory(const std::filesystem::path& directory);

}  // namespace relaymesh::store
