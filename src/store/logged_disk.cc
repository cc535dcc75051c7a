#include "store/logged_disk.h"

#include <utility>

#include "base/time.h"
#include "store/shared_room.h"

namespace relaymesh::store {
namespace {

// As parts of a half of the log.
constexpr uint64_t kKeptPart = 128;
constexpr uint64_t kWritesPart = 16;
constexpr uint64_t kEntryPart = 4;
/// More than a record takes beside its bytes and its file's name.
constexpr uint64_t kRecordBytes = 24;
constexpr Duration kHomeSyncInterval = 1s;

/// Makes a call without the lock.
template <typename Call>
DiskStatus unlocked(std::unique_lock<std::mutex>& lock, const Call& call) {
  lock.unlock();
  DiskStatus status = call();
  lock.lock();
  return status;
}

bool is_repeat(std::span<const Write> writes, size_t index) {
  const auto is_same = [](ByteView one, ByteView other) { return std::ranges::equal(one, other); };
  return index > 0 && std::ranges::equal(writes[index].parts, writes[index - 1].parts, is_same);
}

}  // namespace

struct LoggedDisk::Home {
  void drop_kept(bool lacks_some) {
    kept.clear();
    kept_bytes = 0;
    has_unkept = lacks_some;
  }

  std::string name;  ///< Empty once the file is gone.
  uint64_t name_change = 0;
  /// Calls outside the log that are under way. Meanwhile the log takes nothing of this file.
  size_t calls = 0;

  /// Its unsynced writes, once a commit has asked for them, and while they are few.
  std::vector<std::pair<uint64_t, Bytes>> kept;
  uint64_t kept_bytes = 0;
  bool has_unkept = true;
  bool keeps = false;
  /// It is at least this long, and was at least that long before the first of `kept`.
  uint64_t length = 0;
  uint64_t length_before_kept = 0;

  /// The last with a write to it, and what all the live ones cover.
  uint64_t ticket = 0;
  Range live;
  FilePtr unsynced;  ///< If any of those has been written since `sync_home`.
  /// Held across a sync, and taken before `mutex_`, since the kernel tells only one caller of a failure.
  std::mutex syncing;
};

class LoggedDisk::HomeFile final : public File {
 public:
  HomeFile(std::shared_ptr<LoggedDisk> disk, HomePtr home, FilePtr file)
      : disk(std::move(disk)), home(std::move(home)), file(std::move(file)) {}

  static HomeFile& of(const FilePtr& file) { return dynamic_cast<HomeFile&>(*file); }

  DiskStatus write(uint64_t offset, std::span<const ByteView> parts) override {
    return disk->write(*this, offset, parts);
  }
  DiskStatus read(uint64_t offset, MutableBytes out) override { return file->read(offset, out); }
  DiskStatus sync() override { return disk->sync(*this); }
  DiskStatus check_in_place() override { return file->check_in_place(); }
  void reserve(uint64_t offset, uint64_t size) override { file->reserve(offset, size); }
  void discard(uint64_t offset, uint64_t size) override {
    std::ignore = disk->change(*home, {offset, offset + size}, [&] {
      file->discard(offset, size);
      const Lock lock(disk->mutex_);
      home->drop_kept(true);
      return DiskStatus();
    });
  }
  DiskResult<uint64_t> size() override { return file->size(); }

