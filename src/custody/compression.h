#pragma once

#include <optional>

#include "base/buffer.h"

// Each chunk is compressed alone, so what one batch holds never shows in the size of another. Thread-safe.

namespace relaymesh::custody {

/// Looks at a few hundred bytes.
bool looks_compressible(std::span<const Buffer> chunk);

/// One zstd frame, or nothing if it would save too little.
std::optional<Buffer> pack(std::span<const Buffer> chunk);

/// Nothing unless the frame gives exactly `size` bytes. It never makes more.
std::optional<Buffer> unpack(std::span<const Buffer> frame, size_t size);

}  // namespace relaymesh::custody
