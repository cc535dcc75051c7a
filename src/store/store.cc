#include "store/store.h"

#include "base/codec.h"
#include "store/checksum.h"

namespace relaymesh::store {
namespace {

constexpr uint64_t kMiB = 1024 * 1024;
/// Fewer bytes than this wait to be written with their group.
constexpr uint64_t kLeastWriteBytes = 2 * kMiB;
/// Beside those being written, so that the next write is ready when one ends.
constexpr uint64_t kFullLaneBytes = 4 * kMiB;
constexpr uint64_t kMostUnsyncedBytes = 128 * kMiB;
constexpr uint64_t kMostRecentBytes = 64 * kMiB;
/// The rest of a huge batch would only push out its own start, and every other batch.
constexpr size_t kMostRecentChunksOfBatch = 16 * kMiB / kChunkBytes;
constexpr uint64_t kLeastJournalWasteBytes = 4 * kMiB;
/// Its snapshot does not hold up the loop for long.
constexpr uint64_t kSmallStateBytes = 32 * kMiB;
/// A commit costs about as much CPU as hashing 300 kB. So one that was shared is followed by the next no sooner than so
/// many times its own length, within these bounds. See journal/one-sync.md.
constexpr int kCommitLengthsInInterval = 3;
constexpr Duration kLeastCommitInterval = 2ms;
constexpr Duration kMostCommitInterval = 15ms;
constexpr Duration kRetryInterval = 250ms;
/// A shorter piece is cheaper to copy than to leave a gap for.
constexpr size_t kLeastInPlaceBytes = 64 * 1024;

/// Where in a page the chunk must start for its longest piece to be written with no copy, if that is worth it.
std::optional<uint32_t> best_start_in_page(const Pieces& chunk) {
  const auto longest = std::ranges::max_element(chunk, {}, &Buffer::size);
  if (longest == chunk.end() || longest->size() < kLeastInPlaceBytes) return std::nullopt;
  return (offset_in_page(longest->data()) - size_of({chunk.begin(), longest})) % kPageBytes;
}

void run_all(std::vector<Task>& tasks) {
  for (const Task& task : std::exchange(tasks, {})) task();
}

void add_once(std::vector<FilePtr>& files, const std::vector<FilePtr>& more) {
  for (const FilePtr& file : more) {
    if (std::ranges::find(files, file) == files.end()) files.push_back(file);
  }
}

DiskResult<Journal> start_journal(Disk& disk, Journaled& state, const JournalPlan& plan) {
  if (Result<Journal> resumed = Journal::resume(disk)) return std::move(*resumed);
  // What was just read may be in the kernel's memory only, after a kill or a failed sync. Writing it again is the
  // one sure way to make it durable.
  RM_TRY(make_durable(disk, state.unproven_chunks()));
  DiskResult<Journal> fresh = plan.create(disk, state.snapshot());
  // The old journal still needs the changes that were made since it was read.
  if (fresh) state.take_changes();
  if (!fresh && fresh.error().is_shortage) {
    if (Result<Journal> old = Journal::reuse(disk)) return std::move(*old);
  }
  return fresh;
}

}  // namespace

JournalPlan::JournalPlan(Runtime& runtime)
    : now(runtime.wall_time()), salt(Reader(runtime.random().array<8>()).fixed<uint64_t>()) {}

DiskResult<Journal> JournalPlan::create(Disk& disk, ByteView snapshot) const {
  return disk.takes_newest_format() ? Journal::create_newest(disk, snapshot, salt)
                                    : Journal::create(disk, snapshot, now);
}

Result<std::unique_ptr<Store>> Store::open(Runtime& runtime, DiskPtr disk, std::shared_ptr<Segments> segments,
                                           Journaled& state, Task on_trouble,
                                           std::shared_ptr<std::atomic<uint64_t>> recent_bytes) {
  RM_ASSIGN(Start start, prepare(*disk, state, JournalPlan(runtime)));
  return std::make_unique<Store>(runtime, std::move(disk), Seat{std::make_shared<Pool>(std::move(segments))},
                                 std::move(start), state, std::move(on_trouble), std::move(recent_bytes));
}

Result<Store::Start> Store::prepare(Disk& disk, Journaled& state, const JournalPlan& plan) {
  DiskResult<Journal> journal = start_journal(disk, state, plan);
  if (!journal && !journal.error().is_read_only) return tl::unexpected<Error>(journal.error());
  RM_ASSIGN(const uint64_t free_bytes, disk.free_bytes());
  return Start{std::move(journal), free_bytes};
}

Store::Store(Runtime& runtime, DiskPtr disk, Seat seat, Start start, Journaled& state, Task on_trouble,
             std::shared_ptr<std::atomic<uint64_t>> recent_bytes)
    : runtime_(runtime),
      disk_(std::move(disk)),
      seat_(std::move(seat)),
      state_(state),
      on_trouble_(std::move(on_trouble)),
      recent_(kMostRecentBytes, std::move(recent_bytes)),
      rough_snapshot_bytes_(state.rough_snapshot_bytes()),
      step_timer_(runtime, [this] { step(); }) {
  pool().note_opening(runtime.now(), start.free_bytes);
  if (!start.journal) {
    fail(start.journal.error());
    return;
  }
  journal_ = std::make_shared<Journal>(std::move(*start.journal));
  journal_bytes_ = journal_->bytes();
  snapshot_bytes_ = journal_->snapshot_bytes();
  pool().note_journal_bytes(0, journal_bytes_);
}

void Store::put(Payload& payload, Pieces chunk, uint64_t checksum) {
  const size_t index = lane_for_chunk();
  const Extent extent = payload.place(in_pool(index), size_of(chunk), checksum,
                                      disk_->writes_in_place() ? best_start_in_page(chunk) : std::nullopt);
  if (!failure_ && payload.extents().size() <= kMostRecentChunksOfBatch) recent_.add(extent, chunk);
  enqueue(index, extent, std::move(chunk));
}

PayloadPtr Store::put_whole(size_t lane, const Buffer& bytes) {
  const std::shared_ptr<Payload> payload = new_payload();
  for (size_t at = 0; at < bytes.size(); at += kChunkBytes) {
    const Buffer chunk = bytes.slice(at, std::min(kChunkBytes, bytes.size() - at));
    enqueue(lane, payload->place(in_pool(lane), chunk.size(), checksum(chunk.view())), {chunk});
  }
  return payload;
}

void Store::enqueue(size_t index, const Extent& extent, Pieces chunk) {
  if (failure_) return;
  pool().note_put(extent.size);
  const std::optional<uint64_t> spare = extent.offset == 0 ? pool().take_spare() : std::nullopt;
  Lane& lane = lanes_.at(index);
  lane.add({extent, std::move(chunk), spare, index >= kLastingLane});
  if (!lane.writing() && lane.queued_bytes() >= kLeastWriteBytes) step_timer_.set_within(0us);
}

/// Each lane in use costs a commit another sync, so a later one takes only what the earlier cannot keep up with.
size_t Store::lane_for_chunk() const {
  const auto lanes = std::span(lanes_).first(kLastingLane);
  const auto lane = std::ranges::find_if(lanes, [](const Lane& one) { return one.queued_bytes() < kFullLaneBytes; });
  return (lane != lanes.end() ? lane : std::ranges::min_element(lanes, {}, &Lane::queued_bytes)) - lanes.begin();
}

void Store::when_durable(Task task, Duration patience) {
  durable_tasks_.push_back(std::move(task));
  commit_wanted_ = std::min(commit_wanted_, runtime_.now() + patience);
  if (patience == Duration() && asked_ == Asked::kInOneTurn) asked_ = Asked::kInSeveralTurns;
  if (patience == Duration() && asked_ == Asked::kNever) {
    asked_ = Asked::kInThisTurn;
    turn_timer_.set_within(0us);
  }
  if (!group_ || failure_) step_timer_.set_by(commit_due());
}

void Store::hurry() {
  if (durable_tasks_.empty()) return;
  is_hurried_ = true;
  if (!group_) step_timer_.set_within(0us);
}

void Store::take_snapshot_soon() {
  is_snapshot_asked_for_ = true;
  when_durable([] {});
}

bool Store::crowded() const {
  if (failure_) return false;
  return lanes_.at(lane_for_chunk()).queued_bytes() >= kFullLaneBytes ||
         (unclaimed_bytes() < kReserveBytes / 4 && !is_full());
}

bool Store::is_full() const { return unclaimed_bytes() + returning_bytes() < kReserveBytes / 2; }

uint64_t Store::free_bytes() const {
  const uint64_t bytes = pool().free_bytes();
  return bytes - std::min(bytes, disk_->aside_bytes());
}

uint64_t Store::journal_room_bytes() const {
  return 2 * (journal_bytes_ + Journal::kReservedBytes) + reserve_bytes(journal_bytes_) - kReserveBytes;
}

uint64_t Store::most_room_bytes() const { return std::max(disk_->size_bytes(), kReserveBytes) - kReserveBytes; }

void Store::read(PayloadPtr payload, std::vector<Extent> extents, std::function<void(Pieces)> done) {
  auto chunks = std::make_shared<Pieces>();
  run_read(
      [chunks, extents = std::move(extents), disk = disk_]() -> DiskStatus {
        RM_ASSIGN(*chunks, read_each_chunk(*disk, extents));
        return {};
      },
      [chunks, done = std::move(done)](bool) { done(std::move(*chunks)); }, std::move(payload));
}

void Store::run_read(std::function<DiskStatus()> job, std::function<void(bool)> done, PayloadPtr payload) {
  const auto held = being_read_.insert(being_read_.end(), std::move(payload));
  persist(
      std::make_shared<decltype(job)>(std::move(job)),
      [this, held, done = std::move(done)](const DiskStatus& status) {
        being_read_.erase(held);
        if (!status) fail_to_read(status.error());
        done(status.has_value());
      },
      false);
}

void Store::step() {
  if (failure_) {
    if (group_) run_all(group_->tasks);
    run_all(durable_tasks_);
    run_all(uncrowded_tasks_);
    return;
  }
  const uint64_t unsynced_bytes = written_bytes_ - synced_bytes_;
  if (!group_ && unsynced_bytes >= kMostUnsyncedBytes / 2) commit_wanted_ = runtime_.now();
  if (!group_ && commit_wanted_ != Instant::max()) {
    if (is_hurried_ || runtime_.now() >= commit_due()) close_group();
    if (!group_) step_timer_.set_by(commit_due());
  }
  if (group_ && !group_->syncing) sync_group();
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const bool worth_writing =
        lanes_.at(lane).queued_bytes() >= kLeastWriteBytes && unsynced_bytes < kMostUnsyncedBytes;
    if (!lanes_.at(lane).writing() && (group_awaits(lane) || worth_writing)) write_chunks(lane);
  }
  if (!crowded()) run_all(uncrowded_tasks_);
}

