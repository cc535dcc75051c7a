#pragma once

#include "base/extensions.h"
#include "wire/frames.h"

// Fields that several layouts share.

namespace relaymesh::wire {

inline void write_nodes(Writer& writer, std::span<const NodeId> nodes) {
  writer.varint(nodes.size());
  for (NodeId node : nodes) writer.fixed(static_cast<uint16_t>(node));
}

inline std::vector<NodeId> read_nodes(Reader& reader, size_t most, size_t least = 2) {
  std::vector<NodeId> nodes(reader.count(most));
  for (NodeId& node : nodes) node = static_cast<NodeId>(reader.fixed<uint16_t>());
  reader.require(nodes.size() >= least);
  return nodes;
}

inline void write_plan_id(Writer& writer, PlanId id) { writer.fixed(static_cast<uint64_t>(id)); }
inline PlanId read_plan_id(Reader& reader) { return static_cast<PlanId>(reader.fixed<uint64_t>()); }

inline void write_stamp(Writer& writer, const Stamp& stamp) {
  writer.fixed(stamp.sent.boot).fixed(stamp.sent.unix_s).varint(stamp.count);
}
inline Moment read_moment(Reader& reader) { return {reader.fixed<uint32_t>(), reader.fixed<uint32_t>()}; }
inline Stamp read_stamp(Reader& reader) { return {read_moment(reader), reader.varint(1ULL << 62)}; }

/// Extensions behind their length, as they came.
inline Bytes read_kept_extensions(Reader& reader, size_t most_bytes) {
  const ByteView bytes = reader.blob(most_bytes);
  Reader extensions(bytes);
  skip_extensions(extensions);
  reader.require(extensions.ok());
  return to_bytes(bytes);
}

inline bool read_flag(Reader& reader) { return reader.varint(1) != 0; }

template <typename Enum>
Enum read_enum(Reader& reader, Enum last) {
  return static_cast<Enum>(reader.varint(static_cast<uint64_t>(last)));
}

inline constexpr uint64_t kMaxWaitMs = kMaxWait / 1ms;

}  // namespace relaymesh::wire
