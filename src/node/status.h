#pragma once

#include "base/result.h"
#include "custody/types.h"
#include "network/map.h"
#include "protocol/probed_routes.h"
#include "protocol/reports.h"

// What a node tells the coordinator of itself. It names no batch.

namespace relaymesh::node {

inline constexpr size_t kMaxProblemBytes = 300;
inline constexpr size_t kMostReportedOrders = 8;
/// That one status repeats. Each after the first shows another kind of fault.
inline constexpr size_t kMostAccusationsOfRelay = static_cast<size_t>(protocol::LinkFault::kSlow) + 1;

/// What the custody of batches knows of one outgoing session, which may have left the map.
struct Backlog {
  NodeId to{};
  uint64_t pending_batches = 0;  ///< Accepted, with no receipt yet.
  uint64_t pending_bytes = 0;
  uint64_t acknowledged_bytes = 0;  ///< Since the gateway started.
  bool forked = false;
  uint64_t receipted_seq = 0;
  std::string problem;  ///< Why it makes no progress, if the gateway knows.
  // As in `custody::OutboxStats`. These are for the ledger, and in no report.
  WallTime lost_disk_ran_at;
  custody::Tally inherited;
  custody::Tally tally;
  /// A report has the sum of a session's channels.
  std::string channel;
  /// Something of this channel's own stops it, so the session's other traffic is no progress for it.
  bool is_held = false;
  /// Since the gateway started: batches' bytes as the transport was given them, and what compression had taken off.
  uint64_t packed_bytes = 0;
  uint64_t saved_bytes = 0;
};

/// What a gateway reports of one incoming session.
struct InboxStatus {
  NodeId from{};
  bool forked = false;
  bool full = false;
  uint64_t uncollected_batches = 0;
  std::string problem;
  bool reader_forked = false;  ///< As in `custody::InboxStats`.
};

/// Of one session. Those that have left the map may have backlogs too.
inline constexpr size_t kMostReportedChannels = 256;
/// Of one channel: the longest, and those that may have begun since the last report.
inline constexpr size_t kMostReportedWaits = 6;

/// One channel's part of a backlog.
struct PendingBatches {
  /// All up to that number have waited at least so long.
  struct Wait {
    uint64_t last_seq = 0;
    Duration length{};
  };

  std::string channel;
  uint64_t receipted_seq = 0;
  uint64_t count = 0;
  std::vector<Wait> waits;  ///< The longest first.
  bool is_held = false;     ///< As in `Backlog`.
};

struct SessionStatus {
  Backlog backlog;
  Duration oldest_pending{};  ///< For how long it has waited, or since the gateway started.
  protocol::SessionState state = protocol::SessionState::kProtected;
  protocol::Hold held_by = protocol::Hold::kNone;
  bool standing_by = false;
  /// As in `protocol::SessionReport`.
  std::vector<NodeId> cut;
  std::vector<protocol::LinkEnds> cut_links;
  bool cut_has_failed = false;
  std::chrono::seconds peer_clock_ahead{};
  std::string last_abort;
  planner::Plan plan;
  /// These three are totals since the gateway started.
  uint64_t delivered_bytes = 0;  ///< Of the stream, that the other gateway has acknowledged.
  uint64_t resent_generations = 0;
  double dollars = 0;
  bool spool_is_full = false;           ///< It has just refused a batch for want of room, and taken none since.
  std::vector<PendingBatches> pending;  ///< For each channel that has any. 0.4.0 gives none.
  bool turns_away = false;              ///< New batches get 503, since its routes or its terms are in doubt.
};

/// One end's word on the link to a neighbour.
struct LinkStatus {
  NodeId neighbour{};
  bool up = false;
  bool differs_from_map = false;
  std::optional<double> round_trip_ms;
  std::optional<double> loss;
  std::optional<double> mbps;
};

/// One member's view of its bank's group.
struct GroupStatus {
  uint32_t member = 0;  ///< Zero for a bank of one gateway.
  std::vector<uint32_t> listed_members;
  uint32_t unserved_shards = 0;
  uint32_t shards_with_one_copy = 0;
  /// The listed members that answer it, itself included. Empty from a member of 0.3.3, which does not say.
  std::vector<uint32_t> answering_members;
  uint32_t caught_up_members = 0;  ///< Of those.
};

struct NodeStatus {
  std::string program_version;
  uint32_t newest_wire_version = 0;
  Duration uptime{};
  uint64_t map_version = 0;
  crypto::Digest map_root{};
  std::vector<LinkStatus> links;
  /// What is wrong with the node as a whole, such as its disk. Empty if nothing is.
  std::string problem;

  // The rest is a gateway's.

  bool stores_nothing = false;  ///< Its disk has failed or is full, so it neither takes nor confirms a batch.
  uint64_t advice_tag = 0;      ///< Of the last advice that it has gone through.
  GroupStatus group;
  /// These two are only those that this member owns.
  std::vector<SessionStatus> sessions;
  std::vector<InboxStatus> inboxes;
  protocol::HealthReport health;
  /// Signed accusations of the last minute, so that none is lost between two reports.
  std::vector<Bytes> accusations;
  /// By id, the orders to probe that it has just carried out. Nothing from 0.7.0 and earlier, which take none.
  std::optional<std::map<uint64_t, protocol::ProbedRoutes>> probed;
};

Bytes encode(const NodeStatus& status);
/// Refuses a status that names a node outside the network. Its lists of links keep only the network's, once each.
Result<NodeStatus> decode_status(ByteView bytes, const network::Network& network);
/// Needs no map.
crypto::Digest map_root_of_status(ByteView bytes);

/// A bank's word against a relay, which says nothing of the bank's traffic, so that the carrier may see it.
struct Accusation {
  WallTime time;
  uint64_t map_version = 0;
  protocol::Suspect suspect;
};

Bytes encode(const Accusation& accusation, const network::Network& network);
Result<Accusation> decode_accusation(ByteView bytes, const network::Network& network);

}  // namespace relaymesh::node
