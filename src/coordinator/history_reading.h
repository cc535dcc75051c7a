#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

// What the lines of a `HistoryLog` say. Times are seconds since 1970.

namespace relaymesh::coordinator {

/// In seconds. The log has a line every two, so a longer time without one is a gap.
inline constexpr int64_t kLongestQuiet = 6;
/// In seconds. A link is written down as `failing` only then, since links beside any outage fail for a while.
inline constexpr int64_t kFailingIsKeptAfter = 20;

struct TimeSpan {
  int64_t start = 0;
  int64_t end = 0;
  /// False if it had not ended when a gap began, or has not yet.
  bool has_ended = true;
};

/// A time for which one node, member or link was not well.
struct Spell : TimeSpan {
  struct End {
    std::string node;
    std::array<std::string, 2> families;  ///< A relay's carrier, then its region.
  };

  std::string name;
  std::string state;
  std::string kind;  ///< "relays", "banks", "members" or "links".
  /// The relay itself, or the two ends of a link. 0.7.0 and earlier kept none for a link.
  std::vector<End> ends;
  std::array<size_t, 2> family_sizes{};  ///< Of a relay's families.
};

/// A time for which a session refused batches, or held some that did not move.
struct Wait : TimeSpan {
  /// Places in `Past::banks`.
  uint32_t from = 0;
  uint32_t to = 0;
};

struct Past {
  /// Billed and at the optimum, in millionths of a dollar.
  using Spending = std::pair<int64_t, int64_t>;

  std::vector<Spell> spells;  ///< By their starts.
  std::vector<Wait> waits;    ///< The same.
  std::vector<std::string> banks;
  std::vector<TimeSpan> gaps;
  std::vector<std::pair<int64_t, uint64_t>> new_maps;
  /// Running totals, by time.
  std::map<int64_t, Spending> spent;
};

/// Skips any line that it cannot read. The gaps cover all of the period that the lines do not.
Past read_past(std::string_view lines, TimeSpan period);

}  // namespace relaymesh::coordinator
