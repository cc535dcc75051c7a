#pragma once

#include "network/network.h"
#include "node/settings.h"

// What `--check` finds without starting a role: these calls only read files.

namespace relaymesh::node {

/// The tokens and the certificate.
Status check_api(const ApiSettings& api, std::vector<std::string_view> scopes);

/// The keys, and the node's place in the map that it would start with. Returns a sentence on that map.
Result<std::string> check_node(const NodeSettings& settings, network::NodeKind kind);

}  // namespace relaymesh::node
