#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/node_table.h"
#include "protocol/hop/room.h"
#include "wire/link.h"

namespace relaymesh::protocol {

/// What stations keep for each bank. Verified symbols that wait for the rest of their generation count against the link
/// that they came by, and a bank may take half of what the others leave there.
class Holdings {
 public:
  /// The share of its room that the bank would have used with these bytes, for a session that declares so much there.
  [[nodiscard]] double fullness(NodeId neighbour, NodeId bank, double declared_mbps, size_t bytes) {
    Link& link = links_.obtain(neighbour);
    const size_t own = link.by_bank[bank];
    const double link_room = 2 * room_for(declared_mbps, kLinkBytes / 2);
    const double room = std::max((link_room - static_cast<double>(link.bytes - own)) / 2, kLeastBankBytes);
    return static_cast<double>(own + bytes) / room;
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

  /// The bytes of the records of a bank's recent generations, which its stations keep current.
  size_t& records(NodeId bank) { return records_.obtain(bank); }

 private:
  static constexpr double kLinkBytes = 128 << 20;
  static constexpr double kLeastBankBytes = wire::kMaxFrameBytes;

  struct Link {
    size_t bytes = 0;
    boost::unordered_flat_map<NodeId, size_t> by_bank;
  };

  NodeTable<Link> links_;
  NodeTable<size_t> records_;
};

}  // namespace relaymesh::protocol
