#pragma once

#include "lab/board.h"
#include "lab/record.h"

namespace relaymesh::lab {

/// The meters of every link, at one moment or over a time.
class Meters {
 public:
  static Meters read(const Board& board);
  [[nodiscard]] Meters since(const Meters& earlier) const;

  [[nodiscard]] LinkTotals link(const network::Network& network, LinkId id) const;
  [[nodiscard]] LinkTotals total(const network::Network& network) const;

 private:
  enum Kind { kWritten, kUnplanned, kRecoded, kRepair, kControl, kWire, kUnplannedWire, kKinds };
  std::vector<std::array<uint64_t, kKinds>> links_;
};

}  // namespace relaymesh::lab
