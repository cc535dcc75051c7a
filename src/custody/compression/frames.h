#pragma once

#include <optional>

#include "base/buffer.h"

// Full compression takes each chunk alone, so what one batch holds never shows in the size of another. Thread-safe.

namespace relaymesh::custody {

/// Looks at a few hundred bytes. Its verdict depends on values, so it must have no say over markup.
bool looks_compressible(std::span<const Buffer> chunk);

/// One zstd frame, or nothing if it would save too little.
std::optional<Buffer> pack(std::span<const Buffer> chunk);

/// Nothing unless the frame, of either kind, gives exactly `size` bytes. It never makes more. A frame of markup needs
/// its stream's dictionary, and may replace it.
std::optional<Buffer> unpack(std::span<const Buffer> frame, size_t size, Buffer& dictionary);

}  // namespace relaymesh::custody
