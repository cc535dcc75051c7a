#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/result.h"

// Small files, read and written whole. These calls block.

namespace relaymesh {

enum class Readers { kAnyone, kOwnerOnly };

/// Refuses a file longer than `most_bytes`.
Result<Bytes> read_file(const std::filesystem::path& path, size_t most_bytes);

/// Durably replaces the file, making its folder if need be. A reader or a crash sees the old bytes or the new.
/// A symbolic link is followed, and a private file keeps its owner, so that root can add to a service's keys.
Status replace_file(const std::filesystem::path& name, ByteView bytes, Readers readers = Readers::kAnyone);

/// The folder's entries that have this extension, sorted. A missing folder has none.
Result<std::vector<std::filesystem::path>> list_files(const std::filesystem::path& folder, std::string_view extension);

}  // namespace relaymesh
