#include "bank/peer_keys.h"

#include "bank/sending_folder.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostKeysBytes = 8192;
/// The oldest stay, since the operator may undo the maps that a thief signed. Each has 64 digits, and commas between.
constexpr size_t kLastingKeysBytes = 16 * 65 - 1;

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

}  // namespace

Result<std::string> load_peer_keys(const fs::path& root, const std::string& peer) {
  const fs::path path = path_of(root, peer);
  RM_ASSIGN(const std::optional<FileStamp> stamp, look_at(path));
  if (!stamp) return "";
  RM_ASSIGN(const Bytes saved, read_file(path, kMostKeysBytes));
  const std::string_view text = as_text(saved);
  return std::string(text.substr(0, text.find_first_not_of("0123456789abcdef,")));
}

Status follow_peer_keys(const fs::path& root, const std::string& peer, const std::vector<std::string>& listed) {
  RM_ASSIGN(const std::string saved, load_peer_keys(root, peer));
  const auto is_saved = [&](const std::string& key) { return saved.find(key) != std::string::npos; };
  if (std::ranges::all_of(listed, is_saved)) return {};
  const bool is_another_firm = !saved.empty() && std::ranges::none_of(listed, is_saved);
  if (is_another_firm) {
    RM_ASSIGN(const bool waits, has_waiting_file(root, peer));
    if (waits) return {};
  }
  std::string keys = saved.substr(0, is_another_firm ? 0 : kLastingKeysBytes);
  for (const std::string& key : listed) {
    if (keys.find(key) == std::string::npos) keys += (keys.empty() ? "" : ",") + key;
  }
  return replace_file(path_of(root, peer), as_bytes(keys + "\n"));
}

}  // namespace relaymesh::bank
