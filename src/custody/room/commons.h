#pragma once

#include <mutex>

#include "custody/room/idle_parts.h"
#include "custody/room/oldest_copies.h"
#include "custody/room/peers_disks.h"
#include "protocol/shared_budget.h"

// What stores share: `Budgets` with all those of their process, and `Commons` with those of their loop.

namespace relaymesh::custody {

/// What only a walk through one loop's books can find. Its loop tells the others at each tick.
struct LoopFindings {
  bool receives = false;
  /// Of names, vaults and journals.
  uint64_t lasting_bytes = 0;
  uint64_t large_first_batches = 0;
  /// By side, when the oldest retained copy was collected.
  std::array<Instant, 2> oldest_copy{Instant::max(), Instant::max()};
};

/// Thread-safe.
struct Budgets {
  std::shared_ptr<BothTotals> totals = std::make_shared<BothTotals>();
  std::atomic<uint64_t> stores = 0;
  /// Given room and not yet put in a store, in every intake together.
  std::atomic<uint64_t> promised_bytes = 0;
  /// By side, the retained bytes that count as gone, since a loop has been asked to let go of them.
  std::array<std::atomic<uint64_t>, 2> owed_bytes{};
  /// As in `Custody::set_lasting_file_bytes`.
  std::atomic<uint64_t> lasting_file_bytes = 0;
  std::shared_ptr<std::atomic<uint64_t>> recent_bytes = std::make_shared<std::atomic<uint64_t>>();
  /// In every intake together.
  std::atomic<uint64_t> unhashed_bytes = 0;
  /// In every download together.
  std::atomic<uint64_t> chunks_ahead = 0;
  /// As in `protocol::Demultiplexer`.
  protocol::SharedBudget parking{256 << 20, 0};
  PeersDisks peers_disks;
  IdleParts idle_parts;
  /// When the next answer that carries names or bytes may go, to any peer.
  std::atomic<Instant> next_answer_at;
  /// Covers a check of room, the copies that give way, and the taking of that room.
  std::mutex admission;
  /// Covers `taken_bytes` and the look at a limit on them. No other lock is taken under it.
  std::mutex granting;
  uint64_t taken_bytes = 0;  ///< By all `Commons`.

  struct Loop {
    std::weak_ptr<Commons> commons;
    std::function<void(Task)> post;
    LoopFindings findings;
  };
  /// Covers `loops`. No other lock is taken under it, but for that of a loop's queue.
  std::mutex mutex;
  std::map<const Commons*, Loop> loops;
  std::atomic<uint64_t> changes_of_loops = 0;
};

/// It belongs to one thread.
struct Commons {
  explicit Commons(std::shared_ptr<Budgets> budgets) : budgets(std::move(budgets)) {}
  Commons(const Commons&) = delete;
  Commons& operator=(const Commons&) = delete;
  ~Commons();

  void publish(const LoopFindings& own) const;
  /// The other loops' findings together.
  const LoopFindings& elsewhere();
  /// Runs the task on the loop with the oldest copy of that side, of those that are not `passed`. False if none is
  /// left.
  bool post_to_oldest(Side side, const std::set<const Commons*>& passed,
                      const std::function<void(Commons&)>& task) const;

  const std::shared_ptr<Budgets> budgets;
  /// Whether it is made to be one of several.
  bool has_other_loops = false;
  /// Empty unless it is a member of a group.
  Task ask_for_room;
  std::vector<StoreContext*> stores;
  /// Of the promised bytes, and since the start, what the members' disks have granted.
  uint64_t granted_bytes = 0;
  uint64_t taken_bytes = 0;
  /// What each batch that waits for a grant lacks.
  std::multiset<uint64_t> requests;
  /// By side.
  std::array<OldestCopies, 2> oldest{OldestCopies(Side::kOutbox), OldestCopies(Side::kInbox)};

 private:
  LoopFindings elsewhere_;
  uint64_t changes_seen_ = 0;
};

}  // namespace relaymesh::custody
