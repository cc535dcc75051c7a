#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <vector>

namespace relaymesh::lab {

/// The cut condition by plain max-flow. It judges the planner and its certifier, so it shares no code with them.
class FlowGraph {
 public:
  /// Arcs with the same unit fail together.
  using Unit = uint32_t;
  static constexpr Unit kNeverFails = std::numeric_limits<Unit>::max();

  enum class Outcome : uint8_t { kHolds, kFails, kTooManyCases };
  struct Answer {
    Outcome outcome = Outcome::kHolds;
    /// If it fails: at most z units, and what still flows without them.
    std::vector<Unit> failed;
    double flow = 0;
    /// If it holds: for each arc, whether the proof sent flow over it. It holds as well without the others.
    std::vector<bool> needed;
  };

  explicit FlowGraph(size_t vertices) : first_arc_(vertices, kNoArc) {}

  /// Arcs are numbered from zero as they are added.
  void add_arc(uint32_t from, uint32_t to, double capacity, Unit unit = kNeverFails);
  /// Whether `wanted` still flows from `source` to `sink` whichever z units fail.
  [[nodiscard]] Answer survives(uint32_t source, uint32_t sink, double wanted, uint32_t z) const;

 private:
  class Search;
  static constexpr uint32_t kNoArc = std::numeric_limits<uint32_t>::max();

  struct Half {
    uint32_t to;
    uint32_t next;  ///< From the same vertex.
  };

  std::vector<uint32_t> first_arc_;
  /// Arc n is half 2n, and its way back is half 2n + 1.
  std::vector<Half> halves_;
  std::vector<double> capacities_;
  std::vector<Unit> units_;
};

}  // namespace relaymesh::lab
