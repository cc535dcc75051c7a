#include "group/replication/recorder.h"

#include <utility>

#include "store/shared_room.h"

namespace relaymesh::group {
namespace {

using store::DiskResult;
using store::DiskStatus;
using store::FilePtr;
using Kind = Operation::Kind;

/// An operation is shipped whole, and holds up the messages behind it.
constexpr size_t kMostWriteBytes = 256 * 1024;

thread_local Position synced_by_this_job = 0;
thread_local Position marked_by_this_job = 0;

}  // namespace

struct Recorder::Identity {
  explicit Identity(std::string name) : name(std::move(name)) {}

  std::string name;  ///< Empty once it is removed or replaced. Under `mutex_`.
  /// Held while a write to it is listed and not yet made. Taken before `naming_`.
  std::mutex committing;
};

class Recorder::RecordedFile final : public store::File {
 public:
  RecordedFile(std::shared_ptr<Recorder> recorder, FilePtr file, IdentityPtr identity, bool is_uncached)
      : recorder_(std::move(recorder)),
        file_(std::move(file)),
        identity_(std::move(identity)),
        is_uncached_(is_uncached) {}

  DiskStatus write(uint64_t offset, std::span<const ByteView> parts) override {
    RM_TRY(recorder_->check_open());
    RM_TRY(recorder_->heed(file_->write(offset, parts)));
    for (Operation& piece : pieces_of(offset, parts)) recorder_->record_on(*identity_, std::move(piece));
    return {};
  }
  DiskStatus read(uint64_t offset, MutableBytes out) override { return file_->read(offset, out); }
  DiskStatus sync() override {
    return recorder_->ship_and_make({listed_sync()}, [this](auto) { return file_->sync(); });
  }
  void reserve(uint64_t offset, uint64_t size) override { file_->reserve(offset, size); }
  void discard(uint64_t offset, uint64_t size) override {
    if (!recorder_->check_open()) return;
    file_->discard(offset, size);
    recorder_->record_on(*identity_, {.kind = Kind::kDiscard, .offset = offset, .discarded_bytes = size});
  }
  DiskResult<uint64_t> size() override { return file_->size(); }

 private:
  friend class Recorder;

  static const RecordedFile& of(const FilePtr& file) { return dynamic_cast<RecordedFile&>(*file); }

  [[nodiscard]] std::pair<const Identity*, Operation> listed_sync() const {
    return {identity_.get(), {.kind = Kind::kSync, .is_uncached = is_uncached_}};
  }

  /// Each but the last is whole pages, as an uncached file needs.
  [[nodiscard]] std::vector<Operation> pieces_of(uint64_t offset, std::span<const ByteView> parts) const {
    std::vector<Operation> pieces;
    size_t left = 0;
    for (const ByteView part : parts) left += part.size();
    for (ByteView rest; left > 0;) {
      Buffer piece = Buffer::allocate(std::min(left, kMostWriteBytes));
      for (MutableBytes room = piece.writable(); !room.empty();) {
        for (; rest.empty(); parts = parts.subspan(1)) rest = parts.front();
        const size_t size = std::min(rest.size(), room.size());
        std::copy_n(rest.data(), size, room.data());
        rest = rest.subspan(size);
        room = room.subspan(size);
      }
      pieces.push_back({.kind = Kind::kWrite, .offset = offset, .bytes = piece, .is_uncached = is_uncached_});
      offset += piece.size();
      left -= piece.size();
    }
    return pieces;
  }

