#pragma once

#include "network/map.h"

// What the operator sees before signing. `after` follows `before`, so their ids agree.

namespace relaymesh::admin {

/// One sentence for each change. Each list has the operator's keys, nodes and keys, then sessions, then links.
struct Changes {
  /// Those after which less must go wrong to stall a session, or to sign as a node or as the operator.
  std::vector<std::string> weaker;
  /// The others that bear on who is trusted, or on what a session is promised. They are never left out.
  std::vector<std::string> notable;
  std::vector<std::string> routine;
  /// The routine ones again, in a line for each carrier.
  std::vector<std::string> routine_in_short;
};

Changes compare_maps(const network::Map& before, const network::Map& after);
/// All of them, the weaker first.
std::vector<std::string> list_changes(const network::Map& before, const network::Map& after);

/// One for each change that can be signed, but may strand batches or give them away.
std::vector<std::string> list_warnings(const network::Map& before, const network::Map& after);

/// Of a link or a session.
std::string pair_name(const network::Network& network, const auto& item) {
  return network.node(item.from).name + ">" + network.node(item.to).name;
}

}  // namespace relaymesh::admin
