#pragma once

#include "network/map.h"
#include "node/settings.h"

namespace relaymesh::node {

/// Posts the newest pages on the disk of a gateway whose ledger has closed, since it may never run again. Blocks, for
/// two seconds at the most. A coordinator that did not take them is logged.
void post_last_pages(const NodeSettings& settings, const network::Map& map, const network::Credentials& own);

}  // namespace relaymesh::node