  const std::shared_ptr<LoggedDisk> disk;
  const HomePtr home;
  const FilePtr file;
};

LoggedDisk::LoggedDisk(DiskPtr disk, Fence fence, RedoLog log, uint64_t half_bytes, bool has_thread)
    : Folder(fence.hidden_on(disk), ""),
      disk_(std::move(disk)),
      fence_(std::move(fence)),
      half_bytes_(half_bytes),
      log_(std::move(log)) {
  try {
    if (has_thread) settler_ = std::thread([this] { settle_now_and_then(); });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it can do without.
  }
}

LoggedDisk::~LoggedDisk() {
  Lock lock(mutex_);
  is_ending_ = true;
  lock.unlock();
  on_filling_.notify_all();
  if (settler_.joinable()) settler_.join();
  lock.lock();
  // Otherwise the next start replays the log.
  if (settle(lock)) std::ignore = remove_log(*disk_, fence_);
}

DiskStatus LoggedDisk::remove_log(Disk& disk, const Fence& fence) {
  // So that no power loss brings back a file that has the fence.
  RM_TRY(disk.sync_names());
  RM_TRY(fence.set(disk, false));
  return disk.remove(kRedoName);
}

DiskStatus LoggedDisk::condition() const { return failure_ ? tl::unexpected(*failure_) : DiskStatus(); }

DiskResult<uint64_t> LoggedDisk::free_bytes() {
  RM_ASSIGN(const uint64_t bytes, Folder::free_bytes());
  const Lock lock(mutex_);
  return condition().map([&] { return free_bytes_ = bytes; });
}

uint64_t LoggedDisk::size_bytes() const { return std::max(Folder::size_bytes(), 2 * half_bytes_) - 2 * half_bytes_; }

LoggedDisk::HomePtr LoggedDisk::home_of(const std::string& name) {
  const Lock lock(mutex_);
  HomePtr& home = homes_[name];
  if (!home) (home = std::make_shared<Home>())->name = name;
  return home;
}

void LoggedDisk::give_name(const HomePtr& home, const std::string& name) {
  const Lock lock(mutex_);
  homes_.erase(std::exchange(home->name, name));
  if (!name.empty()) homes_[name] = home;
  home->name_change = ++name_changes_;
  home->length = 0;
  home->drop_kept(true);
}

DiskResult<FilePtr> LoggedDisk::open(const std::string& name) {
  RM_ASSIGN(FilePtr file, Folder::open(name));
  return std::make_shared<HomeFile>(shared_from_this(), home_of(name), std::move(file));
}

DiskResult<FilePtr> LoggedDisk::open_uncached(const std::string& name) {
  const HomePtr home = home_of(name);
  FilePtr file;
  // It may write the first page.
  RM_TRY(change(*home, {}, [&] { return Folder::open_uncached(name).map([&](FilePtr it) { file = std::move(it); }); }));
  return std::make_shared<HomeFile>(shared_from_this(), home, std::move(file));
}

DiskResult<FilePtr> LoggedDisk::create(const std::string& name) {
  const HomePtr home = home_of(name);
  FilePtr file;
  RM_TRY(change(*home, {}, [&]() -> DiskStatus {
    RM_ASSIGN(file, Folder::create(name));
    give_name(home, name);
    return {};
  }));
  return std::make_shared<HomeFile>(shared_from_this(), home, std::move(file));
}

DiskStatus LoggedDisk::rename(const std::string& from, const std::string& to) {
  const HomePtr moved = home_of(from);
  const HomePtr replaced = home_of(to);
  const auto call = [&] {
    return Folder::rename(from, to).map([&] {
      give_name(replaced, "");
      give_name(moved, to);
    });
  };
  return change(*moved, {}, [&] { return change(*replaced, {}, call); });
}

DiskStatus LoggedDisk::link(const std::string& from, const std::string& to) {
  return change(*home_of(from), {}, [&] { return Folder::link(from, to).map([&] { give_name(home_of(to), to); }); });
}

DiskStatus LoggedDisk::remove(const std::string& name) {
  const HomePtr home = home_of(name);
  return change(*home, {}, [&] { return Folder::remove(name).map([&] { give_name(home, ""); }); });
}

DiskStatus LoggedDisk::sync_names() {
  Lock lock(mutex_);
  const uint64_t changes = name_changes_;
  RM_TRY(unlocked(lock, [&] { return Folder::sync_names(); }));
  synced_name_changes_ = std::max(synced_name_changes_, changes);
  return {};
}

bool LoggedDisk::is_live(const Home& home) const { return home.ticket > synced_.retired; }

// A replay finds a file by its name.
bool LoggedDisk::may_log(const Home& home) const {
  return home.calls == 0 && !home.name.empty() && home.name_change <= synced_name_changes_;
}

// Bytes that come faster than their homes are synced must not fill the ring.
uint64_t LoggedDisk::most_kept_bytes() const {
  return synced_.live_bytes > half_bytes_ / 2 ? 0 : half_bytes_ / kKeptPart;
}

DiskStatus LoggedDisk::change(Home& home, Range range, const std::function<DiskStatus()>& call) {
  Lock lock(mutex_);
  ++home.calls;
  const bool overlaps = is_live(home) && range.begin < home.live.end && home.live.begin < range.end;
  DiskStatus status = overlaps ? forget(lock, home) : DiskStatus();
  if (status) status = unlocked(lock, call);
  --home.calls;
  return status;
}

DiskStatus LoggedDisk::forget(Lock& lock, Home& home) {
  await_homes(lock, home.ticket);
  RM_TRY(sync_home(lock, home));
  put_redo_forgetting(body_for(home.name.size() + kRecordBytes), home.name);
  RM_TRY(write_until(lock, [this, ticket = last_ticket_] { return synced_.ticket >= ticket; }));
  home.ticket = 0;
  return {};
}

DiskStatus LoggedDisk::write(HomeFile& file, uint64_t offset, std::span<const ByteView> parts) {
  uint64_t size = 0;
  for (const ByteView part : parts) size += part.size();
  Home& home = *file.home;
  return change(home, {offset, offset + size}, [&] {
    DiskStatus status = file.file->write(offset, parts);
    const Lock lock(mutex_);
    if (home.kept.empty()) home.length_before_kept = home.length;
    if (status && size > 0) home.length = std::max(home.length, offset + size);
    home.kept_bytes += size + (home.kept.empty() ? 2 : 1) * (home.name.size() + kRecordBytes);
    if (!status || home.has_unkept || home.kept_bytes > most_kept_bytes()) {
      home.drop_kept(true);
      return status;
    }
    if (size == 0) return status;
    Bytes& bytes = home.kept.emplace_back(offset, Bytes()).second;
    bytes.reserve(size);
    for (const ByteView part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
    return status;
  });
}

DiskStatus LoggedDisk::sync(HomeFile& file) {
  Home& home = *file.home;
  const std::lock_guard syncing(home.syncing);
  Lock lock(mutex_);
  ++home.calls;
  home.drop_kept(!home.keeps);
  DiskStatus status = unlocked(lock, [&] { return file.file->sync(); });
  --home.calls;
  if (!status) home.drop_kept(true);
  if (!status && is_live(home)) failure_ = status.error();
  return status;
}

DiskStatus LoggedDisk::commit(std::span<const FilePtr> files, std::span<const Write> writes) {
  uint64_t bytes = 0;
  for (size_t i = 0; i < writes.size(); ++i) bytes += is_repeat(writes, i) ? 0 : writes[i].bytes();
  std::vector<HomeFile*> small(files.size());
  std::ranges::transform(files, small.begin(), [](const FilePtr& file) { return &HomeFile::of(file); });

  Lock lock(mutex_);
  RM_TRY(condition());
  RM_TRY(sync_large(lock, small));
  for (const Write& write : writes) bytes += HomeFile::of(write.file).home->name.size() + kRecordBytes;
  const auto is_loggable = [&](const Write& write) { return may_log(*HomeFile::of(write.file).home); };
  // A replay needs room, and so does the log itself on some file systems.
  if (free_bytes_ < kReserveBytes || bytes > half_bytes_ / kWritesPart || !std::ranges::all_of(writes, is_loggable)) {
    lock.unlock();
    for (HomeFile* file : small) RM_TRY(file->sync());
    return commit_in_turn({}, writes);
  }
  if (small.empty() && writes.empty()) return {};

  const uint64_t ticket = enqueue(small, writes);
  const auto unhomed = unhomed_.insert(ticket);
  DiskStatus status = write_until(lock, [&] { return synced_.ticket >= ticket; }).and_then([&] {
    return unlocked(lock, [&]() -> DiskStatus {
      for (const Write& write : writes) RM_TRY(HomeFile::of(write.file).file->write(write.offset, write.parts));
      for (const Write& write : writes) RM_TRY(write.file->check_in_place());
      for (HomeFile* file : small) RM_TRY(file->check_in_place());
      return {};
    });
  });
  for (const Write& write : writes) small.push_back(&HomeFile::of(write.file));
  for (HomeFile* file : small) {
    if (file->home->ticket >= ticket) file->home->unsynced = file->file;
  }
  if (!status && !status.error().is_shortage) failure_ = status.error();
  unhomed_.erase(unhomed);
  on_homed_.notify_all();
  if (should_settle()) settler_.joinable() ? on_filling_.notify_one() : void(settle(lock));
  return status;
}

DiskStatus LoggedDisk::sync_large(Lock& lock, std::vector<HomeFile*>& files) {
  for (;;) {
    uint64_t bytes = 0;
    const auto large = std::ranges::find_if(files, [&](const HomeFile* file) {
      return file->home->has_unkept || !may_log(*file->home) || (bytes += file->home->kept_bytes) > most_kept_bytes();
    });
    if (large == files.end()) return {};
    (*large)->home->keeps = true;
    RM_TRY(unlocked(lock, [&] { return (*large)->sync(); }));
    files.erase(large);
  }
}

uint64_t LoggedDisk::enqueue(std::span<HomeFile* const> files, std::span<const Write> writes) {
  Writer& body = body_for(half_bytes_ / kWritesPart + half_bytes_ / kKeptPart);
  const auto note = [this](Home& home, uint64_t begin, uint64_t size) {
    if (!is_live(home)) home.live = {begin, begin};
    home.live = {std::min(home.live.begin, begin), std::max(home.live.end, begin + size)};
    home.ticket = last_ticket_;
  };
  for (const HomeFile* file : files) {
    if (!file->home->kept.empty()) put_redo_length(body, file->home->name, file->home->length_before_kept);
    for (const auto& [offset, bytes] : file->home->kept) {
      put_redo_write(body, file->home->name, offset, std::array{ByteView(bytes)});
      note(*file->home, offset, bytes.size());
    }
    file->home->drop_kept(false);
  }
  for (size_t i = 0; i < writes.size(); ++i) {
    Home& home = *HomeFile::of(writes[i].file).home;
    is_repeat(writes, i) ? put_redo_repeat(body, home.name, writes[i].offset)
                         : put_redo_write(body, home.name, writes[i].offset, writes[i].parts);
    note(home, writes[i].offset, writes[i].bytes());
    home.drop_kept(true);
  }
  return last_ticket_;
}

Writer& LoggedDisk::body_for(uint64_t bytes) {
  if (!bodies_.empty() && bodies_.back().view().size() + bytes <= half_bytes_ / kEntryPart) return bodies_.back();
  ++last_ticket_;
  return bodies_.emplace_back();
}

DiskStatus LoggedDisk::write_until(Lock& lock, const std::function<bool()>& is_done) {
  for (;;) {
    on_entry_.wait(lock, [&] { return is_done() || !is_writing_; });
    if (is_done()) return {};
    RM_TRY(condition());
    is_writing_ = true;
    const DiskStatus written = write_entry(lock);
    if (!written && !written.error().is_shortage) failure_ = written.error();
    synced_ = log_.state();
    is_writing_ = false;
    on_entry_.notify_all();
    RM_TRY(written);
  }
}

DiskStatus LoggedDisk::write_entry(Lock& lock) {
  if (log_.has_draft()) return unlocked(lock, [&] { return log_.write(); });
  const bool has_body = !bodies_.empty() && log_.has_room_for(bodies_.front().view().size());
  if (!has_body && settled_ == synced_.retired) {
    await_homes(lock, synced_.ticket);
    RM_TRY(settle(lock));
  }
  const Bytes body = has_body ? bodies_.front().take() : Bytes();
  if (has_body) bodies_.pop_front();
  return unlocked(lock, [&, ticket = last_ticket_ - bodies_.size(), settled = settled_] {
    log_.draft(body, ticket, settled);
    return log_.write();
  });
}

void LoggedDisk::await_homes(Lock& lock, uint64_t ticket) {
  on_homed_.wait(lock, [&] { return unhomed_.empty() || *unhomed_.begin() > ticket; });
}

DiskStatus LoggedDisk::sync_home(Lock& lock, Home& home) {
  lock.unlock();
  const std::lock_guard syncing(home.syncing);
  lock.lock();
  RM_TRY(condition());
  const FilePtr file = std::exchange(home.unsynced, nullptr);
  DiskStatus status = file ? unlocked(lock, [&] { return file->sync(); }) : DiskStatus();
  if (!status) failure_ = status.error();
  return status;
}

DiskStatus LoggedDisk::settle(Lock& lock) {
  const uint64_t through = unhomed_.empty() ? synced_.ticket : std::min(synced_.ticket, *unhomed_.begin() - 1);
  std::vector<HomePtr> unsettled;
  for (const auto& [name, home] : homes_) {
    if (home->ticket > settled_) unsettled.push_back(home);
  }
  for (const HomePtr& home : unsettled) RM_TRY(sync_home(lock, *home));
  RM_TRY(condition());
  settled_ = std::max(settled_, through);
  return {};
}

bool LoggedDisk::should_settle() const {
  const bool can_gain = settled_ == synced_.retired && (unhomed_.empty() || *unhomed_.begin() > settled_ + 1);
  return !failure_ && synced_.live_bytes > half_bytes_ / 4 && can_gain;
}

void LoggedDisk::settle_now_and_then() {
  Lock lock(mutex_);
  while (!is_ending_) {
    const bool is_filling =
        on_filling_.wait_for(lock, kHomeSyncInterval, [&] { return is_ending_ || should_settle(); });
    // While commits come, their own entries say what is retired.
    if (!is_filling) std::ignore = write_until(lock, [&] { return synced_.retired == settled_; });
    std::ignore = settle(lock);
  }
}

}  // namespace relaymesh::store
