#pragma once

#include "base/buffer.h"

namespace relaymesh::store {

/// XXH3, against accidents of the disk.
uint64_t checksum(ByteView bytes, uint64_t seed = 0);
/// Of the pieces laid end to end.
uint64_t checksum(std::span<const Buffer> pieces);

}  // namespace relaymesh::store
