#pragma once

#include <array>
#include <string>

#include "base/buffer.h"

// Splits XML into markup and values, and is exact for any other bytes too. This decides what a size on the wire can
// reveal. So markup has only the vocabulary's words, XML's punctuation and blanks, and nothing here may depend on more
// of any other text than its length and class: see docs/banks/compression.md.

namespace relaymesh::custody::markup {

/// A value is of the first class that has all its characters. The last two are ASCII, and any byte.
inline constexpr size_t kClasses = 4;
inline constexpr std::array<std::string_view, 2> kAlphabets{
    "0123456789.-:+TZ", "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789 -"};
/// A header's first byte has the class above these bits. They are zero for a longer value, and a varint follows.
inline constexpr int kLengthBits = 6;

/// What one chunk of a batch leaves open for the next.
struct Carry {
  /// Of the CDATA, comment or processing instruction that is open.
  std::string_view closer;
  /// What the edge may have cut off that closer, or else off an opener.
  std::string cut;
};

/// It lies in this thread's scratch space until the next split, with `kSlackBytes` after each part.
struct Split {
  /// With a zero byte for each value.
  ByteView markup;
  ByteView headers;
  std::array<ByteView, kClasses> pools;
};

/// Whether the batch with this first chunk begins with a `<`, and as text.
bool begins_as_xml(std::span<const Buffer> chunk);

/// A batch's chunks come in order, and each has at most `store::kChunkBytes`.
Split split(std::span<const Buffer> chunk, bool is_first, Carry& carry);

}  // namespace relaymesh::custody::markup
