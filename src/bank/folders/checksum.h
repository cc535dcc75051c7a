#pragma once

#include <filesystem>

#include "base/result.h"
#include "crypto/hash.h"

namespace relaymesh::bank {

inline constexpr std::string_view kChecksumSuffix = ".sha256";

/// The SHA-256 of the file `name` in lower-case hexadecimal, as `sha256sum`, `openssl`, `certutil` or a person wrote
/// it. The names beside the hashes count only if there are several, since a file may be hashed under a draft's name.
Result<std::string> read_checksum(const std::filesystem::path& path, std::string_view name);

}  // namespace relaymesh::bank
