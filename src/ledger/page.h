#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "custody/types.h"
#include "ledger/days.h"

// What a gateway counts for the bill. docs/operators/coordinator.md gives the format.

namespace relaymesh::node {

/// How far from its own today a coordinator takes a page. Clocks may differ by hours.
inline constexpr std::chrono::days kOldestPage{1000};
inline constexpr std::chrono::days kNewestPage{2};
constexpr bool is_plausible(Day day, Day today) { return day >= today - kOldestPage && day <= today + kNewestPage; }

/// A link on the terms that the map gave when the bytes were sent.
struct BilledLink {
  NodeId from{};
  NodeId to{};
  double price_per_gb = 0;
  std::string carrier;
  /// The bank at the other end of the session that the bytes were for. Nothing on a page of format 1.
  std::optional<NodeId> peer;

  auto operator<=>(const BilledLink&) const = default;
};

struct ByteCounts {
  uint64_t bytes = 0;
  uint64_t rejected_bytes = 0;  ///< A part of `bytes`.
  /// `bytes` as a carrier counts them, estimated. Zero on a page of format 1.
  uint64_t ip_bytes = 0;
};

enum class PageEnd : uint8_t {
  kOpen,
  kClosed,       ///< The day, the map or the run ended, and nothing is missing.
  kInterrupted,  ///< Closed by the next run, after a crash that may have lost the last second.
};

/// By member of a group: the random number that tells one start of it from another.
using Boots = std::map<uint32_t, uint64_t>;

/// Where a page stands among its gateway's, so that a missing one shows. A running gateway has a page for each day,
/// however idle it is.
struct PagePlace {
  uint64_t series = 0;    ///< Random, for each `data_dir`.
  uint64_t sequence = 0;  ///< From 1. Zero on a page of format 1, which has none of these fields.
  Day previous_day;       ///< That of the page before it, or its own if it is the first.
  uint32_t member = 0;    ///< Zero for a bank of one gateway.
  PageEnd end = PageEnd::kOpen;
  WallTime counted_until;
  /// That of the page before it on this disk. A page that counted for longer was lost with another disk.
  WallTime previous_until;
  /// All of the group that answered while the page was open, and when each first did. Each has pages of its own.
  std::map<uint32_t, WallTime> members;
  WallTime counted_from;
  /// The last time at which, by a peer's proof, the bank sent from a disk that this run does not have. Or else zero.
  WallTime lost_disk_ran_at;
  /// When this run began, as its handshakes tell its peers. Zero on a page from before 0.3.3.
  WallTime run_started;
  /// The last that each of `members` answered with, its own too. Empty on a page from before 0.3.3.
  Boots boots;
  /// The members in the group's directory, whether they answer or not. None until this one has joined. Nothing on a
  /// lone gateway's page, or one from before 0.5.0.
  std::optional<std::set<uint32_t>> listed;
};

/// One start of a member of a group, and when it last answered.
struct HeardBoot {
  uint32_t member = 0;
  uint64_t boot = 0;
  WallTime until;

  bool operator==(const HeardBoot&) const = default;
};
/// On one page. A member or peer that keeps crashing pushes out only its own.
inline constexpr size_t kMostEarlierBootsOfMember = 256;

/// Two sound clocks may then give different days.
inline bool is_near_midnight(WallTime time) { return day_of(time - 5min) != day_of(time + 5min); }

/// When others were last found at work, so that a page shows to be missing though none follows it.
struct LastHeard {
  /// Those that sent or stored batches, or asked or answered, by a clock that agreed with this one.
  std::map<NodeId, WallTime> peers;
  std::map<uint32_t, WallTime> members;
  /// The `run_started` of the lone gateways among them that sent or stored batches.
  std::map<NodeId, WallTime> runs;
  /// Those that later ones have replaced in the page's `boots`.
  std::vector<HeardBoot> earlier_boots;
  /// When each of `peers` was last heard, and last sent batches, at a time that was not near midnight.
  std::map<NodeId, WallTime> in_the_day;
  std::map<NodeId, WallTime> senders;
  /// Those that later ones have replaced in `runs`.
  std::set<std::pair<NodeId, WallTime>> earlier_runs;

  bool operator==(const LastHeard&) const = default;
};

/// What one run of one gateway counted on one day, under one map. Counts only grow, so of two copies the fuller is the
/// later, and posting a page twice or late changes nothing.
struct LedgerPage {
  Day day;
  uint64_t id = 0;  ///< Random, so that a restarted, wiped or cloned gateway never writes over its earlier counts.
  /// Flat, since a gateway adds lines all day, and each would otherwise pin a page of memory among its buffers.
  boost::container::flat_map<BilledLink, ByteCounts> lines;
  PagePlace place;
  uint64_t map_version = 0;  ///< Whose prices the lines have. Zero on a page of format 1.
  /// Bytes of batches that got their receipts, by peer.
  std::map<NodeId, uint64_t> payload_bytes;
  LastHeard last_heard;
  /// Tells two maps of one version apart. Nothing on a page from before 0.3.1.
  std::optional<crypto::Digest> map_root;
  /// How far this run has brought the tally of each of its own epochs.
  std::map<uint64_t, uint64_t> tallies;
  /// The parts of a peer's payload that an earlier run delivered, and may have on its own pages.
  std::vector<std::pair<NodeId, custody::Tally>> inherited;
  /// Fingerprints of the names of its bank, and of the nodes that it mentions. Once a thief's map is undone, other
  /// nodes may get the places that it added. Empty on a page from before 0.4.1.
  boost::container::flat_map<NodeId, uint64_t> names;
  /// What compression took off `payload_bytes`, where it took any.
  std::map<NodeId, uint64_t> saved_bytes;

  /// What the mesh had to carry of a peer's payload.
  [[nodiscard]] uint64_t compressed_bytes(NodeId peer) const;
  [[nodiscard]] uint64_t total_bytes() const;
  /// For two copies of one page.
  [[nodiscard]] bool is_later_than(const LedgerPage& other) const;
};

uint64_t fingerprint_of_name(std::string_view name);

Bytes encode(const LedgerPage& page);
Result<LedgerPage> decode_ledger_page(ByteView bytes);

}  // namespace relaymesh::node
