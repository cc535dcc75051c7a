#include "store/replay.h"

#include <set>

#include "base/random.h"
#include "store/journal.h"
#include "store/logged_disk.h"
#include "store/shared_room.h"

namespace relaymesh::store {
namespace {

constexpr uint64_t kLeastHalfBytes = 1 << 20;
constexpr uint64_t kMostHalfBytes = 8 << 20;
constexpr uint64_t kDiskBytesPerHalfByte = 1024;

using WritesByFile = std::map<std::string, std::vector<RedoContents::Write>>;

WritesByFile by_file(const RedoContents& contents) {
  WritesByFile files;
  for (const RedoContents::Write& write : contents.writes) files[write.name].push_back(write);
  return files;
}

class OverlaidFile final : public File {
 public:
  OverlaidFile(FilePtr file, std::vector<RedoContents::Write> writes)
      : file_(std::move(file)), writes_(std::move(writes)) {}

  DiskStatus read(uint64_t offset, MutableBytes out) override {
    RM_ASSIGN(const uint64_t own_bytes, file_->size());
    RM_ASSIGN(const uint64_t bytes, size());
    if (offset + out.size() > bytes) return file_->read(offset, out);
    std::ranges::fill(out, 0);
    if (offset < own_bytes) RM_TRY(file_->read(offset, out.first(std::min<uint64_t>(out.size(), own_bytes - offset))));
    for (const RedoContents::Write& write : writes_) {
      const uint64_t begin = std::max(offset, write.offset);
      const uint64_t end = std::min(offset + out.size(), write.offset + write.bytes.size());
      if (begin < end) std::copy_n(write.bytes.data() + (begin - write.offset), end - begin, &out[begin - offset]);
    }
    return {};
  }
  DiskResult<uint64_t> size() override {
    RM_ASSIGN(uint64_t bytes, file_->size());
    for (const RedoContents::Write& write : writes_) bytes = std::max(bytes, write.offset + write.bytes.size());
    return bytes;
  }
  DiskStatus write(uint64_t /*offset*/, std::span<const ByteView> /*parts*/) override { return sync(); }
  DiskStatus sync() override { return fail("the file is open only to be read"); }
  void reserve(uint64_t /*offset*/, uint64_t /*size*/) override {}
  void discard(uint64_t /*offset*/, uint64_t /*size*/) override {}

 private:
  FilePtr file_;
  std::vector<RedoContents::Write> writes_;
};

/// Lays the log's writes over what is read, and refuses every change as a read-only disk does.
class Overlay final : public Folder {
 public:
  Overlay(DiskPtr disk, const RedoContents& contents, const Error& why)
      : Folder(std::move(disk), ""), files_(by_file(contents)), refusal_(why) {
    refusal_.value().is_read_only = true;
  }

  DiskResult<FilePtr> open_to_read(const std::string& name) override {
    RM_ASSIGN(FilePtr file, Folder::open_to_read(name));
    return files_.contains(name) ? std::make_shared<OverlaidFile>(std::move(file), files_.at(name)) : file;
  }
  DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    // NOLINTNEXTLINE(bugprone-parent-virtual-call): that one reads through `open_to_read`.
    return files_.contains(name) ? Disk::read_once(name, offset, size) : Folder::read_once(name, offset, size);
  }
  DiskResult<FilePtr> open(const std::string& /*name*/) override { return refusal_; }
  DiskResult<FilePtr> open_uncached(const std::string& /*name*/) override { return refusal_; }
  DiskResult<FilePtr> create(const std::string& /*name*/) override { return refusal_; }
  DiskStatus rename(const std::string& /*from*/, const std::string& /*to*/) override { return refusal_; }
  DiskStatus link(const std::string& /*from*/, const std::string& /*to*/) override { return refusal_; }
  DiskStatus remove(const std::string& /*name*/) override { return refusal_; }

