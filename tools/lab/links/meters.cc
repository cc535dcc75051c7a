#include "lab/links/meters.h"

namespace relaymesh::lab {

Meters Meters::read(const Board& board) {
  Meters meters;
  for (const LinkSlot& slot : board.links()) {
    meters.links_.push_back({slot.written_bytes, slot.unplanned_bytes, slot.recoded_bytes, slot.repair_bytes,
                             slot.control_bytes, slot.wire_bytes, slot.unplanned_wire_bytes});
  }
  return meters;
}

Meters Meters::since(const Meters& earlier) const {
  Meters difference = *this;
  for (size_t link = 0; link < links_.size(); ++link) {
    for (size_t kind = 0; kind < kKinds; ++kind) difference.links_[link][kind] -= earlier.links_[link][kind];
  }
  return difference;
}

LinkTotals Meters::link(const network::Network& network, LinkId id) const {
  const auto& counts = links_[index(id)];
  // Frames are sorted by kind as they are queued, and some never reach the socket.
  const uint64_t rejected = std::min(counts[kUnplanned], counts[kWritten]);
  const uint64_t bytes = counts[kWritten] - rejected;
  const uint64_t junk = std::min(counts[kUnplannedWire], counts[kWire]);
  const auto price_of = [&](uint64_t count) {
    return static_cast<double>(count) / 1e9 * network.link(id).price_per_gb;
  };
  return {.bytes = bytes,
          .rejected_bytes = rejected,
          .recoded_bytes = std::min(counts[kRecoded], bytes),
          .repair_bytes = std::min(counts[kRepair], bytes),
          .control_bytes = std::min(counts[kControl], bytes),
          .dollars = price_of(bytes),
          .wire_bytes = counts[kWire] - junk,
          .wire_dollars = price_of(counts[kWire] - junk),
          .junk_wire_bytes = junk,
          .junk_wire_dollars = price_of(junk)};
}

LinkTotals Meters::total(const network::Network& network) const {
  LinkTotals totals;
  for (size_t i = 0; i < links_.size(); ++i) totals.add(link(network, static_cast<LinkId>(i)));
  return totals;
}

}  // namespace relaymesh::lab
