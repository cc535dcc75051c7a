#pragma once

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"

namespace relaymesh::io {

/// The first bytes of a link's connection, in the clear. They are only a claim until the handshake proves them.
struct LinkPreamble {
  static constexpr size_t kBytes = 9;

  NodeId dialler{};
  NodeId acceptor{};

  [[nodiscard]] Bytes encode() const;
  static Result<LinkPreamble> decode(ByteView bytes);
};

}  // namespace relaymesh::io
