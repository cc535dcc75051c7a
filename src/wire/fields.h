#pragma once

#include "base/codec.h"
#include "wire/frames.h"

// Fields that several layouts share.

namespace relaymesh::wire {

inline void write_nodes(Writer& writer, std::span<const NodeId> nodes) {
  writer.varint(nodes.size());
  for (NodeId node : nodes) writer.fixed(static_cast<uint16_t>(node));
}

/// There are at least two.
inline std::vector<NodeId> read_nodes(Reader& reader, size_t most) {
  std::vector<NodeId> nodes(reader.count(most));
  for (NodeId& node : nodes) node = static_cast<NodeId>(reader.fixed<uint16_t>());
  reader.require(nodes.size() >= 2);
  return nodes;
}

inline void write_plan_id(Writer& writer, PlanId id) { writer.fixed(static_cast<uint64_t>(id)); }
inline PlanId read_plan_id(Reader& reader) { return static_cast<PlanId>(reader.fixed<uint64_t>()); }

inline bool read_flag(Reader& reader) { return reader.varint(1) != 0; }

template <typename Enum>
Enum read_enum(Reader& reader, Enum last) {
  return static_cast<Enum>(reader.varint(static_cast<uint64_t>(last)));
}

inline constexpr uint64_t kMaxWaitMs = kMaxWait / 1ms;

}  // namespace relaymesh::wire