bool Store::wants_snapshot() const {
  if (journal_->is_of_older_version()) return true;
  if ((is_snapshot_asked_for_ || !journal_->has_twin()) &&
      unclaimed_bytes() > kLeastJournalWasteBytes + 2 * journal_bytes_)
    return true;
  if (journal_bytes_ <= kLeastJournalWasteBytes || unclaimed_bytes() <= journal_bytes_) return false;
  const uint64_t rough_bytes = state_.rough_snapshot_bytes();
  // The rough size leaves out the extents of large batches, so the last snapshot's true size counts too, unless most
  // of the state has gone since.
  const bool has_grown = journal_bytes_ > kLeastJournalWasteBytes + 2 * snapshot_bytes_;
  return journal_bytes_ > 3 * rough_bytes &&
         (has_grown || (rough_bytes < kSmallStateBytes && 2 * rough_bytes < rough_snapshot_bytes_));
}

void Store::close_group() {
  Group group{.records = state_.take_changes(), .tasks = std::exchange(durable_tasks_, {})};
  if (std::exchange(asked_, Asked::kNever) == Asked::kInSeveralTurns) group.shared_since = runtime_.now();
  turn_timer_.cancel();
  is_hurried_ = false;
  commit_wanted_ = Instant::max();
  std::ranges::transform(lanes_, group.needs_written_bytes.begin(), &Lane::added_bytes);
  if (wants_snapshot()) {
    rough_snapshot_bytes_ = state_.rough_snapshot_bytes();
    group.records = state_.snapshot();
    group.is_snapshot = true;
    is_snapshot_asked_for_ = false;
  }
  if (!group.records.empty()) ++commits_;
  group_ = std::move(group);
}

