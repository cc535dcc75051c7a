#pragma once

#include <optional>

#include "base/runtime.h"
#include "group/types.h"
#include "store/disk.h"
#include "store/segments.h"
#include "store/shared_room.h"

// All that a member knows of the world, beside its runtime and its disk. No call here calls back before it returns.

namespace relaymesh::group {

inline constexpr size_t kMaxMessageBytes = 16 << 20;

/// Channels share a connection evenly, so a short message does not wait behind another channel's bulk.
using Channel = uint8_t;
inline constexpr Channel kPromptChannel = 0;
inline constexpr Channel kApiChannel = 1;
constexpr Channel channel_of(ShardId shard) { return 2 + shard; }

/// One message, which arrives as its pieces end to end.
struct Parcel {
  Channel channel = kPromptChannel;
  std::vector<Buffer> pieces;
};

/// Private, authenticated connections to the other members. A channel's messages arrive in order and once, but any may
/// be lost.
class Network {
 public:
  virtual ~Network() = default;

  /// Keeps a connection to each. A member that is not listed may still call, and is heard.
  virtual void set_members(const std::vector<Listing>& others) = 0;
  /// Takes the message whatever is queued, since the caller bounds that, or drops it if there is no connection.
  virtual void send(MemberId to, Parcel message) = 0;
  /// For how long the oldest message to that member has been waiting for room in its connection. It may be as of
  /// the last call.
  [[nodiscard]] virtual Duration wait_to_send(MemberId to) const = 0;
};

/// A store of small values that all members share, such as etcd. It orders rivals, and nothing is lost if it goes back
/// or is emptied. Each call ends within a second or so. One that fails may still have had its effect.
class Register {
 public:
  using Value = std::optional<Bytes>;

  struct Condition {
    std::string problem;    ///< What would make the next change of owner fail, such as a full quota. Empty if nothing.
    bool is_whole = false;  ///< Every one of its nodes would take a write.
  };

  virtual ~Register() = default;

  virtual void get(std::string key, std::function<void(Result<Value>)> done) = 0;
  /// Puts the value only if the key still has the expected one. Says whether the key then has the value, so that a
  /// request which is repeated on its way does not lose to itself.
  virtual void swap(std::string key, Value expected, Bytes value, std::function<void(Result<bool>)> done) = 0;

  /// As a look found it within the last few seconds, or soon after a call that ended otherwise.
  [[nodiscard]] virtual Condition condition() const = 0;
};

/// A chunk of a store's file that does not fit its checksum.
struct Flaw {
  std::string name;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;

  bool operator==(const Flaw&) const = default;
};

struct Flaws {
  std::vector<Flaw> chunks;
  /// Its journal is sound, so the store could go on without those.
  bool has_sound_records = false;
};

/// The layer above, which keeps a store for each shard that this member owns.
class Host {
 public:
  virtual ~Host() = default;

  /// Opens the shard's store, and shows nothing of it yet. The store must use this runtime and this disk alone, and
  /// `offload` all its disk work as Work::kDisk, its first reading too. A job that syncs is then done only once both
  /// holders have synced, so the store needs no other rule. Both last until `close`, after which no job is done.
  /// `briefing` is the last owner's, or empty. Unlike all else here, `done` may come at once.
  virtual void open(ShardId shard, Runtime& runtime, store::DiskPtr disk, ByteView briefing,
                    std::function<void(Status)> done) = 0;
  /// The open store may be used. This comes again with each new term that keeps the store open.
  virtual void on_serving(ShardId shard, const Term& term) = 0;
  /// Closing the store now would cut off a request that cannot be made again. A move that is in no hurry then waits.
  [[nodiscard]] virtual bool is_busy(ShardId shard) const = 0;
  /// Comes before each heartbeat. What the host says of its stores may be as old as the call before.
  virtual void look_at_stores() {}
  /// What the open store has learned from its peers, and its next owner should know (rule 12). It is at least as
  /// new as the store's last job.
  [[nodiscard]] virtual Bytes briefing(ShardId shard) const = 0;
  /// This member's relays do not meet the cut condition of one of the shard's sessions.
  [[nodiscard]] virtual bool has_cut_off_peer(ShardId shard) const = 0;
  /// The shards that have sessions, all of which meet the cut condition on the map without these relays.
  [[nodiscard]] virtual std::vector<ShardId> shards_carried_without(const std::vector<NodeId>& relays) = 0;
  /// Set if a peer of one of the open stores refuses it, since it has heard of a later takeover. It is the latest era
  /// that such a peer has named, or zero.
  [[nodiscard]] virtual std::optional<uint64_t> fencing_era() const = 0;
  /// Formats since 0.4.1 are numbered from 1. These are the newest that the open store has, and that this release
  /// reads.
  [[nodiscard]] virtual uint64_t store_format(ShardId shard) const = 0;
  [[nodiscard]] virtual uint64_t newest_store_format() const = 0;
  /// Of the batches in the open store, which will give their space back in time.
  [[nodiscard]] virtual uint64_t batch_bytes(ShardId shard) const = 0;
  /// Of all the open stores.
  [[nodiscard]] virtual store::RoomUse room_use() const = 0;
  [[nodiscard]] virtual store::Yield yield(ShardId shard) const = 0;
  /// For an open store, with each heartbeat that is sent or heard. Its limit holds for all that `room_use` has yet to
  /// count.
  virtual void set_grant(ShardId shard, const store::Grant& grant) = 0;
  /// Reads the store, which may be open or not, but for the batches within `unread`. It does so off the runtime's
  /// thread. `done` is told of any damage.
  virtual void verify(ShardId shard, store::DiskPtr disk, store::SegmentLengths unread,
                      std::function<void(Status)> done) = 0;
  /// The same for all of a copy that may be written meanwhile, at a pace that leaves the disk to others.
  virtual void scrub(ShardId shard, store::DiskPtr disk, std::function<void(Status)> done) = 0;
  /// These two are for a closed store, and run off the runtime's thread. The second needs sound records.
  virtual void find_flaws(store::DiskPtr disk, std::function<void(Flaws)> done) = 0;
  virtual void drop_flaws(store::DiskPtr disk, std::function<void(Status)> done) = 0;
  /// Keeps the uncollected batches of a closed store for the bank's staff, off the runtime's thread. The store is
  /// removed if `done` is told of no failure. One that is not `whole` may be unreadable, and then has nothing to keep.
  virtual void keep_leftovers(store::DiskPtr disk, bool is_whole, std::function<void(Status)> done) = 0;
  [[nodiscard]] virtual bool has_leftovers() const = 0;
  /// What the open store has found wrong with its disk, if anything.
  [[nodiscard]] virtual Status condition(ShardId shard) const = 0;
  /// Ends the store's requests, and destroys it if it has opened. Requests that wait on it are in doubt.
  virtual void close(ShardId shard) = 0;

  /// Runs the task on the runtime's thread. Unlike all else here, a disk job may call it.
  virtual void post(Task task) = 0;

  /// It has heard from its group, and takes part.
  virtual void on_caught_up() = 0;
  /// `Member::owner` may have changed, for some shard.
  virtual void on_owners_changed() = 0;
  /// Anything that the member says may have changed.
  virtual void on_reviewed() {}
  /// For the log.
  virtual void on_event(std::string_view name, std::optional<ShardId> shard, const std::string& detail) = 0;
};

}  // namespace relaymesh::group
