#pragma once

#include <set>
#include <vector>

#include "ledger/page.h"

namespace relaymesh::admin {

/// Both days are included.
struct Period {
  node::Day first;
  node::Day last;

  [[nodiscard]] bool has(node::Day day) const { return day >= first && day <= last; }
};

std::string to_text(Period period);

/// Sentences about a reading of the ledger.
struct Findings {
  std::vector<std::string> lacks;  ///< Each makes the bill too low.
  std::vector<std::string> notes;
  size_t days_with_pages = 0;
  /// Those that have pages, by the name of their bank.
  std::map<std::string, std::set<uint32_t>> members;
};

/// What is known of one bank in a period.
struct BankPages {
  struct Mark {
    node::Day day;
    node::PagePlace place;
  };

  /// Its pages in the period, and those of the next day that has any.
  std::vector<Mark> marks;
  /// When, by later pages, it sent from a disk that it has lost, before its first page after the period.
  std::set<WallTime> lost_disks;
  /// When the map gave it a session, so that its gateway should have run.
  std::optional<Period> in_session;
  /// The days on which other banks heard it.
  std::set<node::Day> seen_by_peers;
  /// When each peer last had its batches on each day, by that peer's word.
  std::map<std::pair<node::Day, NodeId>, WallTime> batches_seen;
  /// The peers for which its own pages of each day count bytes.
  std::set<std::pair<node::Day, NodeId>> peers_counted;
  /// When a page of the period last found it at work, by member. Zero stands for the bank as a whole.
  std::map<uint32_t, WallTime> last_heard;
  /// The start of the last run that a peer found at work, by the bank's own clock.
  WallTime last_run;
  /// What each member answered with when it was last heard, if that page says.
  node::Boots last_boots;
  /// When another member last heard each start, by member and boot.
  std::map<std::pair<uint32_t, uint64_t>, WallTime> boots_heard;

  void note_members(const node::LedgerPage& page);
  /// By a peer's word.
  void note_at_work(WallTime time);
  void note_batches(NodeId peer, WallTime time);
  void note_run(WallTime started) { last_run = std::max(last_run, started); }
};

/// What is missing. A day needs a page, or a later page's word that the gateway did not run. Pages of format 1 give no
/// such word, so their bank is expected on the `days_with_pages` of any bank.
Findings find_gaps(const BankPages& bank, Period period, WallTime now, const std::set<node::Day>& days_with_pages);

}  // namespace relaymesh::admin
