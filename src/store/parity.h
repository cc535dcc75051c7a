#pragma once

#include <optional>

#include "base/bytes.h"

// Bytes with parity are cut into rows of one width, whose XOR is zero. So any one row follows from the others.

namespace relaymesh::store {

/// A disk's sector.
inline constexpr size_t kWidestRow = 4096;

/// Joins the two with parity between them, which adds at most an eighth.
Bytes with_parity(ByteView before, ByteView after);

/// A part of such bytes as it was, given its checksum. Nothing if more than one row is damaged, or they have no parity.
std::optional<Bytes> mend_part(ByteView whole, size_t offset, size_t size, uint64_t checksum);

}  // namespace relaymesh::store
