#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/node_table.h"
#include "wire/link.h"

namespace relaymesh::protocol {

/// The bytes of verified symbols that wait for the rest of their generation. Each link has a budget, and each bank
/// keeps a little room on it however much another holds.
class Holdings {
 public:
  [[nodiscard]] bool has_room(NodeId neighbour, NodeId bank, size_t bytes) {
    Link& link = links_.obtain(neighbour);
    return link.bytes + bytes <= kLinkBytes || link.by_bank[bank] + bytes <= kBankBytes;
  }
  void add(NodeId neighbour, NodeId bank, size_t bytes) {
    Link& link = links_.obtain(neighbour);
    link.bytes += bytes;
    link.by_bank[bank] += bytes;
  }
  void remove(NodeId neighbour, NodeId bank, size_t bytes) {
    Link& link = links_.obtain(neighbour);
    link.bytes -= bytes;
    link.by_bank[bank] -= bytes;
  }

 private:
  static constexpr size_t kLinkBytes = 64 << 20;
  static constexpr size_t kBankBytes = wire::kMaxFrameBytes;

  struct Link {
    size_t bytes = 0;
    boost::unordered_flat_map<NodeId, size_t> by_bank;
  };

  NodeTable<Link> links_;
};

}  // namespace relaymesh::protocol
