#pragma once

#include <optional>

#include "coding/symbols.h"

namespace relaymesh::coding {

/// How many of the symbols, which share one geometry, are independent. Reads only the coefficients.
uint32_t rank(std::span<const Symbols> inputs);

/// The source symbols, back to back in a buffer that nothing else shares. Nothing if too few are independent.
std::optional<Buffer> decode(std::span<const Symbols> inputs);

}  // namespace relaymesh::coding
