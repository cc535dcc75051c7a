#include "store/store.h"

namespace relaymesh::store {
namespace {

constexpr uint64_t kMiB = 1024 * 1024;
/// Fewer bytes than this wait to be written with their group.
constexpr uint64_t kLeastWriteBytes = 2 * kMiB;
/// Beside those being written, so that the next write is ready when one ends.
constexpr uint64_t kMostQueuedBytes = 8 * kMiB;
constexpr uint64_t kMostUnsyncedBytes = 128 * kMiB;
constexpr uint64_t kMostRecentBytes = 64 * kMiB;
/// The rest of a huge batch would only push out its own start, and every other batch.
constexpr size_t kMostRecentChunksOfBatch = 16 * kMiB / kChunkBytes;
/// Left free, with the size of the journal, so that a filling disk refuses batches before a write fails.
constexpr uint64_t kReserveBytes = 128 * kMiB;
constexpr uint64_t kLeastJournalWasteBytes = 4 * kMiB;
/// A commit costs about as much CPU as hashing half a megabyte, so a busy store gathers more into each.
constexpr Duration kLeastCommitInterval = 15ms;
constexpr Duration kSpareLife = 10s;
/// With less room than this, unused segments are removed at once.
constexpr uint64_t kRoomForSparesBytes = 1024 * kMiB;
/// Most segments empty whole if they are given a little time.
constexpr Duration kHoleInterval = 30s;

void run_all(std::vector<Task>& tasks) {
  for (const Task& task : std::exchange(tasks, {})) task();
}

}  // namespace

/// Chunks come in the order of their places, so only the newest segment is open.
class Store::SegmentWriter {
 public:
  explicit SegmentWriter(DiskPtr disk) : disk_(std::move(disk)) {}

  /// Adds the files that it wrote to `touched`.
  Status write(std::span<const Chunk> chunks, std::vector<FilePtr>& touched) {
    for (auto next = chunks.begin(); next != chunks.end();) {
      const Extent& first = next->extent;
      if (first.offset == 0) RM_TRY(begin_segment(*next));
      std::vector<ByteView> parts;
      for (; next != chunks.end() && next->extent.segment == first.segment; ++next) {
        for (const Buffer& piece : next->pieces) parts.push_back(piece.view());
      }
      RM_TRY(file_->write(first.offset, parts));
      touched.push_back(file_);
    }
    return {};
  }

 private:
  Status begin_segment(const Chunk& first) {
    const std::string name = segment_name(first.extent.segment);
    if (first.spare) {
      RM_TRY(disk_->rename(segment_name(*first.spare), name));
    } else {
      RM_TRY(disk_->create(name));
    }
    RM_ASSIGN(file_, disk_->open_uncached(name));
    return disk_->sync_names();
  }

