#include "store/journal.h"

#include "base/codec.h"
#include "store/checksum.h"
#include "store/segments.h"

namespace relaymesh::store {
namespace {

constexpr const char* kJournalName = "journal";
constexpr const char* kDraftName = "journal.new";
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
/// Kept ready after the journal's end, so that on a full disk the bank can still collect, and so make room.
constexpr uint64_t kReservedBytes = 1024 * 1024;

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
  if (as_text(reader.raw(kMagic.size())) != kMagic) return fail("{} is not a journal. {}", path, kDamageAdvice);
  JournalContents contents{.version = reader.fixed<uint32_t>()};
  if (contents.version < kOldestVersion || contents.version > kVersion) {
    return fail("{} has format version {}, and this program reads {} to {}. Run the release that wrote it", path,
                contents.version, kOldestVersion, kVersion);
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
    return fail("{} is damaged at byte {}. {}", path, offset, kDamageAdvice);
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

}  // namespace

Result<JournalContents> read_journal(Disk& disk) {
  RM_ASSIGN(const auto names, disk.list());
  if (std::ranges::find(names, kJournalName) == names.end()) {
    const auto shows_use = [](const std::string& name) { return name == kMarkerName || segment_number(name); };
    if (std::ranges::none_of(names, shows_use)) return JournalContents{};
    return fail("{} is missing from a store that has been used. {}", disk.path_of(kJournalName), kDamageAdvice);
  }
  RM_ASSIGN(const FilePtr file, disk.open_to_read(kJournalName));
  RM_ASSIGN(const Buffer bytes, read_whole(*file));
  return parse(bytes, disk.path_of(kJournalName));
}

Journal::Journal(FilePtr file, const JournalContents& contents)
    : file_(std::move(file)),
      end_(contents.sound_bytes),
      salt_(contents.salt),
      snapshot_bytes_(contents.groups.front().size()) {}

DiskResult<Journal> Journal::create(Disk& disk, ByteView snapshot, WallTime now) {
  RM_ASSIGN(const FilePtr file, disk.create(kDraftName));
  const uint64_t salt = checksum(snapshot, now.time_since_epoch().count());
  Writer header;
  header.raw(as_bytes(kMagic)).fixed(kVersion).fixed(salt).fixed<uint64_t>(0).fixed<uint64_t>(0);
  RM_TRY(file->write(0, std::array{header.view()}));
  Journal journal(file, header.view().size(), salt);
  RM_TRY(journal.append(snapshot));
  journal.snapshot_bytes_ = journal.end_;
  RM_TRY(disk.rename(kDraftName, kJournalName));
  RM_TRY(disk.sync_names());
  RM_TRY(disk.create(kMarkerName));
  RM_TRY(disk.sync_names());
  RM_ASSIGN(journal.file_, disk.open(kJournalName));
  return journal;
}

Result<Journal> Journal::resume(Disk& disk) {
  if (!disk.is_settled()) return fail("it may not be durable");
  RM_TRY(disk.open(kMarkerName));
  RM_ASSIGN(const JournalContents contents, read_journal(disk));
  if (contents.version != kVersion || contents.torn) return fail("it must be rewritten");
  RM_ASSIGN(const FilePtr file, disk.open(kJournalName));
  return Journal(file, contents);
}

Result<Journal> Journal::reuse(Disk& disk) {
  // A draft that did not fit holds the last of the space. There may be none.
  (void)disk.remove(kDraftName);
  RM_ASSIGN(const FilePtr file, disk.open(kJournalName));
  RM_ASSIGN(const Buffer bytes, read_whole(*file));
  RM_ASSIGN(const JournalContents contents, parse(bytes, disk.path_of(kJournalName)));
  if (contents.version != kVersion) return fail("a journal of an older version must be rewritten");
  // Each sector gets the bytes that it has, so a crash here harms nothing.
  RM_TRY(file->write(0, std::array{bytes.view().first(contents.sound_bytes)}));
  RM_TRY(file->sync());
  RM_TRY(disk.sync_names());
  Journal journal(file, contents);
  RM_TRY(journal.vouch());
  return journal;
}

DiskStatus Journal::append(ByteView group) {
  RM_TRY(write_frame(group));
  RM_TRY(file_->sync());
  end_ += kFrameHeaderBytes + group.size();
  if (reserved_end_ < end_ + kReservedBytes / 2) {
    file_->reserve(end_, kReservedBytes);
    reserved_end_ = end_ + kReservedBytes;
  }
  return vouch();
}

// Damage comes in whole blocks, so a witness beside the last frames would be lost with them, and the loss would pass
// for a torn write. It follows the sync, so it never claims too much, and the frames are durable without it.
DiskStatus Journal::vouch() {
  const DiskStatus vouched = file_->write(kSyncedLengthOffset, std::array{Writer().fixed(end_).fixed(~end_).view()});
  return vouched || vouched.error().is_shortage ? DiskStatus() : vouched;
}

DiskStatus Journal::write_frame(ByteView body) {
  Writer header;
  header.fixed<uint64_t>(body.size()).fixed(checksum(body));
  header.fixed(checksum(header.view(), salt_ + end_));
  return file_->write(end_, std::array{header.view(), body});
}

}  // namespace relaymesh::store
