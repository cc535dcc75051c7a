#include "node/key_file.h"

#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "base/files.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMaxKeyFileBytes = 64 * 1024;
/// Marks a secret, so that it is never taken for a public key and sent away. The digit is the format's version.
constexpr std::string_view kPrivatePrefix = "relaymesh-private-key-1:";

/// Both halves of a key are 32 bytes. An error never quotes the line, which may be a secret.
Result<std::vector<crypto::Key>> read_keys(const std::filesystem::path& path, std::string_view prefix,
                                           std::string_view half) {
  RM_ASSIGN(const Bytes bytes, read_file(path, kMaxKeyFileBytes));
  std::istringstream lines{std::string(as_text(bytes))};
  std::vector<crypto::Key> keys;
  std::string line;
  for (size_t number = 1; std::getline(lines, line); ++number) {
    boost::algorithm::trim(line);
    if (line.empty() || line.starts_with('#')) continue;
    const auto key = line.starts_with(prefix) ? parse_public_key(line.substr(prefix.size())) : std::nullopt;
    if (!key) {
      return fail(
          "{}:{}: this is not a {} key, which is {}64 hexadecimal digits in plain ASCII with no byte order mark",
          path.string(), number, half, prefix.empty() ? "" : fmt::format("`{}` and ", prefix));
    }
    keys.push_back(*key);
  }
  if (keys.empty()) return fail("{} holds no {} key; `relaymesh key new` makes one", path.string(), half);
  return keys;
}

}  // namespace

std::optional<crypto::PublicKey> parse_public_key(std::string_view text) {
  const std::optional<Bytes> bytes = from_hex(text);
  crypto::PublicKey key{};
  if (!bytes || bytes->size() != key.size()) return std::nullopt;
  std::ranges::copy(*bytes, key.begin());
  return key;
}

Result<std::vector<crypto::Identity>> read_private_keys(const std::filesystem::path& path) {
  RM_ASSIGN(const auto seeds, read_keys(path, kPrivatePrefix, "private"));
  using std::filesystem::perms;
  std::error_code error;
  if ((std::filesystem::status(path, error).permissions() & (perms::group_all | perms::others_all)) != perms::none) {
    return fail("{0} holds a private key, and is open to other users; run `chmod 600 {0}`", path.string());
  }
  return std::vector<crypto::Identity>(seeds.begin(), seeds.end());
}

Status write_private_keys(const std::filesystem::path& path, std::span<const crypto::Identity> keys) {
  std::string text = "# Private keys. Never copy this file: `relaymesh key show` prints the public halves.\n";
  for (const crypto::Identity& key : keys) text += fmt::format("{}{}\n", kPrivatePrefix, to_hex(key.seed()));
  return replace_file(path, as_bytes(text), Readers::kOwnerOnly);
}

Result<std::vector<crypto::PublicKey>> read_public_keys(const std::filesystem::path& path) {
  return read_keys(path, "", "public");
}

Status write_public_keys(const std::filesystem::path& path, std::span<const crypto::PublicKey> keys) {
  std::string text;
  for (const crypto::PublicKey& key : keys) text += to_hex(key) + "\n";
  return replace_file(path, as_bytes(text));
}

}  // namespace relaymesh::node
