#pragma once

#include "network/network.h"
#include "protocol/blame/link_record.h"

namespace relaymesh::protocol {

/// The relays of one carrier, or one region, often fail together. To find that out one relay at a time would cost a
/// lost generation for each, since the next cheapest route is most often the same carrier's.
class SharedFates {
 public:
  /// A carrier's or a region's relays, and how many of them have failed since a generation last crossed any.
  struct Guess {
    std::span<const NodeId> relays;
    size_t failures = 0;
  };

  void on_new_map(const network::Network& network);
  /// Those with two failures or more. Links that share a relay count once, so z bad relays can make no more than z.
  /// A link counts for one guess only, the likeliest. They last until the next map.
  [[nodiscard]] std::vector<Guess> guesses(const LinkRecords& records, const std::map<NodeId, Instant>& crossed,
                                           Instant now) const;

 private:
  std::vector<std::vector<NodeId>> groups_;     ///< The carriers first.
  std::vector<std::vector<size_t>> groups_of_;  ///< By node. None for a bank.
};

}  // namespace relaymesh::protocol
