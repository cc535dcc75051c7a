#pragma once

#include <tuple>

#include "base/ids.h"

namespace relaymesh::protocol {

/// A directed link by its ends, which outlasts a change of map.
struct LinkEnds {
  NodeId from{};
  NodeId to{};

  bool operator==(const LinkEnds&) const = default;
  auto operator<=>(const LinkEnds& other) const { return std::tie(to, from) <=> std::tie(other.to, other.from); }
};

}  // namespace relaymesh::protocol
