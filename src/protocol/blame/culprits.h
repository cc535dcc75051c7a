#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <set>

#include "network/map.h"
#include "protocol/blame/link_record.h"

// From links to relays. Evidence is only ever against a link, and z relays can fail z links of an honest one, so it
// takes more than z neighbours to implicate a relay.

namespace relaymesh::protocol {

using LinkFilter = std::function<bool(LinkEnds, const LinkRecord&)>;
using FewNodes = boost::container::small_flat_set<NodeId, 16>;
using Neighbours = std::map<NodeId, FewNodes>;

/// For each relay, the neighbours with which it has a link that counts.
Neighbours troubled_neighbours(const network::Map& map, const LinkRecords& records, const LinkFilter& counts);

/// The relays to close, on the links that count: the likeliest first, and then others on the links that it leaves
/// unexplained. Beyond z failures that is a guess, so a relay is spared if `crossed` has a generation crossing it whole
/// since its newest link began to fail.
std::set<NodeId> culprits(const network::Map& map, const LinkRecords& records, const LinkFilter& counts,
                          const std::map<NodeId, Instant>& crossed, uint32_t z);

/// Names relays to the operator. That takes more than closing one does: the failure must have lasted, and the word of
/// a neighbour that has trouble with many others does not count.
class Suspects {
 public:
  /// The relays of one failure unit are one accuser.
  void on_new_map(std::vector<NodeId> unit_of) { unit_of_ = std::move(unit_of); }
  /// Called on each failed test.
  void on_failure(const network::Map& map, const LinkRecords& records, uint32_t z, Instant now);
  /// An outage counts only since `awake_since`, when this gateway last caught up after a pause of its own.
  [[nodiscard]] std::set<NodeId> named(const network::Map& map, const LinkRecords& records, uint32_t z,
                                       Instant awake_since, bool is_congested, Instant now) const;

 private:
  /// The first and the last moment at which more than z neighbours implicated a relay together. An erratic relay lets
  /// each link pass now and then, so for it this is what must last.
  struct Implicated {
    Instant first;
    Instant last;
  };

  std::map<NodeId, Implicated> implicated_;
  std::vector<NodeId> unit_of_;
  Instant rests_until_;
};

}  // namespace relaymesh::protocol
