#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"
#include "base/time.h"

// The two sides of one contract. A sender keeps what has not landed within its allowances, and a node has room for
// more than those wherever symbols can wait. So an honest node drops nothing of an honest bank's.

namespace relaymesh::protocol {

/// What every session may have in the mesh, beside `kAllowanceTime` of its declared rate.
inline constexpr uint64_t kLeastAllowanceBytes = 512 << 10;
inline constexpr Duration kAllowanceTime = 500ms;
/// An acknowledgement tells of landings, unless they come to less than this.
inline constexpr uint64_t kMostUntoldBytes = kLeastAllowanceBytes / 8;
/// What all of a gateway's sessions together may have beyond their allowances.
inline constexpr uint64_t kBurstBytes = 32 << 20;
/// A session whose window a few relays keep shut goes on at its reserved rate. It leaves them once it is this far over.
inline constexpr Duration kOverdraftTime = 1s;
/// A link may carry a generation's worth once, and once more in top-ups.
inline constexpr uint64_t kRoomCopies = 2;

inline uint64_t bytes_in(Duration time, double mbps) {
  return static_cast<uint64_t>(mbps * 1e6 / 8 * to_seconds(time));
}
uint64_t allowance_bytes(double declared_mbps);
/// What a generation counts for against a window. The smallest are mostly tags and records.
inline uint64_t weight_of(size_t source_bytes) { return source_bytes + (4 << 10); }

/// The bank that a frame is from, and the one that it is for.
using Ends = std::pair<NodeId, NodeId>;

/// A session, as one link sees it.
struct Flow {
  NodeId from{};
  NodeId to{};
  double declared_mbps = 0;  ///< On this link, by the map. Its share of a busy link is in proportion to this.
  double link_mbps = 0;
};

/// Counts the symbols that wait at one place. Each session has room by its declared rate, and its bank has more for
/// all its sessions together. No bank's room depends on another's.
class Room {
 public:
  void add(const Flow& flow, size_t bytes);
  void remove(Ends session, size_t bytes);

  [[nodiscard]] bool is_exceeded_by(NodeId bank) const;
  /// What the session takes of its bank's room.
  [[nodiscard]] size_t excess_bytes(Ends session) const;

 private:
  struct Use {
    size_t bytes = 0;
    size_t room_bytes = 0;

    [[nodiscard]] size_t excess_bytes() const { return bytes - std::min(bytes, room_bytes); }
  };

  void set(NodeId bank, Use& use, Use next);

  boost::unordered_flat_map<Ends, Use> sessions_;  ///< None is empty.
  boost::unordered_flat_map<NodeId, size_t> excess_bytes_;
};

}  // namespace relaymesh::protocol