bool Store::group_awaits(size_t lane) const {
  return group_ && group_->needs_written_bytes.at(lane) > lanes_.at(lane).written_bytes();
}

std::shared_ptr<Lane::Write> Store::begin_write(size_t lane) {
  // A page that is written again may be torn, which only a second copy can afford.
  if (lane != kDuplicatesLane) pool().segments()->align(in_pool(lane));
  return lanes_.at(lane).begin_write();
}

void Store::end_write(size_t lane, Lane::Write& write) {
  const uint64_t before = lanes_.at(lane).written_bytes();
  lanes_.at(lane).end_write(write);
  const uint64_t bytes = lanes_.at(lane).written_bytes() - before;
  written_bytes_ += bytes;
  pool().note_free_bytes(write.free_bytes());
  pool().note_written(bytes);
}

void Store::write_chunks(size_t lane) {
  const auto write = begin_write(lane);
  run([write, disk = disk_] { return write->run(*disk); },
      [this, lane, write] {
        end_write(lane, *write);
        add_once(unsynced_files_, write->touched());
        step();
      });
}

void Store::sync_group() {
  RM_CHECK(group_.has_value());
  for (size_t lane = 1; lane < kLanes; ++lane) {
    if (group_awaits(lane)) return;
  }
  Group& group = *group_;
  Lane& lane = lanes_[0];
  // A short write is done by the job that syncs it, which saves a trip between threads.
  if (group_awaits(0) && (lane.writing() || lane.queued_bytes() >= kLeastWriteBytes)) return;
  const bool writes = group_awaits(0);
  const uint64_t through = written_bytes_ + (writes ? lane.queued_bytes() : 0);
  const std::shared_ptr<Lane::Write> write = writes ? begin_write(0) : nullptr;
  group.syncing = true;
  run(
      [write, files = std::exchange(unsynced_files_, {}), records = std::move(group.records), journal = journal_,
       disk = disk_,
       plan = group.is_snapshot ? std::optional(JournalPlan(runtime_)) : std::nullopt]() mutable -> DiskStatus {
        if (write) {
          RM_TRY(write->run(*disk));
          add_once(files, write->touched());
        }
        if (!plan && !records.empty()) return journal->append(records, *disk, files);
        if (!files.empty()) RM_TRY(disk->commit(files, {}));
        files.clear();
        if (!plan) return {};
        return plan->create(*disk, records).map([&](Journal fresh) { *journal = std::move(fresh); });
      },
      [this, write, through] {
        if (write) end_write(0, *write);
        synced_bytes_ = through;
        finish_group();
      });
}

