#include "bank/folders/peer_keys.h"

#include "bank/folders/sending_folder.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostKeysBytes = 8192;
/// The oldest stay, since the operator may undo the maps that a thief signed. Each has 64 digits, and commas between.
constexpr size_t kLastingKeysBytes = 16 * 65 - 1;

fs::path path_of(const fs::path& root, const std::string& peer) { return root / kPrivateFolder / "to" / peer / "keys"; }

Result<bool> has_waiting_file(const fs::path& root, const std::string& peer) {
  // These folders have never served the peer, so no file is yet for any firm.
  if (is_absent(root / "sending" / peer)) return false;
  // In the order in which files move, so that none slips between the two listings.
  for (const fs::path& folder : {root / "outbox" / peer, root / "sending" / peer}) {
    if (is_absent(folder)) continue;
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
  if (is_absent(path_of(root, peer))) return "";
  RM_ASSIGN(const Bytes saved, read_file(path_of(root, peer), kMostKeysBytes));
  return std::string(as_text(saved).substr(0, as_text(saved).find_first_not_of("0123456789abcdef,")));
}

Status save_peer_keys(const fs::path& root, const std::string& peer, const std::string& keys) {
  return replace_file(path_of(root, peer), as_bytes(keys + "\n"));
}

Status follow_peer_keys(const fs::path& root, const std::string& peer, const std::vector<std::string>& listed,
                        std::string& remembered) {
  RM_ASSIGN(const std::string filed, load_peer_keys(root, peer));
  if (!filed.empty()) remembered = filed;
  const auto is_known = [&](const std::string& key) { return remembered.find(key) != std::string::npos; };
  if (!std::ranges::all_of(listed, is_known)) {
    const bool is_same_firm = std::ranges::any_of(listed, is_known);
    RM_ASSIGN(const bool waits, is_same_firm ? false : has_waiting_file(root, peer));
    if (!waits) remembered = remembered.substr(0, is_same_firm ? kLastingKeysBytes : 0);
    for (const std::string& key : listed) {
      if (!waits && !is_known(key)) remembered += (remembered.empty() ? "" : ",") + key;
    }
  }
  return remembered == filed ? Status() : save_peer_keys(root, peer, remembered);
}

}  // namespace relaymesh::bank
