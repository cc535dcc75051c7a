#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/descriptor.h"

// What the hot folders and the commands need of the bank's own file system. These calls block.

namespace relaymesh::bank {

/// Leaves room in a file's name for a number before it and a suffix after it.
inline constexpr size_t kMaxNameBytes = 200;

/// Differs after any write to a file, or any move of it.
struct FileStamp {
  int64_t changed_ns = 0;
  uint64_t inode = 0;
  uint64_t bytes = 0;

  bool operator==(const FileStamp&) const = default;
};

/// Nothing unless it is a regular file. A symbolic link is not followed.
std::optional<FileStamp> stamp_of(const std::filesystem::path& path);
std::optional<FileStamp> stamp_of(const Descriptor& file);

/// `NUMBER-NAME`, which sorts by number.
std::string numbered_name(uint64_t number, std::string_view name);

struct NumberedFile {
  uint64_t number = 0;
  std::string name;
  std::filesystem::path path;
};

/// The files that `numbered_name` named, in order.
Result<std::vector<NumberedFile>> list_numbered(const std::filesystem::path& folder);
Result<std::vector<std::string>> list_names(const std::filesystem::path& folder);

/// A batch's id as part of one file name that is harmless in a shell and a terminal. Other bytes are
/// percent-encoded, and a long id is cut.
std::string file_name_for(std::string_view id);

/// `folder/name`, or if that is taken, the first free one of `name.2`, `name.3` and so on.
std::filesystem::path free_path(const std::filesystem::path& folder, const std::string& name);

Status move_file(const std::filesystem::path& from, const std::filesystem::path& to);

/// Makes the folder, and keeps other processes from locking it while the result lives.
Result<Descriptor> lock_folder(const std::filesystem::path& folder);

}  // namespace relaymesh::bank
