#pragma once

#include <optional>
#include <variant>

#include "group/ports.h"
#include "group/replication/comparison.h"

// What members say to each other: a `kKind`, then the fields as messages.cc lists them. Other kinds are ignored.

namespace relaymesh::group {

/// A place in the operations of one tenure. Two copies at the same place hold the same store.
struct Place {
  uint64_t tenure = 0;
  Position position = 0;

  bool operator==(const Place&) const = default;
};

/// A member's copy of a shard.
struct Holding {
  bool exists = false;
  /// This process took the copy itself, so it is not an old disk's, and lacks nothing that it was sent.
  bool is_live = false;
  Term stamp;  ///< The last term in which it was a holder's. Zero for a follower's.
  Place place;
  /// This process has found damage in it, or in the copy that it was made from.
  bool is_damaged = false;

  /// Its holder should then do as if its disk were empty (rule 11).
  [[nodiscard]] bool gives_way_to(const Holding& other, const Record& record) const {
    return is_damaged && !other.is_damaged && other.counts_for(record);
  }
  /// A follower's that an earlier process left was never synced, and may be half mended.
  [[nodiscard]] bool is_whole() const { return is_live || stamp != Term{}; }
  /// Rule 7.
  [[nodiscard]] bool counts_for(const Record& record) const { return exists && stamp >= record.term; }
};

/// Where one member stands on one shard.
struct Stance {
  Term promise;
  Record record;
  Holding holding;
  bool is_open = false;  ///< It has the store, and takes requests even while it changes terms.
  bool is_serving = false;
  bool is_copying = false;  ///< For a claim that has its votes.
  bool has_yielded = false;
  uint32_t copies = 0;
  bool is_claiming = false;  ///< With a number, which a new claim would overtake.
  uint64_t batch_bytes = 0;  ///< While it is open.
  /// For how long it has been making or mending a copy. An extension of the heartbeat, in whole seconds.
  Duration filling_for{};
};

/// What an inventory says beside its records and holdings.
struct Remarks {
  uint64_t era = 0;       ///< Of the takeover.
  uint64_t last_era = 0;  ///< Of the last one for which this disk made an inventory.
  /// As in `Flaws`, for each damaged copy.
  std::array<bool, kShards> has_sound_records{};
};

/// What one survivor of a takeover held once it had stopped every shard. It never changes.
struct Inventory {
  uint64_t copies_era = 0;  ///< As in `Pledges`.
  std::array<Record, kShards> records;
  std::array<Holding, kShards> holdings;
  Remarks remarks;
};

enum class Slowness : uint8_t { kNone = 0, kDisk = 1, kNetwork = 2 };

/// What is wrong with a member whose process runs well.
struct Health {
  bool is_full = false;
  bool is_stalled = false;  ///< A disk job does not end.
  /// In every shard's order. It is slow, or for a while has reached fewer of the bank's relays than another member.
  bool goes_last = false;
  Slowness slowness = Slowness::kNone;  ///< An extension of the heartbeat.
  bool has_failed = false;  ///< Another. Its disk has given an error, so it takes no part until it restarts.

  [[nodiscard]] bool has_bad_disk() const { return is_full || is_stalled; }
  bool operator==(const Health&) const = default;
};

/// From one member to another, about both of their disks.
struct Allowance {
  Life to;
  uint64_t limit = 0;        ///< As in `store::Grant`, for the sender's disk.
  uint64_t heard_round = 0;  ///< Of the news from the other's disk that the sender goes by.
};

struct RoomNews {
  // Of its stores.
  store::RoomUse use;
  std::array<store::Yield, kShards> yields{};
  // Of its disk.
  uint64_t round = 0;
  std::vector<Allowance> allowances;
  uint64_t yield = 0;                   ///< Of all the shards that have a copy on it.
  uint64_t most_retained = UINT64_MAX;  ///< By each of those.
};

/// Who should own each shard, by the measured load. Every member repeats the latest that it has heard.
struct Balance {
  uint64_t version = 0;
  Members members;  ///< It holds only while just these are listed.
  std::array<MemberId, kShards> owners{};

  bool operator<(const Balance& other) const {
    return std::tie(version, owners) < std::tie(other.version, other.owners);
  }
};

/// How a member stands with what it needs outside its group.
struct Contacts {
  bool can_use_register = false;
  bool register_is_whole = false;
  std::vector<NodeId> silent_relays;  ///< Sorted.
};

struct Heartbeat {
  static constexpr uint8_t kKind = 1;
  uint64_t boot = 0;
  /// Those that it hears. To one of them this shows that the heartbeat is later than its own start.
  std::vector<Life> heard;
  bool has_caught_up = false;
  bool is_draining = false;
  Directory directory;
  std::array<Stance, kShards> shards;
  Health health;
  uint64_t reach = 0;  ///< How many of the bank's relays answer it.
  uint64_t map_version = 0;

