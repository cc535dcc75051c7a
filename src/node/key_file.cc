#include "node/key_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "base/files.h"
#include "node/hsm/token_keys.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMaxKeyFileBytes = 256 * 1024;
/// Marks a secret, so that it is never taken for a public key and sent away. The digit is the format's version.
constexpr std::string_view kPrivatePrefix = "relaymesh-private-key-1:";

/// Kubernetes, Docker and systemd hand a service its secrets on a read-only mount in memory that only it can see.
/// Their default modes let anyone read, and the service cannot change them.
bool is_mounted_secret(const std::filesystem::path& path) {
  struct statfs mount {};
  return ::statfs(path.c_str(), &mount) == 0 && (mount.f_flags & ST_RDONLY) != 0 &&
         (mount.f_type == TMPFS_MAGIC || mount.f_type == RAMFS_MAGIC);
}

/// `fsGroup` grants access through a group of the service's own, and an ACL shows in the mode as root's group.
/// Neither is why a file that the service owns and writes would be open, unless its folder hands the group down.
bool is_private(const std::filesystem::path& path) {
  struct stat file {};
  struct stat folder {};
  if (::stat(path.c_str(), &file) != 0 || ::stat((path.parent_path() / ".").c_str(), &folder) != 0) return false;
  const bool is_granted =
      file.st_uid != ::geteuid() || (file.st_mode & S_IWUSR) == 0 || (folder.st_mode & S_ISGID) != 0;
  const bool group_may =
      is_granted && (file.st_gid == 0 || file.st_gid == ::getegid() || ::group_member(file.st_gid) != 0);
  return (file.st_mode & (group_may ? S_IRWXO : S_IRWXG | S_IRWXO)) == 0 || is_mounted_secret(path);
}

Status take_lines(const std::vector<std::string>& lines, const std::filesystem::path& place, const TakeLine& take) {
  for (size_t number = 1; number <= lines.size(); ++number) {
    const std::string line = boost::algorithm::trim_copy(lines[number - 1].substr(0, lines[number - 1].find('#')));
    if (line.empty()) continue;
    if (const Status taken = take(line); !taken)
      return fail("{}:{}: {}", place.string(), number, taken.error().message);
  }
  return {};
}

Result<PrivateKeys> private_keys_in(const std::vector<std::string>& lines, const std::filesystem::path& place) {
  PrivateKeys keys;
  RM_TRY(take_lines(lines, place, [&](const std::string& line) -> Status {
    const auto seed =
        line.starts_with(kPrivatePrefix) ? parse_public_key(line.substr(kPrivatePrefix.size())) : std::nullopt;
    if (!seed) return fail("this is not a private key, which is `{}` and 64 hexadecimal digits", kPrivatePrefix);
    keys.emplace_back(*seed);
    return {};
  }));
  if (keys.empty()) return fail("{} holds no private key; `relaymesh key new` makes one", place.string());
  return keys;
}

std::string text_of(std::span<const crypto::Identity> keys) {
  std::string text = "# Private keys. Never copy this file: `relaymesh key show` prints the public halves.\n";
  for (const crypto::Identity& key : keys) text += fmt::format("{}{}\n", kPrivatePrefix, to_hex(key.seed()));
  return text;
}

}  // namespace

Status for_each_key_line(const std::filesystem::path& path, const TakeLine& take) {
  RM_ASSIGN(const std::vector<std::string> lines, read_lines(path, kMaxKeyFileBytes));
  return take_lines(lines, path, take);
}

std::optional<crypto::PublicKey> parse_public_key(std::string_view text) {
  const std::optional<Bytes> bytes = from_hex(text);
  crypto::PublicKey key{};
  if (!bytes || bytes->size() != key.size()) return std::nullopt;
  std::ranges::copy(*bytes, key.begin());
  return key;
}

Result<PrivateKeys> parse_private_keys(const std::string& text, const std::filesystem::path& place) {
  std::vector<std::string> lines;
  std::istringstream rest(text);
  for (std::string line; std::getline(rest, line);) lines.push_back(line);
  return private_keys_in(lines, place);
}

Result<PrivateKeys> read_private_keys(const std::filesystem::path& place) {
  if (is_token_uri(place)) {
    RM_ASSIGN(const std::string text, unwrap_keys(place));
    return parse_private_keys(text, place);
  }
  RM_ASSIGN(const std::vector<std::string> lines, read_lines(place, kMaxKeyFileBytes));
  RM_ASSIGN(PrivateKeys keys, private_keys_in(lines, place));
  if (!is_private(place)) {
    return fail("{0} holds a private key, and is open to other users; run `chmod 600 {0}`", place.string());
  }
  return keys;
}

Status change_private_keys(const std::filesystem::path& place, const std::function<Status(PrivateKeys&)>& change) {
  if (is_token_uri(place)) {
    return change_wrapped_keys(place, [&](const std::string& text) -> Result<std::string> {
      RM_ASSIGN(PrivateKeys keys, text.empty() ? PrivateKeys() : parse_private_keys(text, place));
      RM_TRY(change(keys));
      return text_of(keys);
    });
  }
  RM_ASSIGN(const Descriptor turn, lock_folder_of(place));
  std::error_code error;
  RM_ASSIGN(PrivateKeys keys, std::filesystem::exists(place, error) ? read_private_keys(place) : PrivateKeys());
  RM_TRY(change(keys));
  return write_private_keys(place, keys);
}

Result<std::vector<crypto::Signer>> open_signers(const std::filesystem::path& place) {
  if (is_token_uri(place))
    return open_signing_key(place).map([](const crypto::Signer& one) { return std::vector{one}; });
  RM_ASSIGN(const auto keys, read_private_keys(place));
  return std::vector<crypto::Signer>(keys.begin(), keys.end());
}

// The lock is on the folder, since the file may not exist yet, and each change replaces it.
Result<Descriptor> lock_folder_of(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::weakly_canonical("." / path, error).parent_path();
  if (error) return fail("cannot read {}: {}", path.string(), error.message());
  Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.valid() || ::flock(lock.get(), LOCK_EX) != 0) return cannot("lock", folder);
  return lock;
}

Status write_private_keys(const std::filesystem::path& path, std::span<const crypto::Identity> keys) {
  return replace_file(path, as_bytes(text_of(keys)), Readers::kOwnerOnly);
}

Status write_public_keys(const std::filesystem::path& path, std::span<const crypto::PublicKey> keys) {
  std::string text;
  for (const crypto::PublicKey& key : keys) text += to_hex(key) + "\n";
  return replace_file(path, as_bytes(text));
}

}  // namespace relaymesh::node
