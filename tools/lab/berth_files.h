#pragma once

#include "crypto/identity.h"
#include "lab/layout.h"

namespace relaymesh::lab {

/// Writes the settings and the key of each process on this host. `keys` are those of the nodes.
Status write_berths(const Layout& layout, const network::Network& network, std::span<const crypto::Identity> keys,
                    const MeshOptions& options);

}  // namespace relaymesh::lab
