#pragma once

#include <filesystem>

#include "network/quorum.h"

// `operator.pub`: one public key a line, and perhaps `threshold N`. A line `until VERSION` starts a former quorum.

namespace relaymesh::node {

/// Every quorum has a key. One that is listed twice counts once. An error never quotes a line, which may be a secret.
Result<network::OperatorKeys> read_operator_keys(const std::filesystem::path& path);
std::string to_text(const network::OperatorKeys& keys);

}  // namespace relaymesh::node