  std::shared_ptr<Recorder> recorder_;
  FilePtr file_;
  IdentityPtr identity_;
  bool is_uncached_;
};

DiskResult<std::shared_ptr<Recorder>> Recorder::create_on(store::DiskPtr disk, Position position, bool is_settled,
                                                          Task on_sync, std::shared_ptr<PositionFile> marks) {
  RM_ASSIGN(const std::vector<std::string> names, disk->list());
  std::shared_ptr<Recorder> recorder(
      new Recorder(std::move(disk), position, is_settled, std::move(on_sync), std::move(marks)));
  for (const std::string& name : names) recorder->files_[name] = std::make_shared<Identity>(name);
  return recorder;
}

Recorder::Taken Recorder::take() {
  const std::lock_guard lock(mutex_);
  return {std::exchange(operations_, {}), syncing_.empty() ? position_ : *syncing_.begin(), marked_};
}

Position Recorder::run_and_find_sync(const std::function<void()>& job) {
  synced_by_this_job = marked_by_this_job = 0;
  job();
  const std::lock_guard lock(mutex_);
  if (synced_by_this_job > marked_by_this_job) record({Kind::kMark});
  return marked_by_this_job;
}

Recorder::Contents Recorder::contents() const {
  const std::lock_guard lock(mutex_);
  return {position_, {files_.begin(), files_.end()}};
}

DiskResult<Recorder::Part> Recorder::read_part(const IdentityPtr& file, uint64_t offset, size_t most_bytes) {
  const std::lock_guard committing(file->committing);
  // While it is held, the file cannot be emptied or lose its name.
  const std::lock_guard naming(naming_);
  Part part{.write = {.kind = Kind::kWrite, .offset = offset}};
  {
    const std::lock_guard lock(mutex_);
    part.position = position_;
    part.write.name = file->name;
  }
  if (part.write.name.empty()) return part;
  RM_ASSIGN(const FilePtr opened, disk_->open_to_read(part.write.name));
  RM_ASSIGN(const uint64_t size, opened->size());
  part.write.bytes = Buffer::allocate(std::min<uint64_t>(size - std::min(size, offset), most_bytes));
  part.is_last = offset + part.write.bytes.size() >= size;
  if (!part.write.bytes.empty()) RM_TRY(opened->read(offset, part.write.bytes.writable()));
  return part;
}

void Recorder::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
}

void Recorder::limit_space(uint64_t free_bytes, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  most_free_bytes_ = free_bytes;
  most_size_bytes_ = size_bytes;
}

uint64_t Recorder::size_bytes() const {
  const std::lock_guard lock(mutex_);
  return std::min(disk_->size_bytes(), most_size_bytes_);
}

std::optional<Error> Recorder::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

DiskStatus Recorder::check_open() const {
  const std::lock_guard lock(mutex_);
  if (is_closed_) return fail("this member no longer owns the shard");
  return {};
}

DiskResult<uint64_t> Recorder::free_bytes() {
  RM_ASSIGN(const uint64_t bytes, disk_->free_bytes());
  const std::lock_guard lock(mutex_);
  return std::min(bytes, most_free_bytes_);
}

DiskResult<FilePtr> Recorder::open(const std::string& name, bool is_uncached) {
  const std::lock_guard naming(naming_);
  RM_TRY(check_open());
  RM_ASSIGN(FilePtr file, is_uncached ? disk_->open_uncached(name) : disk_->open(name));
  const std::lock_guard lock(mutex_);
  if (!files_.contains(name)) return fail("{} was not made by this store", disk_->path_of(name));
  return std::make_shared<RecordedFile>(shared_from_this(), std::move(file), files_.at(name), is_uncached);
}

DiskResult<FilePtr> Recorder::create(const std::string& name) {
  const std::lock_guard naming(naming_);
  RM_TRY(check_open());
  RM_ASSIGN(FilePtr file, disk_->create(name));
  const std::lock_guard lock(mutex_);
  forget(name);
  record({Kind::kCreate, name});
  const IdentityPtr& identity = files_[name] = std::make_shared<Identity>(name);
  return std::make_shared<RecordedFile>(shared_from_this(), std::move(file), identity, false);
}

DiskStatus Recorder::rename(const std::string& from, const std::string& to) {
  const std::lock_guard naming(naming_);
  RM_TRY(check_open());
  RM_TRY(disk_->rename(from, to));
  const std::lock_guard lock(mutex_);
  forget(to);
  record({Kind::kRename, from, to});
  (files_[to] = files_.extract(from).mapped())->name = to;
  return {};
}

