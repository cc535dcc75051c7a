#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"
#include "crypto/identity.h"

// Key files are text, with one key a line. Blank lines and lines that start with `#` are skipped.

namespace relaymesh::node {

/// Oldest first, and never none. Refuses a file that is open to other users, unless that is how it was mounted.
Result<std::vector<crypto::Identity>> read_private_keys(const std::filesystem::path& path);
/// Waits for any other command that changes the file. Hold the result from reading the file until it is written.
Result<Descriptor> lock_private_keys(const std::filesystem::path& path);
Status write_private_keys(const std::filesystem::path& path, std::span<const crypto::Identity> keys);

/// Never none.
Result<std::vector<crypto::PublicKey>> read_public_keys(const std::filesystem::path& path);
Status write_public_keys(const std::filesystem::path& path, std::span<const crypto::PublicKey> keys);

/// From 64 hexadecimal digits, as `to_hex` writes it.
std::optional<crypto::PublicKey> parse_public_key(std::string_view text);

}  // namespace relaymesh::node
