#pragma once

#include "node/messages.h"

// An incident is a bank's accusation as it signed it.

namespace relaymesh::node {

struct Incident {
  NodeId bank{};
  network::KeyStanding key = network::KeyStanding::kUnknown;  ///< Of the signer, by the map that it was opened with.
  Accusation accusation;
};

/// Refuses one that is altered, is not against a relay, or whose key was never its bank's.
Result<Incident> open_incident(ByteView signed_accusation, const network::Map& map);

}  // namespace relaymesh::node
