#pragma once

#include <list>

#include "ledger/keeping/poster.h"
#include "ledger/steady_calendar.h"
#include "node/background_writer.h"

namespace relaymesh::node {

/// A gateway's own count of what it caused each link to carry. Every page stays on its disk for months after it is
/// posted, so that a coordinator's lost disk loses nothing.
class GatewayLedger {
 public:
  static constexpr std::chrono::days kKeptFor{100};

  struct Payload {
    uint64_t bytes = 0;
    /// Each is empty unless it has some of those.
    custody::Tally inherited;
    custody::Tally own;
    /// What compression took off them.
    uint64_t saved_bytes = 0;
  };

  struct HeardPeer {
    /// Zero if it only asked or answered, since a short run that is idle leaves no page.
    WallTime started;
    bool has_sent = false;
  };
  using HeardPeers = std::map<NodeId, HeardPeer>;

  /// Reads the last page on disk, and closes it if a crash left it open.
  GatewayLedger(Runtime& runtime, const Membership& membership, uint32_t member, WallTime started = {});
  ~GatewayLedger();

  /// Adds to the page of today and of `map`, which the bytes were sent under. `peers` are
  /// those that were heard since the last call, and `members` those of the group that answer.
  /// Call it every second or so, also with nothing to add.
  void record(const network::Map& map, const std::vector<protocol::LinkUsage>& usage,
              const std::map<ChannelId, Payload>& payload, const HeardPeers& peers, const Boots& members);

  /// Before each `record` of a member. A page has one list for all its time. An empty one changes nothing.
  void set_listed_members(std::set<uint32_t> listed);

  /// The bank sent batches at that time from another disk, whose pages only a coordinator may have.
  void note_lost_disk(WallTime ran_at);

  /// Posts to the membership's coordinator of that place the pages that it lacks, unless that is under way.
  /// A new `run` of it may have lost its disk, and so lacks them all.
  void post(size_t coordinator, const crypto::Digest& run);

  /// At the coordinator that lacks the fewest.
  [[nodiscard]] size_t unposted_pages() const;

 private:
  void continue_series();
  /// Closes the page at midnight or at a step of the clock. Returns the time from which new counts are.
  WallTime advance_calendar();
  LedgerPage next_page(const network::Map& map, WallTime from);
  void close_page();
  void save();
  void store(const std::filesystem::path& path, const LedgerPage& page);
  void on_answer(const std::filesystem::path& path, const Buffer& body, bool stored);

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
  std::optional<Day> last_day_;
  std::filesystem::path last_path_;
  std::optional<LedgerPage> page_;
  uint64_t unsaved_bytes_ = 0;
  BackgroundWriter writer_;
  std::list<LedgerPoster> posters_;
  Timer save_timer_;
};

}  // namespace relaymesh::node
