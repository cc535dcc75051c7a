#pragma once

#include "bank/local_files.h"

// A map that is signed from scratch can give a peer's id to another firm, and a gateway's memory of the old one goes
// with its disk. So the hot folders keep the keys of the firm that their files are for, and state them in each upload.

namespace relaymesh::bank {

/// As the header `Peer-Keys` has them. Empty if no gateway has listed any.
Result<std::string> load_peer_keys(const std::filesystem::path& root, const std::string& peer);

/// Adds the keys that the gateway lists now. Another firm's replace the old one's, once no file waits for that.
Status follow_peer_keys(const std::filesystem::path& root, const std::string& peer,
                        const std::vector<std::string>& listed);

}  // namespace relaymesh::bank