  // The rest are extensions.
  uint64_t promised_bytes = 0;  ///< `RoomUse::unwritten`, for a member that hears this one and is not heard by it.
  uint64_t free_bytes = 0;
  Duration save_time{};  ///< As `PledgeBook::save_time`.
  Members clogged;       ///< As `SlownessWatch::clogged`.
  RoomNews room;
  std::optional<Inventory> inventory;  ///< While another survivor may need it.
  bool has_leftovers = false;
  Balance balance;
  Contacts contacts;
  bool is_fenced = false;          ///< It has a `Host::fencing_era`.
  Duration stall{};                ///< As `Stalls::own`.
  std::vector<ShardId> dead_ends;  ///< As `DeadEnds::shards`.
  uint64_t store_format = 0;       ///< As `Host::newest_store_format`.
  std::vector<ShardId> offers;     ///< As `DeadEnds::offers`. A member of 0.7.0 or earlier makes none.
  uint64_t fencing_era = 0;
  std::optional<WallTime> clock;  ///< A member of 0.7.0 or earlier does not say.

  /// Set in reading: it has no `store_format`, so a release before 0.5.0 sent it. Those of 0.5.0 and 0.6.0 look alike.
  bool is_too_old = false;
};

/// Every other message is about one term of one shard.
struct Topic {
  ShardId shard = 0;
  Term term;
};

/// Asks for a promise, which also fences the member's copy (rules 6 and 7).
struct Canvass {
  static constexpr uint8_t kKind = 2;
  Topic topic;
};

struct Vote {
  static constexpr uint8_t kKind = 3;
  Topic topic;
  Record record;
  Holding holding;
};

/// Rule 9.
struct Announce {
  static constexpr uint8_t kKind = 4;
  Topic topic;
  Record record;
};

struct Noted {
  static constexpr uint8_t kKind = 5;
  Topic topic;
};

/// The answer to a term that is too low (rule 3).
struct Refused {
  static constexpr uint8_t kKind = 6;
  Topic topic;
  Term promise;
};

/// Rule 2.
struct Check {
  static constexpr uint8_t kKind = 7;
  Topic topic;
  uint64_t id = 0;
};

struct Checked {
  static constexpr uint8_t kKind = 8;
  Topic topic;
  uint64_t id = 0;
};

enum class Adoption : uint8_t { kNone = 0, kAsFollower = 1, kAsHolder = 2 };

/// The next part of a feed, which keeps one member's copy up with the owner's.
struct Shipment {
  static constexpr uint8_t kKind = 9;
  Topic topic;
  uint64_t feed = 0;
  uint64_t serial = 0;
  /// In a feed's first shipment: where the member's copy must be, or with tenure zero, where a new one starts.
  Place from;
  uint64_t tenure = 0;
  std::vector<Operation> operations;
  /// Applied after those, to give a new copy what the store held before the feed. The `offset` of a file's creation is
  /// as in `Copy::synced`.
  std::vector<Operation> filling;
  /// The copy is then whole, and takes the place of any other (rule 8).
  Adoption adoption = Adoption::kNone;
  Position keep_from = 0;  ///< Some other copy has only got this far.
  /// In the first shipment of a new copy: the owner serves without the member, whose old copy can so count for nothing.
  bool voids_old_copy = false;
  /// With an adoption: the owner's copy has damage, and there was no sound one to be had.
  bool is_damaged = false;

  // The rest are extensions.
  std::optional<Bytes> briefing;  ///< When it has changed, from none at the feed's start.
  bool may_mend = false;          ///< In the first shipment of a new copy: the owner can make it from an old one.
  std::optional<DigestComparison> comparison;  ///< In place of filling, for a member that does.
  /// With `may_mend`: no store has been open since this term, so what the member synced in it need not be compared.
  std::optional<Term> closed_since;
  Position synced_at = 0;  ///< With `may_mend`: the position of `Copy::synced`.
};

/// Cumulative.
struct Applied {
  static constexpr uint8_t kKind = 10;
  Topic topic;
  uint64_t feed = 0;
  uint64_t shipments = 0;
  Position position = 0;
  bool is_adopted = false;
  Term stamp;  ///< As it is on disk, if the copy is adopted.
  uint64_t free_bytes = 0;
  uint64_t size_bytes = UINT64_MAX;
  /// These are extensions, until the copy is adopted.
  bool is_mending = false;
  std::vector<Difference> differences;  ///< Of the last kMostComparisons.
  store::SegmentLengths settled;        ///< For `Shipment::closed_since`, until the first comparison.
};

/// The member does not have this feed, or has missed a part of it.
struct Broken {
  static constexpr uint8_t kKind = 11;
  Topic topic;
  uint64_t feed = 0;
  Holding holding;
};

/// From an owner that serves, and has enough other copies, or knows that this member has no room for its own.
struct Release {
  static constexpr uint8_t kKind = 12;
  Topic topic;
};

/// From a member whose copy is damaged, and may replace the others.
struct Need {
  static constexpr uint8_t kKind = 13;
  Topic topic;
  uint64_t id = 0;
  std::vector<Flaw> flaws;
};

/// What the member's copy has in those places, if anything.
struct Spares {
  static constexpr uint8_t kKind = 14;
  Topic topic;
  uint64_t id = 0;
  std::vector<Buffer> chunks;
};

using Message = std::variant<Heartbeat, Canvass, Vote, Announce, Noted, Refused, Check, Checked, Shipment, Applied,
                             Broken, Release, Need, Spares>;

Parcel encode(const Message& message);
/// Nothing if it is malformed, or of a kind that a later release has added.
std::optional<Message> parse_message(const Buffer& bytes);

}  // namespace relaymesh::group
