#pragma once

#include "bank/client/local_files.h"

// A map that is signed from scratch can give a peer's id to another firm, and a gateway's memory of the old one goes
// with its disk. So the hot folders keep the keys of the firm that their files are for, and state them in each upload.

namespace relaymesh::bank {

/// As the header `Peer-Keys` has them. Empty if there is no record, and no file may then be sent.
Result<std::string> load_peer_keys(const std::filesystem::path& root, const std::string& peer);
Status save_peer_keys(const std::filesystem::path& root, const std::string& peer, const std::string& keys);

/// Adds the keys that the gateway lists now, but those of an unknown firm only once no file waits that may be for
/// another. It restores a lost record from `remembered`, which it keeps up to date.
Status follow_peer_keys(const std::filesystem::path& root, const std::string& peer,
                        const std::vector<std::string>& listed, std::string& remembered);

}  // namespace relaymesh::bank
