#include "group/health.h"

namespace relaymesh::group {
namespace {

constexpr Duration kLongestDiskJob = 5s;
constexpr Duration kLongestTimeUnlinked = 3s;
constexpr Duration kSpaceInterval = 1s;
/// The stores stop taking batches well before this, so as a rule another program has taken the space.
constexpr uint64_t kFullBelowBytes = 64 << 20;
constexpr uint64_t kFullUntilBytes = 256 << 20;

}  // namespace

HealthWatch::HealthWatch(Runtime& runtime, store::DiskPtr disk)
    : runtime_(runtime), disk_(std::move(disk)), space_timer_(runtime, [this] { measure_space(); }) {
  space_timer_.set_after(kSpaceInterval);
}

void HealthWatch::set_linked(bool is_linked) {
  unlinked_since_ = is_linked ? std::nullopt : std::optional(unlinked_since_.value_or(now()));
}

Health HealthWatch::health() const {
  return {.is_full = is_full_,
          .is_stalled = !jobs_->empty() && now() - *jobs_->begin() > kLongestDiskJob,
          .is_unlinked = unlinked_since_ && now() - *unlinked_since_ > kLongestTimeUnlinked};
}

void HealthWatch::offload(Work kind, Task job, Task done) {
  if (kind != Work::kDisk) return runtime_.offload(kind, std::move(job), std::move(done));
  runtime_.offload(kind, std::move(job), [jobs = jobs_, began = jobs_->insert(now()), done = std::move(done)] {
    jobs->erase(began);
    done();
  });
}

void HealthWatch::measure_space() {
  const auto free_bytes = std::make_shared<store::DiskResult<uint64_t>>();
  offload(
      Work::kDisk, [free_bytes, disk = disk_] { *free_bytes = disk->free_bytes(); }, lifetime_.guard([=, this] {
        // The next write reports a disk that has failed.
        if (*free_bytes) is_full_ = **free_bytes < (is_full_ ? kFullUntilBytes : kFullBelowBytes);
        space_timer_.set_after(kSpaceInterval);
      }));
}

}  // namespace relaymesh::group
