#pragma once

#include "base/codec.h"
#include "base/result.h"
#include "network/map.h"

// Tombstones and their statements: in the map, under a bank's key, and in the file that a bank hands the operator.

namespace relaymesh::network {

inline constexpr size_t kMaxStatementFileBytes = 16 * 1024;

void write_tombstone(Writer& out, const Tombstone& tombstone);
Tombstone read_tombstone(Reader& in);

/// One channel's, oldest first. Only a whole map and the views of its two banks have them.
std::span<const Tombstone> tombstones_of(const Map& map, NodeId from, NodeId to, std::string_view channel);

/// A statement with the names of what it is about.
struct NamedStatement {
  std::string from;
  std::string to;
  std::string channel;
  bool is_receivers = false;
  FinalStatement statement;

  [[nodiscard]] const std::string& bank() const { return is_receivers ? to : from; }
  void sign(const crypto::Identity& key, std::string_view mesh);
  /// Whether its bank signed it for this mesh, with a key that is not revoked.
  [[nodiscard]] bool is_genuine(const Map& map) const;
};

/// Those of its statements that are genuine, the receiver's first.
std::vector<FinalStatement> genuine_statements(const Map& map, const Tombstone& tombstone);

std::string to_json(const NamedStatement& named);
Result<NamedStatement> parse_statement(std::string_view json);

}  // namespace relaymesh::network
