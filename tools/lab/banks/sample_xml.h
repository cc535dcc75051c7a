#pragma once

#include <cstdint>
#include <string>

namespace relaymesh::lab {

/// Exactly this many bytes of made-up customer credit transfers (ISO 20022 pacs.008), the last of them cut short.
/// Each has its own reference, amount, parties and accounts. The same seed gives the same text.
std::string sample_xml(uint64_t seed, size_t bytes);

}  // namespace relaymesh::lab
