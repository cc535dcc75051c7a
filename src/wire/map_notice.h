#pragma once

#include "wire/link.h"

namespace relaymesh::wire {

/// What a node tells a neighbour of the map. It is for the node itself, and never reaches its core.
struct MapNotice {
  /// Whose connection this is, on a link to a bank of several machines.
  Member member = 0;
  /// Of the newest map whose keys the sender has. That is only its word.
  uint64_t version = 0;
  /// Asks for the reader's `root`.
  bool wants_root = false;
  /// That map's nodes and keys, as the operator signed them. Empty unless it was asked for.
  Buffer root;
  /// The root is too long for a frame, and the next notice has more of it.
  bool root_goes_on = false;
};

Frame encode(const MapNotice& notice);
/// Nothing if it is malformed, or another kind of frame.
std::optional<MapNotice> parse_map_notice(const Buffer& frame);

}  // namespace relaymesh::wire