  DiskPtr disk_;
  FilePtr file_;
};

Result<std::unique_ptr<Store>> Store::open(Runtime& runtime, DiskPtr disk, std::shared_ptr<Segments> segments,
                                           Journaled& state, Task on_failure) {
  RM_TRY(segments->survey(*disk));
  // What was just read may be in the kernel's memory only, after a kill or a failed sync. Writing it again is the
  // one sure way to make it durable.
  state.take_changes();
  RM_ASSIGN(Journal journal, Journal::create(*disk, state.snapshot()));
  RM_ASSIGN(const uint64_t free_bytes, disk->free_bytes());
  std::unique_ptr<Store> store(
      new Store(runtime, std::move(disk), std::move(segments), state, std::move(journal), std::move(on_failure)));
  store->free_bytes_ = free_bytes;
  return store;
}

Store::Store(Runtime& runtime, DiskPtr disk, std::shared_ptr<Segments> segments, Journaled& state, Journal journal,
             Task on_failure)
    : runtime_(runtime),
      disk_(std::move(disk)),
      segments_(std::move(segments)),
      state_(state),
      on_failure_(std::move(on_failure)),
      writer_(std::make_shared<SegmentWriter>(disk_)),
      journal_(std::make_shared<Journal>(std::move(journal))),
      journal_bytes_(journal_->bytes()),
      snapshot_bytes_(journal_bytes_),
      holes_due_(runtime.now() + kHoleInterval),
      step_timer_(runtime, [this] { step(); }) {}

void Store::put(Payload& payload, Pieces chunk, uint64_t checksum) {
  const size_t size = size_of(chunk);
  const Extent extent = segments_->place(size, checksum);
  payload.add(extent);
  if (failure_) return;
  put_bytes_ += size;
  queued_bytes_ += size;
  queued_.push_back({extent, std::move(chunk)});
  if (extent.offset == 0 && !spares_.empty()) {
    queued_.back().spare = spares_.front().segment;
    spares_.pop_front();
  }
  if (payload.extents().size() <= kMostRecentChunksOfBatch) remember(queued_.back());
  if (!writing_ && queued_bytes_ >= kLeastWriteBytes) step_timer_.set_within(0us);
}

void Store::when_durable(Task task) {
  durable_tasks_.push_back(std::move(task));
  if (!group_ || failure_) step_timer_.set_by(next_group_);
}

bool Store::crowded() const { return !failure_ && queued_bytes_ > kMostQueuedBytes; }

uint64_t Store::room_bytes() const {
  return free_bytes_ - std::min(free_bytes_, put_bytes_ - written_bytes_ + journal_bytes_ + kReserveBytes);
}

void Store::remember(const Chunk& chunk) {
  recent_.emplace_hint(recent_.end(), std::pair(chunk.extent.segment, chunk.extent.offset), chunk);
  recent_bytes_ += chunk.extent.size;
  while (recent_bytes_ > kMostRecentBytes) take_recent(recent_.begin()->second.extent);
}

Pieces Store::take_recent(const Extent& extent) {
  auto found = recent_.extract({extent.segment, extent.offset});
  if (!found) return {};
  recent_bytes_ -= found.mapped().extent.size;
  return std::move(found.mapped().pieces);
}

void Store::read(PayloadPtr payload, size_t index, std::function<void(Pieces)> done) {
  const Extent extent = payload->extents().at(index);
  const auto held = being_read_.insert(being_read_.end(), std::move(payload));
  auto chunk = std::make_shared<Result<Buffer>>();
  runtime_.offload(
      Work::kDisk, [chunk, extent, disk = disk_] { *chunk = read_chunk(*disk, extent); },
      lifetime_.guard([this, chunk, held, done = std::move(done)] {
        being_read_.erase(held);
        if (!*chunk) fail_to_read(chunk->error());
        done(*chunk ? Pieces{**chunk} : Pieces{});
      }));
}

void Store::step() {
  if (failure_) {
    if (group_) run_all(group_->tasks);
    run_all(durable_tasks_);
    run_all(uncrowded_tasks_);
    return;
  }
  const uint64_t unsynced_bytes = written_bytes_ - synced_bytes_;
  if (!group_ && (!durable_tasks_.empty() || unsynced_bytes >= kMostUnsyncedBytes / 2)) {
    if (runtime_.now() >= next_group_) close_group();
    if (!group_) step_timer_.set_by(next_group_);
  }
  const bool group_waits = group_ && group_->needs_written_bytes > written_bytes_;
  const bool worth_writing = queued_bytes_ >= kLeastWriteBytes && unsynced_bytes < kMostUnsyncedBytes;
  if (!writing_ && (group_waits || worth_writing)) write_chunks();
  if (group_ && !group_waits && !group_->syncing) sync_group();
  if (!crowded()) run_all(uncrowded_tasks_);
}

void Store::close_group() {
  Group group{
      .records = state_.take_changes(), .needs_written_bytes = put_bytes_, .tasks = std::exchange(durable_tasks_, {})};
  if (journal_bytes_ > kLeastJournalWasteBytes + 2 * snapshot_bytes_ &&
      journal_bytes_ > 3 * state_.rough_snapshot_bytes()) {
    group.records = state_.snapshot();
    group.is_snapshot = true;
  }
  if (!group.records.empty()) {
    next_group_ = runtime_.now() + kLeastCommitInterval;
    ++commits_;
  }
  group_ = std::move(group);
}

void Store::write_chunks() {
  struct Job {
    std::vector<Chunk> chunks;
    std::vector<FilePtr> touched;
    uint64_t free_bytes = 0;
  };
  writing_ = true;
  queued_bytes_ = 0;
  segments_->align();
  auto job = std::make_shared<Job>(Job{.chunks = std::exchange(queued_, {})});
  run(
      [job, writer = writer_, disk = disk_]() -> Status {
        RM_TRY(writer->write(job->chunks, job->touched));
        RM_ASSIGN(job->free_bytes, disk->free_bytes());
        return {};
      },
      [this, job, through = put_bytes_] {
        writing_ = false;
        written_bytes_ = through;
        free_bytes_ = job->free_bytes;
        for (FilePtr& file : job->touched) {
          if (unsynced_files_.empty() || unsynced_files_.back() != file) unsynced_files_.push_back(std::move(file));
        }
        step();
      });
}

void Store::sync_group() {
  RM_CHECK(group_.has_value());
  group_->syncing = true;
  run(
      [files = std::exchange(unsynced_files_, {}), records = std::move(group_->records),
       is_snapshot = group_->is_snapshot, journal = journal_, disk = disk_]() -> Status {
        for (const FilePtr& file : files) RM_TRY(file->sync());
        if (!is_snapshot) return records.empty() ? Status() : journal->append(records);
        RM_ASSIGN(*journal, Journal::create(*disk, records));
        return {};
      },
      [this, through = written_bytes_] {
        Group group = *std::exchange(group_, std::nullopt);
        synced_bytes_ = through;
        journal_bytes_ = journal_->bytes();
        if (group.is_snapshot) snapshot_bytes_ = journal_bytes_;
        step();
        run_all(group.tasks);
      });
}

void Store::tidy() {
  if (tidying_ || failure_) return;
  tidying_ = true;
  const bool holes = runtime_.now() >= holes_due_;
  if (holes) holes_due_ = runtime_.now() + kHoleInterval;
  // The records that let go of this space are synced before it is removed.
  when_durable([this, garbage = segments_->take_garbage(holes)]() mutable {
    if (failure_) return;
    sort_spares(garbage);
    auto free_bytes = std::make_shared<uint64_t>();
    run(
        [garbage, free_bytes, disk = disk_]() -> Status {
          RM_TRY(garbage.remove_from(*disk));
          RM_ASSIGN(*free_bytes, disk->free_bytes());
          return {};
        },
        [this, free_bytes] {
          tidying_ = false;
          free_bytes_ = *free_bytes;
        });
  });
}

void Store::sort_spares(Garbage& garbage) {
  const Instant now = runtime_.now();
  for (const uint64_t segment : garbage.full_segments) spares_.push_back({segment, now});
  const bool idle = std::exchange(put_bytes_at_tidy_, put_bytes_) == put_bytes_;
  const bool wanted = !idle && has_room_for(kRoomForSparesBytes);
  while (!spares_.empty() && (!wanted || now >= spares_.front().since + kSpareLife)) {
    garbage.segments.push_back(spares_.front().segment);
    spares_.pop_front();
  }
}

void Store::run(std::function<Status()> job, Task done) {
  auto status = std::make_shared<Status>();
  runtime_.offload(
      Work::kDisk, [status, job = std::move(job)] { *status = job(); },
      lifetime_.guard([this, status, done = std::move(done)] {
        if (!*status) fail(status->error());
        if (!failure_) done();
      }));
}

void Store::fail_to_read(const Error& error) { fail({fmt::format("{}. {}", error.message, kDamageAdvice)}); }

void Store::fail(const Error& error) {
  if (failure_) return;
  failure_ = error.message;
  queued_.clear();
  when_durable(on_failure_);
}

}  // namespace relaymesh::store
