#pragma once

#include "base/codec.h"

// How a format grows. A record has its fixed fields, and then extensions up to its end: a tag, a length and that many
// bytes, with the tags rising. A reader skips the tags that it does not know, so a record without any costs nothing.
// What an old reader must not skip needs a new version instead.

namespace relaymesh {

/// Call it in rising order of `tag`, after the record's fixed fields. A tag is never reused for another meaning.
template <typename Tag, typename WriteValue>
void write_extension(Writer& out, Tag tag, WriteValue write_value) {
  Writer value;
  write_value(value);
  out.varint(static_cast<uint64_t>(tag)).blob(value.view());
}

/// Reads the rest of `in`, and calls `read_value(tag, value)` for each extension. That may leave any part of the value
/// unread, so an extension can grow too. A fault in a value is a fault of `in`.
template <typename ReadValue>
void read_extensions(Reader& in, ReadValue read_value) {
  for (uint64_t least = 0; in.remaining() > 0;) {
    const uint64_t tag = in.varint(UINT32_MAX);
    Reader value(in.blob(in.remaining()));
    if (!in.require(tag >= least)) return;
    least = tag + 1;
    read_value(tag, value);
    in.require(value.ok());
  }
}

/// For a record that has no extension yet.
inline void skip_extensions(Reader& in) {
  read_extensions(in, [](uint64_t, Reader&) {});
}

}  // namespace relaymesh