 private:
  const WritesByFile files_;
  tl::unexpected<DiskError> refusal_;
};

DiskStatus replay(Disk& disk, const RedoContents& contents) {
  RM_TRY(secure_redo(disk, contents));
  for (const auto& [name, writes] : by_file(contents)) {
    RM_ASSIGN(const FilePtr file, disk.open(name));
    for (const RedoContents::Write& write : writes) RM_TRY(file->write(write.offset, std::array{write.bytes.view()}));
    RM_TRY(file->sync());
  }
  return {};
}

bool holds_all(Disk& homes, const std::vector<RedoContents::Write>& writes) {
  return std::ranges::all_of(writes, [&](const RedoContents::Write& write) {
    const DiskResult<Buffer> own = homes.read_once(write.name, write.offset, write.bytes.size());
    return own && std::ranges::equal(own->view(), write.bytes.view());
  });
}

/// A log that has lost its newest entries passes for an older one, whose writes may be of an earlier journal (L10).
DiskStatus spare_journals(const DiskPtr& homes, const Fence& fence, RedoContents& contents) {
  std::set<std::string> prefixes;
  for (const auto& [name, writes] : by_file(contents)) {
    if (const auto prefix = prefix_of_journal(name); prefix && !holds_all(*homes, writes)) prefixes.insert(*prefix);
  }
  const auto overlay = std::make_shared<Overlay>(homes, contents, Error{});
  const auto sound_bytes = [](Folder folder) {
    return read_journal(folder).map([](const JournalContents& journal) { return journal.sound_bytes; }).value_or(0);
  };
  for (const std::string& prefix : prefixes) {
    if (sound_bytes({overlay, prefix}) >= sound_bytes({homes, prefix})) continue;
    if (!fence.has_other_copies)
      return fail("{} would spoil {}, so one of them is an old one", homes->path_of(kRedoName),
                  homes->path_of(prefix + "journal"));
    std::erase_if(contents.writes,
                  [&](const RedoContents::Write& write) { return prefix_of_journal(write.name) == prefix; });
  }
  return {};
}

/// Drops the writes that would hide a loss from the store: those to a file that is missing, and those past the end of
/// one that was cut short (L11).
DiskStatus keep_losses_in_sight(Disk& homes, RedoContents& contents) {
  RM_ASSIGN(const std::vector<std::string> names, homes.list());
  std::vector<RedoContents::Write> kept;
  for (const auto& [name, writes] : by_file(contents)) {
    if (std::ranges::count(names, name) == 0) continue;
    RM_ASSIGN(const FilePtr file, homes.open_to_read(name));
    RM_ASSIGN(uint64_t length, file->size());
    for (const RedoContents::Write& write : writes) {
      if (write.bytes.empty() && write.offset > length) break;
      length = std::max(length, write.offset + write.bytes.size());
      kept.push_back(write);
    }
  }
  contents.writes = std::move(kept);
  return {};
}

/// What `tar` or `cp` has restored may still be only in the cache, and the next receipt vouches for it (L12). The store
/// finds a file that cannot be opened.
DiskStatus sync_every_file(Disk& disk) {
  RM_ASSIGN(const std::vector<std::string> names, disk.list());
  bool takes_writes = false;
  for (const std::string& name : names) {
    const DiskResult<FilePtr> file = disk.open(name);
    if (file) RM_TRY((*file)->sync());
    takes_writes |= file.has_value();
  }
  return takes_writes ? disk.sync_names() : DiskStatus();
}

Result<RedoContents> read_needed_log(const DiskPtr& disk, const Fence& fence) {
  DiskResult<RedoContents> contents = read_redo(*disk);
  if (const DiskStatus fits = contents ? spare_journals(fence.hidden_on(disk), fence, *contents) : DiskStatus(); !fits)
    contents = tl::unexpected(fits.error());
  if (contents) return std::move(*contents);
  return fail("{}. That file had the last commits before a crash. {}", contents.error().message, fence.advice);
}

bool takes_no_write(const DiskStatus& status) {
  return !status && (status.error().is_shortage || status.error().is_read_only);
}

Result<DiskPtr> start_log(DiskPtr disk, const Fence& fence, const LogOptions& options) {
  RM_TRY(sync_every_file(*disk));
  RM_ASSIGN(const uint64_t free_bytes, disk->free_bytes());
  const uint64_t suited = disk->is_durable() ? round_up_to_page(disk->size_bytes() / kDiskBytesPerHalfByte) : 0;
  const uint64_t half_bytes =
      options.half_bytes > 0 ? options.half_bytes : std::clamp(suited, kLeastHalfBytes, kMostHalfBytes);
  if (free_bytes < kReserveBytes + 2 * half_bytes) return disk;
  const uint64_t salt = options.simulated_salt ? *options.simulated_salt : Random::from_system().next();
  DiskResult<RedoLog> log = RedoLog::create(*disk, half_bytes, salt);
  if (!log && takes_no_write(tl::unexpected(log.error()))) {
    std::ignore = disk->remove(kRedoName);
    return disk;
  }
  RM_TRY(log);
  RM_TRY(fence.set(*disk, true));
  return std::make_shared<LoggedDisk>(std::move(disk), fence, std::move(*log), half_bytes, !options.simulated_salt);
}

}  // namespace

Result<DiskPtr> open_with_log(DiskPtr disk, const Fence& fence, const LogOptions& options) {
  RM_ASSIGN(const Fence::State state, fence.state_on(*disk));
  RM_ASSIGN(const std::vector<std::string> names, disk->list());
  if (state == Fence::State::kUp) {
    RM_ASSIGN(RedoContents contents, read_needed_log(disk, fence));
    const DiskPtr homes = fence.hidden_on(disk);
    RM_TRY(keep_losses_in_sight(*homes, contents));
    DiskStatus replayed = replay(*homes, contents);
    if (!replayed && replayed.error().is_shortage && shrink_redo(*disk, contents)) replayed = replay(*homes, contents);
    if (replayed) replayed = LoggedDisk::remove_log(*disk, fence);
    if (takes_no_write(replayed)) return std::make_shared<Overlay>(homes, contents, replayed.error());
    RM_TRY(replayed);
  } else if (std::ranges::count(names, kRedoName) > 0) {
    // The store will be refused, and its staff may yet put the fence's files back.
    if (state == Fence::State::kUnknown && !read_redo(*disk).value_or(RedoContents()).writes.empty()) return disk;
    const DiskStatus removed = LoggedDisk::remove_log(*disk, fence);
    if (takes_no_write(removed)) return disk;
    RM_TRY(removed);
  }
  return start_log(std::move(disk), fence, options);
}

Result<Replayed> read_with_log(DiskPtr disk, const Fence& fence) {
  RM_ASSIGN(const Fence::State state, fence.state_on(*disk));
  // Damage to the fence must not hide the last commits from a salvage.
  if (state == Fence::State::kDown || (state == Fence::State::kUnknown && !read_redo(*disk)))
    return Replayed{std::move(disk)};
  const Result<RedoContents> contents = read_needed_log(disk, fence);
  return Replayed{std::make_shared<Overlay>(fence.hidden_on(disk), contents.value_or(RedoContents()),
                                            Error{"the store is open only to be read"}),
                  contents ? std::nullopt : std::optional<Error>(contents.error())};
}

}  // namespace relaymesh::store
