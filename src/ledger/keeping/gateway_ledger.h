#pragma once

#include <list>

#include "ledger/keeping/poster.h"
#include "ledger/steady_calendar.h"
#include "node/background_writer.h"

namespace relaymesh::node {

/// A gateway's own count of the bytes that it caused each link to carry, from which bills are made. The count is kept
/// in signed *pages*, each within one day and one map, which are posted to the coordinators. The gateway keeps a posted
/// page for `kKeptFor`, so that it can post it again to a coordinator that has lost its disk.
class GatewayLedger {
 public:
  static constexpr std::chrono::days kKeptFor{100};

  struct Payload {
    uint64_t bytes = 0;
    /// Where `bytes` lie in the sender's running count of receipted bytes, so that a bill counts none twice.
    /// `inherited` is the stretch that an earlier run delivered, and `own` is this run's. Either may be empty.
    custody::Tally inherited;
    custody::Tally own;
    /// The part of `bytes` that compression removed.
    uint64_t saved_bytes = 0;
  };

  struct HeardPeer {
    /// When the peer's process started, so that a bill can look for that run's pages. Zero if the peer sent and stored
    /// no data, since a short, idle run leaves no page.
    WallTime started;
    bool has_sent = false;
  };
  using HeardPeers = std::map<NodeId, HeardPeer>;

  /// Reads the last page on disk, and closes it if a crash left it open.
  GatewayLedger(Runtime& runtime, const Membership& membership, uint32_t member, WallTime started = {});
  ~GatewayLedger();

  /// Adds the counts to the page for today and for `map`, the map under which the bytes were sent. `peers` are the
  /// banks that were heard since the last call, and `members` are the group's members that answer. Call it every second
  /// or so, also with nothing to add.
  void record(const network::Map& map, const std::vector<protocol::LinkUsage>& usage,
              const std::map<ChannelId, Payload>& payload, const HeardPeers& peers, const Boots& members);

  /// Sets the group's list of members. A member calls this before each `record`. A page holds only one list, so a
  /// change closes the page. An empty list is ignored.
  void set_listed_members(std::set<uint32_t> listed);

  /// Records that the bank was sending at `ran_at` from a disk that it has since lost. That disk's pages survive only
  /// if they reached a coordinator.
  void note_lost_disk(WallTime ran_at);

  /// Posts the pages that a coordinator lacks, unless that is under way. `coordinator` is an index into the
  /// membership's list. `run` changes when that coordinator restarts. It may then have lost its disk, so it is sent
  /// every page again.
  void post(size_t coordinator, const crypto::Digest& run);

  /// How many pages the most up-to-date coordinator still lacks.
  [[nodiscard]] size_t unposted_pages() const;

 private:
  void continue_series();
  /// Closes the page at midnight or at a step of the clock. Returns when the period of the new counts began.
  WallTime advance_calendar();
  LedgerPage next_page(const network::Map& map, WallTime from);
  void close_page();
  void save();
  void store(const std::filesystem::path& path, const LedgerPage& page);
  void on_answer(const CoordinatorClient& coordinator, const std::filesystem::path& path, const Buffer& body,
                 bool stored);

  Runtime& runtime_;
  const Membership& membership_;
  uint32_t member_;
  WallTime started_;
  std::filesystem::path folder_;
  SteadyCalendar calendar_;
  WallTime now_;
  Instant now_read_at_;
  std::set<uint32_t> listed_;
  WallTime lost_disk_ran_at_;
  /// Of the last page on disk.
  PagePlace last_place_;
  uint64_t last_map_version_ = 0;
  std::optional<Day> last_day_;
  std::filesystem::path last_path_;
  std::optional<LedgerPage> page_;
  uint64_t unsaved_bytes_ = 0;
  BackgroundWriter writer_;
  std::list<LedgerPoster> posters_;
  Timer save_timer_;
};

}  // namespace relaymesh::node
