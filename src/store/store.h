#pragma once

#include <list>

#include "base/runtime.h"
#include "store/journal.h"
#include "store/lane.h"
#include "store/pool.h"
#include "store/recent_chunks.h"
#include "store/shared_room.h"

namespace relaymesh::store {

/// The state that the journal keeps. The store does not look inside its records.
class Journaled {
 public:
  virtual ~Journaled() = default;

  /// The records of all changes since the last call.
  virtual Bytes take_changes() = 0;
  /// Records that rebuild the present state.
  [[nodiscard]] virtual Bytes snapshot() const = 0;
  [[nodiscard]] virtual uint64_t rough_snapshot_bytes() const = 0;
  /// Of the journal that it was read from.
  [[nodiscard]] virtual std::span<const Extent> unproven_chunks() const { return {}; }
};

/// A journal that is to be written on any thread.
struct JournalPlan {
  explicit JournalPlan(Runtime& runtime);

  /// Blocks.
  [[nodiscard]] DiskResult<Journal> create(Disk& disk, ByteView snapshot) const;

  WallTime now;
  uint64_t salt;
};

/// Writes chunks and changes off the runtime's thread, and syncs them in groups. No record counts without the chunks
/// that it refers to. Work that meets a shortage is tried until it succeeds, and any other failure is final.
/// No call calls back before it returns.
class Store {
 public:
  /// Blocks. `segments` holds what `state` refers to, and is surveyed. `on_trouble` follows a failure, and the start
  /// and end of a shortage. Stores that share `recent_bytes` share the memory for chunks that were put lately.
  /// On a read-only disk it opens as a store that has failed, so that what it holds can be read.
  static Result<std::unique_ptr<Store>> open(
      Runtime& runtime, DiskPtr disk, std::shared_ptr<Segments> segments, Journaled& state, Task on_trouble,
      std::shared_ptr<std::atomic<uint64_t>> recent_bytes = std::make_shared<std::atomic<uint64_t>>());
  /// The same in two steps. Only the first blocks, and it may be on any thread.
  struct Start {
    /// Fails only if the disk is read-only.
    DiskResult<Journal> journal;
    uint64_t free_bytes = 0;
  };
  static Result<Start> prepare(Disk& disk, Journaled& state, const JournalPlan& plan);
  Store(Runtime& runtime, DiskPtr disk, Seat seat, Start start, Journaled& state, Task on_trouble,
        std::shared_ptr<std::atomic<uint64_t>> recent_bytes);

  [[nodiscard]] const Seat& seat() const { return seat_; }
  [[nodiscard]] std::shared_ptr<Payload> new_payload() const { return std::make_shared<Payload>(pool().segments()); }
  void put(Payload& payload, Pieces chunk, uint64_t checksum);
  /// For bytes that will stay long, and be read through the page cache.
  PayloadPtr put_lasting(const Buffer& bytes) { return put_whole(kLastingLane, bytes); }
  /// The same, in other files.
  PayloadPtr put_duplicate(const Buffer& bytes) { return put_whole(kDuplicatesLane, bytes); }
  /// Runs once every chunk and change so far is synced, or the store has failed. Tasks run in order. With
  /// `patience`, it waits up to that long to share a commit that something else asks for.
  void when_durable(Task task, Duration patience = {});
  /// The commit that has been asked for skips the batching delay, and waits only for the one that is under way.
  void hurry();

  /// For changes that have no records. It waits until the disk has room.
  void take_snapshot_soon();

  /// Whoever puts chunks waits while too many are unwritten, or space that was let go of must first come back.
  [[nodiscard]] bool crowded() const;
  void when_uncrowded(Task task) { uncrowded_tasks_.push_back(std::move(task)); }
  /// What may still be put before the disk is as full as it should get. Released chunks count as gone. This and the
  /// other amounts of the disk are those of the whole pool.
  [[nodiscard]] uint64_t room_bytes() const { return pool().room_bytes(); }
  /// Of those, what the file system does not yet show as free.
  [[nodiscard]] uint64_t returning_bytes() const { return pool().returning_bytes(); }
  /// What `room_bytes` would be if the disk were empty.
  [[nodiscard]] uint64_t most_room_bytes() const;
  /// What the journal takes of that.
  [[nodiscard]] uint64_t journal_room_bytes() const;
  /// Whether so little is left that even chunks which were given room should wait.
  [[nodiscard]] bool is_full() const;
  /// Put, and not yet written.
  [[nodiscard]] uint64_t unwritten_bytes() const { return pool().unwritten_bytes(); }

