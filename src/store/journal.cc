#include "store/journal.h"

#include "base/codec.h"
#include "store/checksum.h"
#include "store/segments.h"

namespace relaymesh::store {
namespace {

/// The second is absent from a store of an older version. A start on a full disk may leave it out until there is room.
constexpr std::array kNames{"journal", "second-journal"};
constexpr std::array kDraftNames{"journal.new", "second-journal.new"};
/// An empty file, made after the first journal, so that a lost journal is never taken for a fresh start.
constexpr const char* kMarkerName = "in-use";

constexpr std::string_view kMagic = "RMJOURNL";
constexpr uint32_t kVersion = 3;
/// It is rewritten, as every journal is, when the store is opened.
constexpr uint32_t kOldestVersion = 1;
/// Before it, the header ends with the version.
constexpr uint32_t kFirstSaltedVersion = 3;
/// After the salt comes the synced length, and its complement.
constexpr size_t kSyncedLengthOffset = kMagic.size() + sizeof(kVersion) + sizeof(uint64_t);
constexpr size_t kFrameHeaderBytes = 24;

/// The body of the sound frame at this offset, if there is one.
std::optional<Buffer> frame_at(const Buffer& file, size_t offset, uint64_t salt) {
  Reader reader(file.view().subspan(offset));
  const auto size = reader.fixed<uint64_t>();
  const auto body_checksum = reader.fixed<uint64_t>();
  const auto header_checksum = reader.fixed<uint64_t>();
  if (!reader.ok() || size > reader.remaining()) return std::nullopt;
  if (header_checksum != checksum(file.view().subspan(offset, 16), salt + offset)) return std::nullopt;
  Buffer body = file.slice(offset + kFrameHeaderBytes, size);
  if (body_checksum != checksum(body.view())) return std::nullopt;
  return body;
}

/// A frame is written only after those before it are synced, so a later one shows that a bad one was not torn.
bool has_frame_after(const Buffer& file, size_t offset, uint64_t salt) {
  while (++offset < file.size()) {
    if (frame_at(file, offset, salt)) return true;
  }
  return false;
}

Result<JournalContents> parse(const Buffer& file, const std::string& path) {
  Reader reader(file.view());
  if (as_text(reader.raw(kMagic.size())) != kMagic) return fail("{} is not a journal", path);
  JournalContents contents{.version = reader.fixed<uint32_t>()};
  if (contents.version < kOldestVersion || contents.version > kVersion) {
    return fail("{} has format version {}, and this program reads {} to {}. If a newer release wrote it, run that one",
                path, contents.version, kOldestVersion, kVersion);
  }
  uint64_t synced_bytes = 0;
  if (contents.version >= kFirstSaltedVersion) {
    contents.salt = reader.fixed<uint64_t>();
    synced_bytes = reader.fixed<uint64_t>();
    // A write that failed half way. No record depends on it.
    if (reader.fixed<uint64_t>() != ~synced_bytes) synced_bytes = 0;
  }
  size_t offset = file.size() - reader.remaining();
  while (auto body = frame_at(file, offset, contents.salt)) {
    offset += kFrameHeaderBytes + body->size();
    contents.groups.push_back(std::move(*body));
  }
  if (contents.groups.empty() || offset < synced_bytes || has_frame_after(file, offset, contents.salt)) {
    return fail("{} is damaged at byte {}", path, offset);
  }
  contents.sound_bytes = offset;
  contents.torn = std::ranges::any_of(file.view().subspan(offset), [](uint8_t byte) { return byte != 0; });
  return contents;
}

/// A store may be appending. The header is read before the size is taken, so that it never claims more.
Result<Buffer> read_whole(File& file) {
  RM_ASSIGN(const uint64_t earlier_size, file.size());
  Bytes header(std::min<uint64_t>(earlier_size, kSyncedLengthOffset + 2 * sizeof(uint64_t)));
  RM_TRY(file.read(0, header));
  RM_ASSIGN(const uint64_t size, file.size());
  Buffer bytes = Buffer::allocate(std::max(size, earlier_size));
  std::ranges::copy(header, bytes.writable().begin());
  RM_TRY(file.read(header.size(), bytes.writable().subspan(header.size())));
  return bytes;
}

Result<JournalContents> read_one(Disk& disk, const std::string& name) {
  RM_ASSIGN(const FilePtr file, disk.open_to_read(name));
  RM_ASSIGN(const Buffer bytes, read_whole(*file));
  RM_ASSIGN(JournalContents contents, parse(bytes, disk.path_of(name)));
  contents.name = name;
  return contents;
}

// Nothing is confirmed until both files have it, so either will do. But a last frame that was damaged looks like one
// that was torn, so the longer is taken. Their salts differ only if a crash came while they were being replaced.
Result<JournalContents> better_of(Result<JournalContents> first, Result<JournalContents> second) {
  if (!first && !second) return first;
  if (!first || !second) {
    if (!first) std::swap(first, second);
    first->damage = second.error();
    return first;
  }
  if (first->salt != second->salt) return first;
  if (second->sound_bytes > first->sound_bytes) return second;
  first->has_twin = second->sound_bytes == first->sound_bytes;
  first->torn = first->torn || second->torn;
  return first;
}

}  // namespace

Result<JournalContents> read_journal(Disk& disk) {
  RM_ASSIGN(const auto names, disk.list());
  const auto has = [&](const char* name) { return std::ranges::find(names, name) != names.end(); };
  const auto shows_use = [](const std::string& name) { return name == kMarkerName || segment_number(name); };
  if (!has(kNames[0]) && std::ranges::none_of(names, shows_use)) return JournalContents{};
  const auto read = [&](const char* name) -> Result<JournalContents> {
    return has(name) ? read_one(disk, name) : fail("{} is missing from a store that has been used", disk.path_of(name));
  };
  Result<JournalContents> contents = read(kNames[0]);
  // A crash may come between the two renames of the first journal of this version.
  const bool had_second = contents && contents->version == kVersion && has(kMarkerName) && !has(kDraftNames[1]);
  if (has(kNames[1]) || had_second) contents = better_of(std::move(contents), read(kNames[1]));
  if (!contents) return fail("{}. {}", contents.error().message, kDamageAdvice);
  return contents;
}

Journal::Journal(const JournalContents& contents)
    : end_(contents.sound_bytes),
      salt_(contents.salt),
      snapshot_bytes_(contents.groups.front().size()),
      is_of_older_version_(contents.version != kVersion) {}

DiskStatus Journal::open_files(Disk& disk, size_t count) {
  files_.resize(count);
  for (size_t i = 0; i < count; ++i) {
    RM_ASSIGN(files_[i], disk.open(kNames.at(i)));
  }
  return {};
}

DiskResult<Journal> Journal::create(Disk& disk, ByteView snapshot, WallTime now) {
  const uint64_t salt = checksum(snapshot, now.time_since_epoch().count());
  Writer header;
  header.raw(as_bytes(kMagic)).fixed(kVersion).fixed(salt).fixed<uint64_t>(0).fixed<uint64_t>(0);
  Journal journal(header.view().size(), salt);
  for (const char* name : kDraftNames) {
    RM_ASSIGN(FilePtr file, disk.create(name));
    journal.files_.push_back(std::move(file));
  }
  RM_TRY(journal.write(0, std::array{header.view()}));
  RM_TRY(journal.append(snapshot));
  journal.snapshot_bytes_ = journal.end_;
  for (size_t i = 0; i < kNames.size(); ++i) RM_TRY(disk.rename(kDraftNames.at(i), kNames.at(i)));
  RM_TRY(disk.sync_names());
  RM_TRY(disk.create(kMarkerName));
  RM_TRY(disk.sync_names());
  RM_TRY(journal.open_files(disk, kNames.size()));
  return journal;
}

Result<Journal> Journal::resume(Disk& disk) {
  if (!disk.is_settled()) return fail("it may not be durable");
  RM_TRY(disk.open(kMarkerName));
  RM_ASSIGN(const JournalContents contents, read_journal(disk));
  if (contents.version != kVersion || contents.torn || !contents.has_twin) return fail("it must be rewritten");
  Journal journal(contents);
  RM_TRY(journal.open_files(disk, kNames.size()));
  return journal;
}

Result<Journal> Journal::reuse(Disk& disk) {
  // Drafts that did not fit hold the last of the space. There may be none.
  for (const char* name : kDraftNames) (void)disk.remove(name);
  RM_ASSIGN(const JournalContents contents, read_journal(disk));
  if (contents.groups.empty()) return fail("there is no journal yet");
  RM_ASSIGN(const auto names, disk.list());
  if (!contents.has_twin && std::ranges::find(names, kNames[1]) != names.end()) {
    RM_TRY(contents.name == kNames[1] ? disk.rename(kNames[1], kNames[0]) : disk.remove(kNames[1]));
  }
  Journal journal(contents);
  RM_TRY(journal.open_files(disk, contents.has_twin ? kNames.size() : 1));
  // Each sector gets the bytes that it has, so a crash here harms nothing.
  for (const FilePtr& file : journal.files_) {
    RM_ASSIGN(const Buffer bytes, read_whole(*file));
    RM_TRY(file->write(0, std::array{bytes.view().first(contents.sound_bytes)}));
  }
  RM_TRY(journal.sync());
  RM_TRY(disk.sync_names());
  if (!journal.is_of_older_version()) RM_TRY(journal.vouch());
  return journal;
}

DiskStatus Journal::append(ByteView group) {
  RM_CHECK(!is_of_older_version_);
  RM_TRY(write_frame(group));
  RM_TRY(sync());
  end_ += kFrameHeaderBytes + group.size();
  if (reserved_end_ < end_ + kReservedBytes / 2) {
    for (const FilePtr& file : files_) file->reserve(end_, kReservedBytes);
    reserved_end_ = end_ + kReservedBytes;
  }
  return vouch();
}

// Damage comes in whole blocks, so a witness beside the last frames would be lost with them, and the loss would pass
// for a torn write. It follows the sync, so it never claims too much. It needs a sync of its own only in a file that
// is alone: otherwise each file is the other's witness.
DiskStatus Journal::vouch() {
  DiskStatus vouched = write(kSyncedLengthOffset, std::array{Writer().fixed(end_).fixed(~end_).view()});
  if (!vouched && !vouched.error().is_shortage) return vouched;
  return has_twin() ? DiskStatus() : sync();
}

DiskStatus Journal::write_frame(ByteView body) {
  Writer header;
  header.fixed<uint64_t>(body.size()).fixed(checksum(body));
  header.fixed(checksum(header.view(), salt_ + end_));
  return write(end_, std::array{header.view(), body});
}

DiskStatus Journal::write(uint64_t offset, std::span<const ByteView> parts) {
  for (const FilePtr& file : files_) RM_TRY(file->write(offset, parts));
  return {};
}

DiskStatus Journal::sync() {
  for (const FilePtr& file : files_) RM_TRY(file->sync());
  return {};
}

}  // namespace relaymesh::store
