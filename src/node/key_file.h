#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"
#include "crypto/identity.h"

// Key files are text, with one key a line. Blank lines are skipped, and so is the rest of a line from `#`.

namespace relaymesh::node {

using PrivateKeys = std::vector<crypto::Identity>;
using TakeLine = std::function<Status(const std::string&)>;

/// An error of `take` gets the line's number. It must not quote the line, which may be a secret.
Status for_each_key_line(const std::filesystem::path& path, const TakeLine& take);

// A `place` is a file or a `pkcs11:` URI.

/// Oldest first, and never none. Refuses a file that is open to other users, unless that is how it was mounted.
Result<PrivateKeys> read_private_keys(const std::filesystem::path& place);
Result<PrivateKeys> parse_private_keys(const std::string& text, const std::filesystem::path& place);
/// `change` is given none if the place is new.
Status change_private_keys(const std::filesystem::path& place, const std::function<Status(PrivateKeys&)>& change);
/// The operator's keys, oldest first. One that is on a token stays there.
Result<std::vector<crypto::Signer>> open_signers(const std::filesystem::path& place);

/// Waits for any other command that changes the file. Hold the result from reading the file until it is written.
Result<Descriptor> lock_folder_of(const std::filesystem::path& path);
Status write_private_keys(const std::filesystem::path& path, std::span<const crypto::Identity> keys);

Status write_public_keys(const std::filesystem::path& path, std::span<const crypto::PublicKey> keys);

/// From 64 hexadecimal digits, as `to_hex` writes it.
std::optional<crypto::PublicKey> parse_public_key(std::string_view text);

}  // namespace relaymesh::node
