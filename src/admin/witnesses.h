#pragma once

#include "admin/ledger.h"

namespace relaymesh::admin {

/// Gathers whom the banks' pages say that they heard at work in a period.
///
/// No bank signs for having been heard, so a sighting is only the witness's word. It counts where the two banks may
/// have had a session, since gateways hear no others. Such a witness could widen the bound on their links anyway, by
/// holding back its own pages.
class Witnesses {
 public:
  /// The network outlives this.
  Witnesses(const network::Network& newest, Period period) : newest_(newest), period_(period) {}

  /// `is_of_lost_map` if the page names an earlier version that was not kept, whose sessions are not known.
  void add(const CheckedPage& checked, bool is_of_lost_map);
  /// Moves those that count to the bank that was seen. `maps` were in use in the period.
  void hand_over(std::span<const network::Map* const> maps, std::map<NodeId, BankPages>& banks);

 private:
  struct Testimony {
    std::vector<Sighting> sightings;
    /// By member and day, where each earlier run or boot is in `sightings`.
    std::map<std::pair<uint32_t, node::Day>, std::map<uint64_t, size_t>> earlier_starts;

    void add_earlier(uint64_t start, const Sighting& seen);
  };

  const network::Network& newest_;
  Period period_;
  /// By the witness, the bank that it heard, and whether its map was lost.
  std::map<std::tuple<NodeId, NodeId, bool>, Testimony> testimonies_;
};

}  // namespace relaymesh::admin
