#pragma once

#include <set>

#include "group/context.h"
#include "group/replication/position_file.h"
#include "group/replication/settled.h"

namespace relaymesh::group {

/// One member's files of one shard's store, and their position. The position is synced after every sync of the store,
/// so of two copies that have been through a restart, the one that is further on lacks nothing that the other had
/// synced. A follower's copy counts for nothing after a restart, so it makes no sync until it is to be a holder's.
class Copy {
 public:
  /// A new and empty one.
  Copy(MemberContext& context, ShardId shard, Position position);
  /// One that an earlier process left. Blocks. Null if its position or its store is missing.
  static std::unique_ptr<Copy> find(MemberContext& context, ShardId shard, uint64_t id);

  /// Blocks. Whether it has a position, and none of the files that were written up to there.
  static bool has_lost_its_store(const store::DiskPtr& disk, ShardId shard, uint64_t id);

  /// Every file of a copy starts with this.
  static std::string prefix(ShardId shard, uint64_t id);
  static store::DiskPtr folder(const store::DiskPtr& disk, ShardId shard, uint64_t id);
  /// Blocks. Syncs all that a new copy holds, and its position.
  static store::DiskStatus seal(const store::DiskPtr& disk, ShardId shard, uint64_t id, Position position);

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] store::DiskPtr folder() const;
  [[nodiscard]] std::shared_ptr<PositionFile> position_file() const;
  [[nodiscard]] Place place() const { return {tenure_, log.tip()}; }
  /// From here on it takes that tenure's operations.
  void begin_tenure(uint64_t tenure);
  /// Its files have changed outside the log, which so leads on from no other copy.
  void forget_tenures();
  /// Whether the log brings a copy at that place level with this one.
  [[nodiscard]] bool leads_on_from(const Place& other) const;
  /// Every operation up to here has been made, and every sync among them has been followed by that of the position.
  [[nodiscard]] Position settled() const { return settled_; }
  [[nodiscard]] uint64_t free_bytes() const { return free_bytes_; }
  [[nodiscard]] uint64_t size_bytes() const { return size_bytes_; }
  [[nodiscard]] bool is_idle() const { return queue_.is_idle(); }

  /// This process wrote or compared all of it, so `finish` leaves nothing that a power loss could take.
  [[nodiscard]] bool is_own_work() const { return is_own_work_; }

  /// Makes the operations, and then the filling, which is no part of the log. `done` may give way to the next call's.
  void apply(std::vector<Operation> operations, std::vector<Operation> filling, Task done);
  /// Takes the operations of the owner's store, which has made those before `made`, and has itself synced the position
  /// `marked`. `done` comes if the copy must sync for that.
  void note(std::vector<Operation> operations, Position made, Position marked, Task done);
  /// Starts again as a new copy at that position would with this first filling, but each file that it has of those
  /// keeps its bytes until it has been compared. Nothing on disk changes before the task that it returns has run.
  [[nodiscard]] Task begin_mending(Position position, const std::vector<Operation>& creations);
  /// For a new one, in place of its first filling. It is then mended, and the old one, which is idle, stays as it is.
  void borrow_from(const Copy& old, const std::vector<Operation>& creations);
  /// Once the old one is no longer the member's, on disk.
  void keep_what_is_borrowed();
  void compare(DigestComparison comparison, std::function<void(Difference)> done);
  /// Those that differed. A filling or an adoption shows that the owner vouches for its own.
  void clear_stale_parts();
  /// `done` comes once the copy is fit to be stamped. Unless a store has it open, all of it is synced by then.
  void finish(bool is_open, Task done);
  /// For a follower in that term, several times a second. Now and then it syncs the segments, and notes how far.
  void settle_segments(const Term& term);
  void note_damage(ShardId shard, const Error& error);
  /// Only once it can no longer count (rule 7).
  void stop_syncing() { is_sealed_ = false; }
  /// Removes its files, after the job that is running. The others are dropped.
  static void erase(std::unique_ptr<Copy> copy);

  Log log;
  bool is_live = false;
  bool is_damaged = false;
  Bytes briefing;                 ///< From the store's latest owner. It is never on disk (rule 12).
  SyncedSegments synced;          ///< As far as it knows.
  Settled found_settled;          ///< As an earlier process noted it, until the copy is changed.
  bool is_partly_unread = false;  ///< Its last mending trusted that.

 private:
  class Files;
  Copy(MemberContext& context, ShardId shard, uint64_t id, Position position);
  struct Step;
  /// Keeps `unsynced_` up with an operation that is made.
  void track(const Operation& operation);
  /// Later operations come after it.
  void add_job(DiskQueue::Job job, Task done);
  void settle(std::vector<Operation> to_make, bool moves_mark, Task done);

  MemberContext& context_;
  uint64_t id_;
  std::shared_ptr<Files> files_;  ///< Used by one job at a time.
  DiskQueue queue_;
  uint64_t tenure_ = 0;       ///< Zero after a restart.
  std::deque<Place> former_;  ///< Where it left each of the last few.
  Position made_;             ///< Once the queue is through.
  Position settled_;
  std::deque<Position> unmarked_;    ///< After each of the owner's operations that marks, until it is made.
  std::set<std::string> unsynced_;   ///< Files of the store.
  std::shared_ptr<Step> last_step_;  ///< If it is the last job in the queue.
  uint64_t free_bytes_ = UINT64_MAX;
  uint64_t size_bytes_ = UINT64_MAX;
  /// Of the last `Settled` that it wrote.
  struct {
    Term term;
    Position position = 0;
    Instant at;
  } noted_;
  bool has_compared_ = false;  ///< Since its last filling.
  bool is_sealed_ = false;
  bool is_own_work_ = true;
};

}  // namespace relaymesh::group
