#include "bank/peer_keys.h"

#include <sys/xattr.h>

#include "bank/sending_folder.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostKeysBytes = 8192;
/// The oldest stay, since the operator may undo the maps that a thief signed. Each has 64 digits, and commas between.
constexpr size_t kLastingKeysBytes = 16 * 65 - 1;
/// A copy of the keys on `sending/PEER`, which no tidying removes while a file waits there. Not every file system has
/// attributes, so a failure is no fault.
constexpr const char* kAttribute = "user.relaymesh.keys";

fs::path path_of(const fs::path& root, const std::string& peer) { return root / kPrivateFolder / "to" / peer / "keys"; }

Result<bool> has_waiting_file(const fs::path& root, const std::string& peer) {
  // In the order in which files move, so that none slips between the two listings.
  for (const fs::path& folder : {root / "outbox" / peer, root / "sending" / peer}) {
    if (std::error_code error; !fs::exists(folder, error) && !error) continue;
    RM_ASSIGN(const auto names, list_names(folder));
    for (const std::string& name : names) {
      if (name.starts_with('.')) continue;
      RM_ASSIGN(const std::optional<FileStamp> stamp, look_at(folder / name));
      if (stamp) return true;
    }
  }
  return false;
}

std::string keys_in(std::string_view text) {
  return std::string(text.substr(0, text.find_first_not_of("0123456789abcdef,")));
}

Result<std::string> keys_in_file(const fs::path& path) {
  RM_ASSIGN(const std::optional<FileStamp> stamp, look_at(path));
  if (!stamp) return "";
  RM_ASSIGN(const Bytes saved, read_file(path, kMostKeysBytes));
  return keys_in(as_text(saved));
}

std::string keys_on_folder(const fs::path& folder) {
  std::string text(kMostKeysBytes, '\0');
  return ::getxattr(folder.c_str(), kAttribute, text.data(), text.size()) > 0 ? keys_in(text) : "";
}

/// Writes only a copy that differs.
Status save(const fs::path& root, const std::string& peer, const std::string& keys) {
  RM_ASSIGN(const std::string filed, keys_in_file(path_of(root, peer)));
  if (filed != keys) RM_TRY(replace_file(path_of(root, peer), as_bytes(keys + "\n")));
  const fs::path folder = root / "sending" / peer;
  if (keys_on_folder(folder) != keys && make_folder(folder)) {
    ::setxattr(folder.c_str(), kAttribute, keys.data(), keys.size(), 0);
  }
  return {};
}

}  // namespace

Result<std::string> load_peer_keys(const fs::path& root, const std::string& peer) {
  RM_ASSIGN(const std::string filed, keys_in_file(path_of(root, peer)));
  return filed.empty() ? keys_on_folder(root / "sending" / peer) : filed;
}

Status follow_peer_keys(const fs::path& root, const std::string& peer, const std::vector<std::string>& listed) {
  RM_ASSIGN(const std::string saved, load_peer_keys(root, peer));
  const auto is_saved = [&](const std::string& key) { return saved.find(key) != std::string::npos; };
  if (std::ranges::all_of(listed, is_saved)) return save(root, peer, saved);
  const bool is_another_firm = !saved.empty() && std::ranges::none_of(listed, is_saved);
  if (is_another_firm) {
    RM_ASSIGN(const bool waits, has_waiting_file(root, peer));
    if (waits) return save(root, peer, saved);
  }
  std::string keys = saved.substr(0, is_another_firm ? 0 : kLastingKeysBytes);
  for (const std::string& key : listed) {
    if (keys.find(key) == std::string::npos) keys += (keys.empty() ? "" : ",") + key;
  }
  return save(root, peer, keys);
}

}  // namespace relaymesh::bank
