#pragma once

#include <compare>

#include "base/ids.h"

namespace relaymesh::protocol {

/// A directed link by its ends, which outlasts a change of map.
struct LinkEnds {
  NodeId from{};
  NodeId to{};

  auto operator<=>(const LinkEnds&) const = default;
};

}  // namespace relaymesh::protocol
