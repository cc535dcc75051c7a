#pragma once

#include <list>
#include <vector>

#include "base/node_table.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// Lets each authentic control message through once. It reads no clock, so none can lock an origin out, and it
/// remembers an origin's last few starts.
class ReplayGuard {
 public:
  bool is_new(NodeId origin, const wire::Stamp& stamp);

 private:
  /// A sliding window of counts.
  struct Boot {
    uint32_t id = 0;
    uint64_t newest_word = 0;
    std::vector<uint64_t> seen;
  };

  NodeTable<std::list<Boot>> boots_;  ///< The most recently useful first.
};

}  // namespace relaymesh::protocol
