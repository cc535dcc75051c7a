#pragma once

#include <functional>

#include "ledger/page.h"
#include "network/map.h"

// Holds what a bank wrote on a page to what the operator signed.

namespace relaymesh::admin {

/// Whether the page means a node that does not have that place in this network.
bool is_stranger(const node::LedgerPage& page, NodeId place, const network::Network& network);

/// Bills to no peer the bytes for such places, and believes nothing of them. Returns the payload that they had.
uint64_t forget_peers(node::LedgerPage& page, const std::function<bool(NodeId)>& is_unknown);

/// For a page of a map that is not known, such as a thief's. Returns the bytes on links that nothing can name.
uint64_t forget_strangers(node::LedgerPage& page, const network::Network& network);

/// Gives each line the terms of the map, unless that is null. Returns the reason if the page cannot be true.
Status reprice(node::LedgerPage& page, NodeId bank, const network::Network& newest, const network::Map* map);

}  // namespace relaymesh::admin
