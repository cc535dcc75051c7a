#pragma once

#include <optional>

#include "base/codec.h"
#include "planner/recoding/cut_lp.h"

namespace relaymesh::planner::recoding {

struct Effort;

/// What one search came to.
struct Finding {
  Shares optimum;
  std::vector<Plan> plans;
};

/// The record of a search, by which a later one can tell that it would come to the same.
///
/// A search sees the links that it has taken up, and the rest of the network only through each round's detours. So if
/// those links are as they were, and each round's duals bring the same detours, every step is the same, to the last
/// bit. Links go by their ends, so a trail outlives its map.
class Trail {
 public:
  /// The arguments outlive it.
  Trail(const Terrain& terrain, const Plan& stripes, const Effort& effort)
      : terrain_(terrain), stripes_(stripes), effort_(effort) {}

  void note_round(const Subgraph& graph, std::span<const PricedCut> cuts, std::span<const Detour> detours);
  [[nodiscard]] Bytes seal(const Finding& finding) const;
  /// What the earlier search found, if this one would too. `sealed` is this program's own.
  [[nodiscard]] std::optional<Finding> retrace(ByteView sealed) const;

 private:
  void write_links(Writer& out, std::span<const LinkId> links) const;
  [[nodiscard]] std::vector<LinkId> read_links(Reader& in) const;
  [[nodiscard]] Bytes facts_of(std::vector<LinkId> taken, const Shares& optimum) const;
  [[nodiscard]] bool brings_the_same_detours(Reader& rounds) const;

  const Terrain& terrain_;
  const Plan& stripes_;
  const Effort& effort_;
  std::vector<LinkId> taken_;
  Writer rounds_;
};

}  // namespace relaymesh::planner::recoding
