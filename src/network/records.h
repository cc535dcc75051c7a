#pragma once

#include "base/codec.h"
#include "network/map.h"

// The rows of a map in binary. A record is the fields of format 1 and then extensions, inside a length.
// A reader checks each field's range. Whether ids name nodes is the caller's question.

namespace relaymesh::network {

inline constexpr size_t kMaxAddressBytes = 300;
/// For one node, at one time.
inline constexpr size_t kMaxAcceptedKeys = 4;
inline constexpr size_t kMaxFormerKeys = 1000;
/// A node's tags, or either list of a policy.
inline constexpr size_t kMaxListItems = 24;
inline constexpr size_t kMaxListItemBytes = 136;

/// Whole seconds since 1970.
void write_seconds(Writer& out, WallTime time);
WallTime read_seconds(Reader& in);

/// Each of these is defined for Node, Link, Session, Contract and Enrolment.
template <typename Row>
void write_record(Writer& out, const Row& row);
template <typename Row>
Row read_record(Reader& in);

/// A row as format 1 had it, with no length and no extension.
template <typename Row>
Row read_bare(Reader& in);

}  // namespace relaymesh::network
