#pragma once

#include <set>
#include <vector>

#include "admin/stops.h"
#include "ledger/page.h"

// Proves that one bank's pages cover the time in which it could send. A page covers the time that it counted. Whatever
// is left is unknown, since a gateway that was stopped looks the same as one whose pages were lost.

namespace relaymesh::admin {

/// The most restarts that pass for a gateway in a day, and the most by which its posts may lag.
inline constexpr std::chrono::minutes kShortWhile{5};

/// Time in which a bank, or one member of its group, may have sent bytes that the ledger lacks.
struct Gap {
  enum class Kind : uint8_t {
    kNoPage,
    kLostPage,      ///< It is covered or declared, but a page of that time is known to be missing.
    kRestart,       ///< Short, and between two pages of one disk, or before the first or after the last.
    kNotYetPosted,  ///< The last minutes of a day that has not ended.
  };

  uint32_t member = 0;  ///< Zero for the bank as a whole.
  TimeSpan time;
  Kind kind = Kind::kNoPage;

  /// A healthy mesh has such gaps, so they fail no bill.
  [[nodiscard]] bool is_ordinary() const { return kind == Kind::kRestart || kind == Kind::kNotYetPosted; }
};

/// Another machine's word that a gateway ran. It shows a lost page in time that is covered, as a clone's is.
struct Sighting {
  uint32_t member = 0;  ///< Zero for any gateway of the bank.
  WallTime time;
  /// Whether `time` is by the clock of the gateway that was seen.
  bool is_by_own_clock = false;
  /// What the page must have too, where the witness knows it.
  std::optional<WallTime> run_started;
  std::optional<uint64_t> boot;
  std::optional<NodeId> bytes_for;
  /// Nothing if it is of the same bank.
  std::optional<NodeId> witness;
};

/// What is known of one bank in a period.
struct BankPages {
  struct Mark {
    node::Day day;
    node::PagePlace place;
    std::set<NodeId> peers;  ///< Those that it counts bytes for.
  };

  /// Its pages in the period, and of the day before and the day after.
  std::vector<Mark> marks;
  /// When the maps let it send.
  TimeSpans in_session;
  std::vector<Sighting> sightings;
  DeclaredStops stops;
  /// The days of which a page, or a part of one, was left out.
  TimeSpans spoilt;
};

struct Coverage {
  std::vector<Gap> gaps;
  /// A sentence for each page that is known to be missing. Some gap holds its time.
  std::vector<std::string> lost_pages;
  std::vector<std::string> notes;
  /// The other banks on whose word a page is missing.
  std::set<NodeId> witnesses;
};

Coverage check_coverage(const BankPages& bank, Period period, WallTime now);

/// As "it" or "member 2".
std::string gateway_called(uint32_t member);

}  // namespace relaymesh::admin
