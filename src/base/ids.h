#pragma once

#include <cstddef>
#include <cstdint>

namespace relaymesh {

/// A node's place in the map. It never changes and is never reused, so it names the node on the wire.
enum class NodeId : uint16_t {};

/// A directed link's place in one version of the map. It is not stable across versions.
enum class LinkId : uint32_t {};

constexpr size_t index(NodeId id) { return static_cast<size_t>(id); }
constexpr size_t index(LinkId id) { return static_cast<size_t>(id); }

}  // namespace relaymesh
