#pragma once

#include "http/http_server.h"
#include "node/tokens.h"

namespace relaymesh::gateway {

/// Refuses a routed request that could show or change anything outside these peers and channels.
Status check_reach(const node::Reach& reach, const io::HttpRequest& request, std::optional<std::string_view> peer);

}  // namespace relaymesh::gateway
