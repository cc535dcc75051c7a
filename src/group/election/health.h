#pragma once

#include <optional>
#include <set>

#include "base/runtime.h"
#include "group/messages.h"
#include "store/disk.h"

namespace relaymesh::group {

/// The longest disk job, which begins a journal, makes as many syncs as up to this many writes of the pledges.
inline constexpr int kSavesInAJob = 10;

/// Empty if nothing is wrong.
std::string describe(const Health& health);

/// Finds the faults that leave a member's process alive, and its heartbeats punctual. All the member's work goes
/// through it as its runtime, so that it sees a disk job that does not end.
class HealthWatch final : public Runtime {
 public:
  /// Blocks, to measure the disk.
  HealthWatch(Runtime& runtime, store::DiskPtr disk, bool was_full);

  void set_linked(bool is_linked);
  /// A job may take longer on a disk that has lately ended a slow write of the pledges, or `is_only_busy` as in
  /// `SlownessWatch`.
  void set_pace(Duration last_save, bool is_only_busy);
  /// The bytes in the shards that this member has copies of, and in the others that it should have.
  struct Batches {
    uint64_t held = 0;
    uint64_t lacked = 0;
  };
  /// If they are known.
  void set_batch_bytes(std::optional<Batches> bytes);
  [[nodiscard]] Health health(Slowness slowness) const;
  /// The age of the oldest disk job under way.
  [[nodiscard]] Duration oldest_job() const { return jobs_->empty() ? Duration() : now() - *jobs_->begin(); }
  void measure_space_now() { space_timer_.set_within(0ms); }
  /// For the next few seconds, and then for as long as a disk that was full would.
  void count_as_full();

  [[nodiscard]] Instant now() const override { return runtime_.now(); }
  [[nodiscard]] WallTime wall_time() const override { return runtime_.wall_time(); }
  Random& random() override { return runtime_.random(); }
  TimerId schedule(Instant when, Task task) override { return runtime_.schedule(when, std::move(task)); }
  void cancel(TimerId id) override { runtime_.cancel(id); }
  void offload(Work kind, Task job, Task done) override;

 private:
  void measure_space();
  void judge_space(uint64_t free_bytes);

  Runtime& runtime_;
  store::DiskPtr disk_;
  /// When each disk job that is under way began. Their ends may come after this is gone.
  std::shared_ptr<std::multiset<Instant>> jobs_ = std::make_shared<std::multiset<Instant>>();
  Instant full_until_;
  bool is_full_ = false;
  Duration longest_job_;  ///< That is no sign of a hang.
  std::optional<Batches> batch_bytes_;
  uint64_t lacked_bytes_ = 0;  ///< When they were last known.
  /// Of a disk that was full, until it has heard what it lacks.
  std::optional<uint64_t> free_at_start_;
  std::optional<Instant> cramped_since_;
  std::optional<Instant> unlinked_since_;
  Timer space_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
