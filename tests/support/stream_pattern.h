#pragma once

#include "base/buffer.h"

// An endless stream for tests, in which a misplaced piece does not match.

namespace relaymesh::testing {

/// At least one of its bytes from `offset` on, and at most `most`. They take no memory.
Buffer stream_at(uint64_t offset, uint64_t most);
bool is_stream_at(uint64_t offset, ByteView bytes);

}  // namespace relaymesh::testing
