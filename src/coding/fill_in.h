#pragma once

#include <optional>

#include "coding/symbols.h"

/// Symbols that complete a generation of which too few came. They are the last rows of the sender's code, so they need
/// no coefficients, and they travel sealed, so they need no tags. They are independent of a plan's own symbols, and as
/// good as always of mixes.
namespace relaymesh::coding {

/// `count` is from 1 to the source symbols.
Buffer fill_in_payloads(const Buffer& source, Geometry geometry, uint32_t count);

/// Nothing if those bytes cannot be such payloads.
std::optional<Symbols> fill_in_symbols(Geometry geometry, Buffer payloads);

}  // namespace relaymesh::coding
