#pragma once

#include "base/random.h"
#include "coding/tags.h"

namespace relaymesh::coding {

/// Codes one generation for the sender's links. `source` holds the source symbols, back to back.
///
/// The outputs take successive rows of a systematic Cauchy code, so any `source_symbols` of the first 256
/// decode. Later rows are random. An output's `tags` are places in `checkers`: one checker, then its `covers`.
std::vector<Symbols> encode(const Buffer& source, Geometry geometry, ByteView header, std::span<const Checker> checkers,
                            std::span<const Output> outputs, Random& random);

}  // namespace relaymesh::coding
