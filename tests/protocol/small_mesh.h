#pragma once

#include "network/network_files.h"
#include "support/stream_mesh.h"

namespace relaymesh::testing {

inline const network::Network& small_network() {
  static const network::Network network = network::load_network(RELAYMESH_SOURCE_DIR "/examples/small").value();
  return network;
}

/// For z = 1 it crosses the ocean between banks with five and three uplinks. For z = 2 both have five.
inline network::Session small_session(uint32_t z) {
  const network::Network& network = small_network();
  return *network.find_session(network.find_node("bank-01").value(),
                               network.find_node(z == 2 ? "bank-02" : "bank-03").value());
}

}  // namespace relaymesh::testing