DiskStatus Recorder::remove(const std::string& name) {
  const std::lock_guard naming(naming_);
  RM_TRY(check_open());
  RM_TRY(disk_->remove(name));
  const std::lock_guard lock(mutex_);
  forget(name);
  record({Kind::kRemove, name});
  return {};
}

DiskStatus Recorder::sync_names() {
  return ship_and_make({{nullptr, {Kind::kSyncNames}}}, [this](auto) { return disk_->sync_names(); });
}

DiskStatus Recorder::commit(std::span<const FilePtr> files, std::span<const store::Write> writes) {
  uint64_t bytes = 0;
  for (const store::Write& write : writes) bytes += write.bytes();
  // What is shipped cannot be taken back, so where a shortage is near, each write is made first.
  if (writes.empty() || disk_->free_bytes().value_or(0) < store::kReserveBytes / 2 + bytes)
    return store::commit_in_turn(files, writes);

  std::vector<std::pair<const Identity*, Operation>> operations;
  std::vector<FilePtr> own_files;
  std::vector<store::Write> own_writes;
  std::vector<std::unique_lock<std::mutex>> held;
  uint64_t journal_bytes = 0;
  for (const FilePtr& file : files) {
    operations.push_back(RecordedFile::of(file).listed_sync());
    own_files.push_back(RecordedFile::of(file).file_);
  }
  for (const auto& [to, offset, parts] : writes) {
    const RecordedFile& file = RecordedFile::of(to);
    held.emplace_back(file.identity_->committing);
    for (Operation& piece : file.pieces_of(offset, parts)) operations.emplace_back(&*file.identity_, std::move(piece));
    own_writes.push_back({file.file_, offset, parts});
    const std::lock_guard lock(mutex_);
    if (store::is_journal(file.identity_->name)) journal_bytes = offset + own_writes.back().bytes();
  }
  for (const store::Write& write : writes) operations.push_back(RecordedFile::of(write.file).listed_sync());

  return ship_and_make(std::move(operations), [&](std::optional<Position> after) {
    if (!after || !marks_) return disk_->commit(own_files, own_writes);
    return marks_->mark(*after, own_files, std::move(own_writes), journal_bytes).map([&] {
      const std::lock_guard lock(mutex_);
      marked_ = *after;
    });
  });
}

DiskStatus Recorder::ship_and_make(std::vector<std::pair<const Identity*, Operation>> operations,
                                   const std::function<DiskStatus(std::optional<Position>)>& call) {
  RM_TRY(check_open());
  std::unique_lock lock(mutex_);
  const auto under_way = syncing_.insert(position_);
  for (auto& [file, operation] : operations) {
    if (file != nullptr) operation.name = file->name;
    if (file == nullptr || !file->name.empty()) record(std::move(operation));
  }
  const std::optional<Position> after = syncing_.size() == 1 ? std::optional(position_) : std::nullopt;
  if (!is_closed_) on_sync_();
  lock.unlock();
  DiskStatus status = call(after);
  lock.lock();
  // Other copies may have made it by now, so it cannot be taken back and tried again.
  status ? void(syncing_.erase(under_way)) : void(failure_ = status.error());
  return status;
}

DiskStatus Recorder::heed(DiskStatus status) {
  const std::lock_guard lock(mutex_);
  if (!status && !status.error().is_shortage) failure_ = status.error();
  return status;
}

void Recorder::record_on(const Identity& file, Operation operation) {
  const std::lock_guard lock(mutex_);
  operation.name = file.name;
  if (!file.name.empty()) record(std::move(operation));
}

void Recorder::record(Operation operation) {
  position_ += operation.length();
  if (operation.syncs()) synced_by_this_job = position_;
  if (operation.marks()) marked_by_this_job = position_;
  operations_.push_back(std::move(operation));
}

void Recorder::forget(const std::string& name) {
  if (const auto file = files_.extract(name)) file.mapped()->name.clear();
}

}  // namespace relaymesh::group
