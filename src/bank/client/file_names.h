#pragma once

#include <string>

#include "crypto/hash.h"

namespace relaymesh::bank {

/// Of a file that is sent from a hot folder. It leaves room for a number before the name and a suffix after it.
inline constexpr size_t kMaxNameBytes = 200;
/// Of a name that arrives, likewise.
inline constexpr size_t kMaxArrivingNameBytes = 238;

/// A peer's text as part of one file name, in whatever script it is. Only what could leave the folder, disguise the
/// name, or be run by a careless script is percent-encoded. A long name is cut, and keeps its extension.
std::string file_name_for(std::string_view text, size_t most_bytes = kMaxArrivingNameBytes);
/// The same for a file system that refuses that name, in ASCII letters, digits and `-_.~%` alone.
std::string plain_file_name_for(std::string_view text);

/// With each byte that is not part of UTF-8 percent-encoded, so that JSON can hold it.
std::string as_utf8(std::string_view text);

/// The id of a file whose name an earlier batch has as its id.
std::string id_for_reused_name(std::string_view name, const crypto::Digest& sha256);

}  // namespace relaymesh::bank