  /// A chunk that was put lately is still in memory for its first reader. Otherwise this is empty, and a job
  /// reads the chunk from `disk()`.
  Pieces take_recent(const Extent& extent) { return recent_.take(extent); }
  [[nodiscard]] const DiskPtr& disk() const { return disk_; }
  /// Reads some of its synced chunks from the disk, a piece for each. If it cannot, the store fails, and there are no
  /// pieces.
  void read(PayloadPtr payload, std::vector<Extent> extents, std::function<void(Pieces)> done);

  /// Offloads a job that reads from `disk()`, and that may be run again. `done` is told whether it succeeded.
  /// `payload` stays on the disk until then.
  void run_read(std::function<DiskStatus()> job, std::function<void(bool)> done, PayloadPtr payload = nullptr);

  /// Syncs changes that nobody waits for, and gives unused space back. To be called every second or so.
  void tidy();

  /// A disk that cannot give back what it synced has failed too.
  void fail_to_read(const Error& error);
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }
  /// What some work is waiting for, while any is.
  [[nodiscard]] const std::optional<std::string>& shortage() const { return shortage_; }
  [[nodiscard]] uint64_t journal_bytes() const { return journal_bytes_; }
  /// As the file system shows them.
  [[nodiscard]] uint64_t free_bytes() const;
  [[nodiscard]] uint64_t commits() const { return commits_; }

 private:
  /// What one commit makes durable.
  struct Group {
    Bytes records;
    bool is_snapshot = false;
    std::array<uint64_t, kLanes> needs_written_bytes{};
    /// Set if it was asked for at several times, so that waiting may gather more for the next.
    std::optional<Instant> shared_since;
    std::vector<Task> tasks;
    bool syncing = false;
  };

  [[nodiscard]] Pool& pool() const { return *seat_.pool; }
  /// What the segments call one of this store's lanes.
  [[nodiscard]] size_t in_pool(size_t lane) const { return seat_.number * kLanes + lane; }
  void fail(const Error& error);
  PayloadPtr put_whole(size_t lane, const Buffer& bytes);
  void enqueue(size_t lane, const Extent& extent, Pieces chunk);
  void step();
  [[nodiscard]] Instant commit_due() const { return std::max(next_group_, commit_wanted_); }
  [[nodiscard]] bool wants_snapshot() const;
  void close_group();
  [[nodiscard]] size_t lane_for_chunk() const;
  [[nodiscard]] bool group_awaits(size_t lane) const;
  std::shared_ptr<Lane::Write> begin_write(size_t lane);
  void end_write(size_t lane, Lane::Write& write);
  void write_chunks(size_t lane);
  /// Starts the group's sync, unless it must wait for writes.
  void sync_group();
  void finish_group();
  /// Offloads `job`. Then runs `done`, or fails the store.
  void run(std::function<DiskStatus()> job, Task done);
  /// Offloads `job` until it ends in anything but a shortage.
  void persist(std::shared_ptr<std::function<DiskStatus()>> job, std::function<void(DiskStatus)> done, bool is_retry);
  /// Free once all that is queued has been written.
  [[nodiscard]] uint64_t unclaimed_bytes() const { return pool().unclaimed_bytes(); }

  Runtime& runtime_;
  DiskPtr disk_;
  Seat seat_;
  Journaled& state_;
  Task on_trouble_;
  std::optional<std::string> failure_;
  std::optional<std::string> shortage_;
  size_t retrying_jobs_ = 0;

  /// Used by one job at a time. Null if the disk was read-only at the start.
  std::shared_ptr<Journal> journal_;

  std::array<Lane, kLanes> lanes_;
  std::vector<FilePtr> unsynced_files_;
  // Since the start.
  uint64_t written_bytes_ = 0;
  uint64_t synced_bytes_ = 0;

  std::vector<Task> durable_tasks_;
  /// When the least patient of those wants its commit.
  Instant commit_wanted_ = Instant::max();
  bool is_hurried_ = false;
  /// In how many turns of the loop those with no patience came. One request may ask several times.
  enum class Asked : uint8_t { kNever, kInThisTurn, kInOneTurn, kInSeveralTurns };
  Asked asked_ = Asked::kNever;
  Timer turn_timer_{runtime_, [this] { asked_ = Asked::kInOneTurn; }};
  std::vector<Task> uncrowded_tasks_;
  std::optional<Group> group_;
  Instant next_group_;

  RecentChunks recent_;
  /// Kept here, since a payload must be let go of on this thread.
  std::list<PayloadPtr> being_read_;

  uint64_t journal_bytes_ = 0;
  uint64_t snapshot_bytes_ = 0;
  /// What the state said of its size then.
  uint64_t rough_snapshot_bytes_ = 0;
  uint64_t commits_ = 0;
  bool is_snapshot_asked_for_ = false;
  bool tidying_ = false;

  Timer step_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::store
