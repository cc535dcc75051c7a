#pragma once

#include <boost/json/value.hpp>

#include "gateway/gateway.h"

// The JSON that the API serves. docs/openapi.json gives its schemas.

namespace relaymesh::gateway {

/// About one peer, or all. The gateway has a transport.
boost::json::value sessions_view(const Gateway& gateway, std::optional<NodeId> peer);
boost::json::value peers_view(const Gateway& gateway);
boost::json::value fork_view(std::string_view to, const std::optional<custody::Fork>& fork);
boost::json::object batch_view(const custody::BatchInfo& batch);
boost::json::array names_view(const Gateway& gateway, std::span<const NodeId> nodes);

}  // namespace relaymesh::gateway
