#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"
#include "crypto/identity.h"

// Key files are text, with one key a line. Blank lines are skipped, and so is the rest of a line from `#`.

namespace relaymesh::node {

/// An error of `take` gets the line's number. It must not quote the line, which may be a secret.
Status for_each_key_line(const std::filesystem::path& path, const std::function<Status(const std::string&)>& take);

/// Oldest first, and never none. Refuses a file that is open to other users, unless that is how it was mounted.
Result<std::vector<crypto::Identity>> read_private_keys(const std::filesystem::path& path);
/// The same keys, for the operator, who only signs.
Result<std::vector<crypto::Signer>> open_signers(const std::string& path);
/// Waits for any other command that changes the file. Hold the result from reading the file until it is written.
Result<Descriptor> lock_folder_of(const std::filesystem::path& path);
Status write_private_keys(const std::filesystem::path& path, std::span<const crypto::Identity> keys);

Status write_public_keys(const std::filesystem::path& path, std::span<const crypto::PublicKey> keys);

/// From 64 hexadecimal digits, as `to_hex` writes it.
std::optional<crypto::PublicKey> parse_public_key(std::string_view text);

}  // namespace relaymesh::node
