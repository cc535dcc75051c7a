#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "base/descriptor.h"
#include "base/folder_identity.h"
#include "crypto/hash.h"

// What the hot folders and the commands need of the bank's own file system. These calls block.

namespace relaymesh::bank {

/// Differs after any write to a file, or any move of it.
struct FileStamp {
  int64_t changed_ns = 0;
  int64_t written_ns = 0;
  uint64_t inode = 0;
  uint64_t bytes = 0;

  bool operator==(const FileStamp&) const = default;
  /// Whether it is the same file, not written between the two. It may have been moved, linked or given a new mode.
  [[nodiscard]] bool has_same_writes(const FileStamp& other) const {
    return inode == other.inode && written_ns == other.written_ns && bytes == other.bytes;
  }
};

/// Nothing unless it is a regular file. A symbolic link is not followed.
std::optional<FileStamp> stamp_of(const std::filesystem::path& path);
std::optional<FileStamp> stamp_of(const Descriptor& file);
/// The same, for a caller that must not take a fault of the disk for a missing file.
Result<std::optional<FileStamp>> look_at(const std::filesystem::path& path);

/// False after a fault of the disk, which the next call will then meet.
bool is_absent(const std::filesystem::path& path);

/// What a file held when it was read.
struct Content {
  FileStamp stamp;
  crypto::Digest sha256{};
  /// If it is set, the SHA-256 is not known yet, and an upload is to find it.
  std::optional<uint64_t> quick_sum;
};

struct OpenFile {
  Descriptor descriptor;
  FileStamp stamp;
};

/// If not, `errno` says why.
bool may_read(const std::filesystem::path& path);
enum class Writers : uint8_t { kNone, kSome, kUnknown };
/// Whether a process has the file open for writing. The kernel says so of a local file, to its owner or with CAP_LEASE.
Writers writers_of(const std::filesystem::path& path);
/// Refuses any but a regular file.
Result<OpenFile> open_to_read(const std::filesystem::path& path);
Result<Descriptor> open_to_write(const std::filesystem::path& path);
/// With a newline, in place, and not synced.
Status write_text(const std::filesystem::path& path, const std::string& text);
/// It may be gone already.
Status remove_file(const std::filesystem::path& path);
/// False unless its file system says so.
bool lacks_room(const Descriptor& file, uint64_t bytes);
Result<Content> hash_file(const std::filesystem::path& path);
/// Several times faster, and gives only a `quick_sum`.
Result<Content> skim_file(const std::filesystem::path& path);
/// A file's `quick_sum` is those of its blocks added up. All but the last have this size.
inline constexpr size_t kFileBlockBytes = 256 * 1024;
uint64_t quick_sum_of(uint64_t offset, ByteView block);
/// Gives how many bytes came, which are fewer only at the file's end. If it gives -1, `errno` says why.
ssize_t read_block(const Descriptor& file, uint64_t offset, std::span<uint8_t> block);

/// `NUMBER-NAME`, which sorts by number.
std::string numbered_name(uint64_t number, std::string_view name, char separator = '-');

struct NumberedFile {
  uint64_t number = 0;
  char separator = '-';
  std::string name;
  std::filesystem::path path;
};

/// Nothing unless `numbered_name` could have given it. Its path is left empty.
std::optional<NumberedFile> parse_numbered(const std::string& name);
/// The files that `numbered_name` named, with any separator, in order.
Result<std::vector<NumberedFile>> list_numbered(const std::filesystem::path& folder);
Result<std::vector<std::string>> list_names(const std::filesystem::path& folder);
/// None if it cannot be listed.
std::vector<std::string> names_in(const std::filesystem::path& folder);

/// `folder/name`, or if that is taken, a free one of `name.2`, `name.3` and so on.
/// A name that `is_reserved` counts as taken.
std::filesystem::path free_path(const std::filesystem::path& folder, const std::string& name,
                                const std::function<bool(const std::string& name)>& is_reserved = nullptr);

/// Never replaces a file. If it fails, `errno` says why: EEXIST for a name that is taken.
Status move_file(const std::filesystem::path& from, const std::filesystem::path& to);

/// Files that this process has written, and keeps open until they are synced. A share, or a disk that has failed, may
/// report a lost write only to the descriptor that made it.
class WrittenFiles {
 public:
  /// So many share the disk's flushes well enough, and leave a hub's other inboxes some descriptors.
  static constexpr size_t kMostOpen = 128;

  void add(Descriptor file, std::filesystem::path path);
  [[nodiscard]] size_t size() const { return files_.size(); }
  /// Makes their bytes durable, side by side, and closes them. After a failure, any of them may lack bytes.
  Status sync();

 private:
  std::vector<std::pair<Descriptor, std::filesystem::path>> files_;
};

/// Fails as closing the file would, which is when a share reports a write that it has lost.
Status check_written(const Descriptor& file, const std::filesystem::path& path);
/// Syncs files that others wrote, side by side, so that they share the disk's flushes. One that is gone is left out.
Status sync_files(const std::vector<std::filesystem::path>& paths);
/// Makes the moves from one folder to another durable.
Status sync_moves(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace relaymesh::bank
