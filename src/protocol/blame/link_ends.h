#pragma once

#include <boost/range/iterator_range_core.hpp>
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

/// The entries of a map by LinkEnds whose links end at the node.
auto links_into(auto& map, NodeId node) {
  return boost::make_iterator_range(map.lower_bound({NodeId{0}, node}), map.upper_bound({NodeId{UINT16_MAX}, node}));
}

}  // namespace relaymesh::protocol
