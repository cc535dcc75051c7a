#pragma once

#include <cstdint>
#include <string>

namespace relaymesh::lab {

enum class XmlStyle : uint8_t {
  kUnindented,
  kIndented,
  /// Each transfer is a message of its own, unindented, with a signature and the sender's certificate.
  kSigned,
};

/// Made-up customer credit transfers (ISO 20022 pacs.008). Each has its own references, amount, parties and accounts,
/// and its own choice of optional elements. The same seed gives the same text.
std::string sample_transfers(uint64_t seed, size_t transfers, XmlStyle style);

/// Exactly this many bytes of them, the last cut short.
std::string sample_xml(uint64_t seed, size_t bytes, XmlStyle style = XmlStyle::kUnindented);

}  // namespace relaymesh::lab
