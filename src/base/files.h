#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/result.h"

// Small files, read and written whole. These calls block.

namespace relaymesh {

enum class Readers { kByUmask, kOwnerOnly };

/// Refuses a file longer than `most_bytes`.
Result<Bytes> read_file(const std::filesystem::path& path, size_t most_bytes);

/// The same for UTF-8 text, as any editor saves it: with a byte order mark or none, and with LF, CRLF or CR.
Result<std::vector<std::string>> read_lines(const std::filesystem::path& path, size_t most_bytes);

/// Durably replaces the file, making its folder if need be. A reader or a crash sees the old bytes or the new.
/// A symbolic link is followed. The file keeps its owner, so that root can add to a service's keys, and is open to no
/// more users than before.
Status replace_file(const std::filesystem::path& name, ByteView bytes, Readers readers = Readers::kByUmask);

/// The folder's entries that have this extension, sorted. A missing folder has none.
Result<std::vector<std::filesystem::path>> list_files(const std::filesystem::path& folder, std::string_view extension);

}  // namespace relaymesh
