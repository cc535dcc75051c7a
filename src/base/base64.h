#pragma once

#include "base/bytes.h"

namespace relaymesh {

/// With padding.
std::string to_base64(ByteView bytes);
/// With or without it.
std::optional<Bytes> from_base64(std::string_view text);

}  // namespace relaymesh