void Store::finish_group() {
  Group group = std::exchange(group_, std::nullopt).value_or(Group{});
  pool().note_journal_bytes(std::exchange(journal_bytes_, journal_->bytes()), journal_->bytes());
  if (group.is_snapshot) snapshot_bytes_ = journal_bytes_;
  if (const std::optional<Instant> since = group.shared_since) {
    next_group_ = *since + std::clamp<Duration>(kCommitLengthsInInterval * (runtime_.now() - *since),
                                                kLeastCommitInterval, kMostCommitInterval);
  }
  step();
  run_all(group.tasks);
}

void Store::tidy() {
  if (tidying_ || failure_) return;
  tidying_ = true;
  const bool is_awaited = pool().join_sweep(seat_.number, runtime_.now());
  // The records that let go of the sweep's space are synced before it is removed.
  when_durable([this, is_awaited] {
    if (failure_) return;
    for (size_t lane = 0; lane < kLanes; ++lane) {
      if (!pool().segments()->has_open_segment(in_pool(lane))) lanes_.at(lane).close_if_idle();
    }
    const auto garbage =
        std::make_shared<Garbage>(is_awaited ? pool().finish_sweep(seat_.number, runtime_.now()) : Garbage{});
    auto free_bytes = std::make_shared<uint64_t>();
    run(
        [garbage, free_bytes, disk = disk_]() -> DiskStatus {
          RM_TRY(garbage->remove_from(*disk));
          RM_ASSIGN(*free_bytes, disk->free_bytes());
          return {};
        },
        [this, garbage, free_bytes] {
          tidying_ = false;
          pool().note_free_bytes(*free_bytes);
          pool().note_removed(*garbage);
          step();
        });
  });
}

void Store::run(std::function<DiskStatus()> job, Task done) {
  persist(
      std::make_shared<decltype(job)>(std::move(job)),
      [this, done = std::move(done)](const DiskStatus& status) {
        if (!status) fail(status.error());
        if (!failure_) done();
      },
      false);
}

void Store::persist(std::shared_ptr<std::function<DiskStatus()>> job, std::function<void(DiskStatus)> done,
                    bool is_retry) {
  auto status = std::make_shared<DiskStatus>();
  runtime_.offload(
      Work::kDisk, [status, job] { *status = (*job)(); },
      lifetime_.guard([this, status, job, is_retry, done = std::move(done)] {
        if (*status || !status->error().is_shortage) {
          if (is_retry && --retrying_jobs_ == 0) {
            shortage_.reset();
            on_trouble_();
          }
          return done(*status);
        }
        if (!is_retry && retrying_jobs_++ == 0) {
          shortage_ = status->error().message;
          on_trouble_();
        }
        runtime_.schedule(runtime_.now() + kRetryInterval,
                          lifetime_.guard([this, job, done] { persist(job, done, true); }));
      }));
}

void Store::fail_to_read(const Error& error) { fail({fmt::format("{}. {}", error.message, kDamageAdvice)}); }

void Store::fail(const Error& error) {
  if (failure_) return;
  failure_ = error.message;
  for (Lane& lane : lanes_) lane.drop_queued();
  when_durable(on_trouble_);
}

}  // namespace relaymesh::store
