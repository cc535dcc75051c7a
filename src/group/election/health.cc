#include "group/election/health.h"

#include <utility>

namespace relaymesh::group {
namespace {

constexpr Duration kLongestDiskJob = 5s;
/// On a disk that is seen to work.
constexpr Duration kLongestSlowJob = 60s;
constexpr Duration kLongestTimeUnlinked = 3s;
constexpr Duration kSpaceInterval = 1s;
/// The stores stop taking batches well before this, so as a rule another program has taken the space.
constexpr uint64_t kFullBelowBytes = 64 << 20;
constexpr uint64_t kFullUntilBytes = 256 << 20;
/// The stores keep 128 MiB free. A backlog leaves just that, and must not cost a copy. But a disk that would have
/// little more even with no batches on it would stop its group for good.
constexpr uint64_t kCrampedBelowBytes = 192 << 20;
/// No backlog leaves this little.
constexpr uint64_t kTakenBelowBytes = 112 << 20;
/// The space of a batch comes back a little after the batch has gone.
constexpr Duration kLongestTimeCramped = 5s;

}  // namespace

std::string describe(const Health& health) {
  if (health.has_failed) return "its disk has failed, and it needs a restart";
  if (health.is_full) return "its disk is full";
  if (health.is_stalled) return "its disk does not answer";
  if (health.slowness == Slowness::kDisk) return "its disk has been far slower than the others'";
  if (health.slowness == Slowness::kNetwork) return "its network has been too slow for the copies";
  return health.goes_last ? "it reaches fewer relays than another member" : "";
}

HealthWatch::HealthWatch(Runtime& runtime, store::DiskPtr disk, bool was_full)
    : runtime_(runtime),
      disk_(std::move(disk)),
      is_full_(was_full),
      longest_job_(kLongestDiskJob),
      space_timer_(runtime, [this] { measure_space(); }) {
  const uint64_t free_bytes = disk_->free_bytes().value_or(0);
  if (was_full) judge_space(free_at_start_.emplace(free_bytes));
  space_timer_.set_after(kSpaceInterval);
}

void HealthWatch::set_linked(bool is_linked) {
  unlinked_since_ = is_linked ? std::nullopt : std::optional(unlinked_since_.value_or(now()));
}

void HealthWatch::set_pace(Duration last_save, bool is_only_busy) {
  longest_job_ =
      is_only_busy ? kLongestSlowJob : std::clamp(kSavesInAJob * last_save, kLongestDiskJob, kLongestSlowJob);
}

void HealthWatch::set_batch_bytes(std::optional<Batches> bytes) {
  batch_bytes_ = bytes;
  if (!bytes) return;
  lacked_bytes_ = bytes->lacked;
  if (const auto free_bytes = std::exchange(free_at_start_, std::nullopt))
    is_full_ |= *free_bytes < kFullUntilBytes + lacked_bytes_;
}

void HealthWatch::count_as_full() {
  is_full_ = true;
  full_until_ = now() + kLongestTimeCramped;
}

Health HealthWatch::health(Slowness slowness) const {
  const bool is_unlinked = unlinked_since_ && now() - *unlinked_since_ > kLongestTimeUnlinked;
  return {.is_full = is_full_,
          .is_stalled = oldest_job() > longest_job_,
          .goes_last = is_unlinked || slowness != Slowness::kNone,
          .slowness = slowness};
}

void HealthWatch::offload(Work kind, Task job, Task done) {
  if (kind != Work::kDisk) return runtime_.offload(kind, std::move(job), std::move(done));
  runtime_.offload(kind, std::move(job), [jobs = jobs_, began = jobs_->insert(now()), done = std::move(done)] {
    jobs->erase(began);
    done();
  });
}

void HealthWatch::judge_space(uint64_t free_bytes) {
  if (now() < full_until_) return;
  const bool is_cramped =
      free_bytes < kTakenBelowBytes || (batch_bytes_ && free_bytes + batch_bytes_->held < kCrampedBelowBytes);
  cramped_since_ = is_cramped ? std::optional(cramped_since_.value_or(now())) : std::nullopt;
  // The room that it made by giving up its copies would only go to them again.
  const bool stays_full = is_full_ && free_bytes < kFullUntilBytes + lacked_bytes_;
  is_full_ =
      free_bytes < kFullBelowBytes || stays_full || (cramped_since_ && now() - *cramped_since_ >= kLongestTimeCramped);
}

void HealthWatch::measure_space() {
  const auto free_bytes = std::make_shared<store::DiskResult<uint64_t>>();
  offload(
      Work::kDisk, [free_bytes, disk = disk_] { *free_bytes = disk->free_bytes(); }, lifetime_.guard([=, this] {
        // The next write reports a disk that has failed.
        if (*free_bytes) judge_space(**free_bytes);
        space_timer_.set_after(kSpaceInterval);
      }));
}

}  // namespace relaymesh::group
