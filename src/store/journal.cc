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
/// It is rewritten, as every journal is, when the store is opened.
constexpr uint32_t kOldestVersion = 1;
/// Before it, the header ends with the version. The members of a group still write it.
constexpr uint32_t kSaltedVersion = 3;
/// Its frames may name a trail, though only 0.4.0 wrote one.
constexpr uint32_t kTrailVersion = 4;
/// After the salt come the durable length and, with a trail, the settled one. Each is followed by its complement.
constexpr size_t kLengthsOffset = kMagic.size() + sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t kLengthBytes = 2 * sizeof(uint64_t);

/// The bits of a salt from here up count the journals of one store, where `Journal::create` chose it.
constexpr int kGenerationShift = 40;
/// Until 0.4.0 those bits were a checksum too, so only a near generation says anything.
constexpr uint64_t kMostGenerationsBack = 4096;

constexpr size_t header_bytes(uint32_t version) {
  return kLengthsOffset + (version == kTrailVersion ? 2 : 1) * kLengthBytes;
}

/// Zero after a write that failed half way. No record depends on it.
uint64_t read_length(Reader& reader) {
  const auto length = reader.fixed<uint64_t>();
  return reader.fixed<uint64_t>() == ~length ? length : 0;
}

struct Frame {
  Buffer whole;
  Buffer group;
  Place next;
};

/// The sound frame that starts at `start` in these bytes, and belongs at `offset` in the journal, if there is one.
std::optional<Frame> frame_at(const Buffer& bytes, size_t start, size_t offset, const JournalContents& journal) {
  Reader reader(bytes.view().subspan(std::min(start, bytes.size())));
  const bool has_trail = journal.version == kTrailVersion;
  const uint64_t size = has_trail ? reader.varint() : reader.fixed<uint64_t>();
  const Place next =
      has_trail ? Place{reader.varint(), static_cast<uint32_t>(reader.varint(kMaxSegmentBytes))} : Place{};
  const auto group_checksum = reader.fixed<uint64_t>();
  const auto head_checksum = reader.fixed<uint64_t>();
  if (!reader.ok() || size > reader.remaining()) return std::nullopt;
  const size_t head_bytes = bytes.size() - reader.remaining() - start;
  if (head_checksum != checksum(bytes.view().subspan(start, head_bytes - sizeof head_checksum), journal.salt + offset))
    return std::nullopt;
  Frame frame{bytes.slice(start, head_bytes + size), bytes.slice(start + head_bytes, size), next};
  if (group_checksum != checksum(frame.group.view())) return std::nullopt;
  return frame;
}

/// A frame is written only after those before it are durable, so a later one shows that a bad one was not torn.
bool has_frame_after(const Buffer& file, const JournalContents& journal) {
  for (size_t offset = journal.sound_bytes + 1; offset < file.size(); ++offset) {
    if (frame_at(file, offset, offset, journal)) return true;
  }
  return false;
}

struct Lengths {
  uint64_t durable = 0;
  uint64_t settled = 0;
};

/// From `sound_bytes` on, each from the file or else from the trail.
Status read_frames(Disk& disk, const Buffer& file, const Lengths& lengths, JournalContents& contents) {
  RM_ASSIGN(const std::vector<std::string> names, disk.list());
  size_t& offset = contents.sound_bytes;
  std::optional<Trailer> last_trailer;
  for (Place trail;;) {
    std::optional<Frame> frame = frame_at(file, offset, offset, contents);
    std::optional<Trailer> trailer;
    if (!frame && offset >= lengths.settled && std::ranges::count(names, segment_name(trail.segment)) > 0) {
      RM_ASSIGN(trailer, find_trailer(disk, trail, contents.salt + offset, contents.hidden_end));
      if (trailer) frame = frame_at(trailer->frame, 0, offset, contents);
    }
    if (!frame) break;
    contents.torn = contents.torn || trailer;
    last_trailer = std::move(trailer);
    trail = frame->next;
    offset += frame->whole.size();
    contents.groups.push_back(std::move(frame->group));
    contents.frames.push_back(std::move(frame->whole));
  }
  if (!last_trailer || offset <= lengths.durable) return {};
  RM_ASSIGN(const bool is_whole, has_chunks(disk, *last_trailer));
  if (is_whole) {
    contents.unproven_chunks = std::move(last_trailer->chunks);
  } else {
    offset -= contents.frames.back().size();
    contents.groups.pop_back();
    contents.frames.pop_back();
  }
  return {};
}

Result<JournalContents> parse(Disk& disk, const Buffer& file, const std::string& path) {
  Reader reader(file.view());
  if (as_text(reader.raw(kMagic.size())) != kMagic) return fail("{} is not a journal", path);
  JournalContents contents{.version = reader.fixed<uint32_t>()};
  if (contents.version < kOldestVersion || contents.version > kTrailVersion) {
    return fail("{} has format version {}, and this program reads {} to {}. If a newer release wrote it, run that one",
                path, contents.version, kOldestVersion, kTrailVersion);
  }
  Lengths lengths;
  if (contents.version >= kSaltedVersion) {
    contents.salt = reader.fixed<uint64_t>();
    lengths.durable = read_length(reader);
  }
  if (contents.version == kTrailVersion) lengths.settled = read_length(reader);
  contents.sound_bytes = file.size() - reader.remaining();
  RM_TRY(read_frames(disk, file, lengths, contents));
  if (contents.groups.empty() || contents.sound_bytes < lengths.durable || has_frame_after(file, contents)) {
    return fail("{} is damaged at byte {}", path, contents.sound_bytes);
  }
  const ByteView rest = file.view().subspan(std::min(contents.sound_bytes, file.size()));
  contents.torn = contents.torn || std::ranges::any_of(rest, [](uint8_t byte) { return byte != 0; });
  return contents;
}

/// A store may be appending. The header is read before the size is taken, so that it never claims more.
Result<Buffer> read_whole(File& file) {
  RM_ASSIGN(const uint64_t earlier_size, file.size());
  Bytes header(std::min<uint64_t>(earlier_size, header_bytes(kTrailVersion)));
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
  RM_ASSIGN(JournalContents contents, parse(disk, bytes, disk.path_of(name)));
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
  const bool had_second = contents && contents->version >= kSaltedVersion && has(kMarkerName) && !has(kDraftNames[1]);
  if (has(kNames[1]) || had_second) contents = better_of(std::move(contents), read(kNames[1]));
  if (!contents) return fail("{}. {}", contents.error().message, kDamageAdvice);
  return contents;
}

std::optional<JournalTip> read_journal_tip(Disk& disk) {
  const Buffer header = disk.read_once(kNames[0], 0, header_bytes(kSaltedVersion)).value_or(Buffer());
  Reader reader(header.view());
  if (as_text(reader.raw(kMagic.size())) != kMagic || reader.fixed<uint32_t>() < kSaltedVersion) return std::nullopt;
  return JournalTip{reader.fixed<uint64_t>(), read_length(reader)};
}

bool has_gone_back_from(Disk& disk, const JournalTip& tip) {
  const std::optional<JournalTip> header = read_journal_tip(disk);
  if (header && header->salt == tip.salt && header->bytes >= tip.bytes) return false;
  const Result<JournalContents> contents = read_journal(disk);
  if (!contents || contents->version < kSaltedVersion) return false;
  if (contents->salt == tip.salt) return contents->sound_bytes < tip.bytes;
  const uint64_t back =
      ((tip.salt >> kGenerationShift) - (contents->salt >> kGenerationShift)) & (UINT64_MAX >> kGenerationShift);
  return back > 0 && back <= kMostGenerationsBack;
}

bool is_journal(std::string_view name) { return name == kNames[0] || name == kNames[1]; }

std::optional<std::string> prefix_of_journal(std::string_view name) {
  // The second name ends with the first.
  for (const std::string_view own : {kNames[1], kNames[0]}) {
    if (name.ends_with(own)) return std::string(name.substr(0, name.size() - own.size()));
  }
  return std::nullopt;
}

bool is_journal_witness(std::string_view name, uint64_t offset) { return offset == kLengthsOffset && is_journal(name); }

Journal::Journal(const JournalContents& contents)
    : version_(contents.version),
      end_(contents.sound_bytes),
      salt_(contents.salt),
      snapshot_bytes_(contents.groups.front().size()) {}

Journal::Journal(uint32_t version, uint64_t salt) : version_(version), end_(header_bytes(version)), salt_(salt) {}

bool Journal::is_of_older_version() const { return version_ < kSaltedVersion; }

DiskStatus Journal::open_files(Disk& disk, size_t count) {
  files_.resize(count);
  for (size_t i = 0; i < count; ++i) {
    RM_ASSIGN(files_[i], disk.open(kNames.at(i)));
  }
  return {};
}

DiskResult<Journal> Journal::create(Disk& disk, ByteView snapshot, WallTime now) {
  uint64_t salt = checksum(snapshot, now.time_since_epoch().count());
  if (const std::optional<JournalTip> last = read_journal_tip(disk))
    salt += ((last->salt >> kGenerationShift) + 1 - (salt >> kGenerationShift)) << kGenerationShift;
  return create(disk, {kSaltedVersion, salt}, snapshot);
}

DiskResult<Journal> Journal::create_newest(Disk& disk, ByteView snapshot, uint64_t salt) {
  return create(disk, {kTrailVersion, salt}, snapshot);
}

DiskResult<Journal> Journal::create(Disk& disk, Journal journal, ByteView snapshot) {
  Writer header;
  header.raw(as_bytes(kMagic)).fixed(journal.version_).fixed(journal.salt_).raw(Bytes(journal.end_ - kLengthsOffset));
  for (const char* name : kDraftNames) {
    RM_ASSIGN(FilePtr file, disk.create(name));
    journal.files_.push_back(std::move(file));
  }
  RM_TRY(journal.write(0, std::array{header.view()}));
  RM_TRY(journal.append(snapshot));
  journal.snapshot_bytes_ = journal.end_;
  for (size_t i = 0; i < kNames.size(); ++i) RM_TRY(disk.rename(kDraftNames.at(i), kNames.at(i)));
  RM_TRY(disk.sync_names());
  if (!disk.open(kMarkerName)) {
    RM_TRY(disk.create(kMarkerName));
    RM_TRY(disk.sync_names());
  }
  RM_TRY(journal.open_files(disk, kNames.size()));
  return journal;
}

Result<Journal> Journal::resume(Disk& disk) {
  if (!disk.is_settled()) return fail("it may not be durable");
  RM_TRY(disk.open(kMarkerName));
  RM_ASSIGN(const JournalContents contents, read_journal(disk));
  if (contents.version < kSaltedVersion || contents.torn || !contents.has_twin) return fail("it must be rewritten");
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
  // Each sector gets the bytes that it has or should have, so a crash here harms nothing.
  const std::vector<Buffer>& frames = contents.frames;
  Bytes header(contents.sound_bytes - size_of(frames));
  for (const FilePtr& file : journal.files_) {
    RM_TRY(file->read(0, header));
    RM_TRY(file->write(0, std::array{ByteView(header), flatten(frames).view()}));
  }
  RM_TRY(journal.sync());
  RM_TRY(disk.sync_names());
  if (!journal.is_of_older_version()) RM_TRY(journal.vouch());
  return journal;
}

DiskStatus Journal::append(ByteView group, Disk& disk, std::span<const FilePtr> segments) {
  return append(group, [&](std::span<const Write> frames) { return disk.commit(segments, frames); });
}

DiskStatus Journal::append(ByteView group) {
  return append(group, [](std::span<const Write> frames) { return commit_in_turn({}, frames); });
}

DiskStatus Journal::append(ByteView group, const std::function<DiskStatus(std::span<const Write>)>& commit) {
  RM_CHECK(!is_of_older_version());
  const Bytes head = frame_head(group);
  std::vector<Write> frames;
  frames.reserve(files_.size());
  for (const FilePtr& file : files_) frames.push_back({file, end_, {head, group}});
  RM_TRY(commit(frames));
  end_ += head.size() + group.size();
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
  Writer lengths;
  lengths.fixed(end_).fixed(~end_);
  if (version_ == kTrailVersion) lengths.fixed(end_).fixed(~end_);
  DiskStatus vouched = write(kLengthsOffset, std::array{lengths.view()});
  if (!vouched && !vouched.error().is_shortage) return vouched;
  return has_twin() ? DiskStatus() : sync();
}

Bytes Journal::frame_head(ByteView group) const {
  Writer head;
  version_ == kTrailVersion ? head.varint(group.size()).varint(0).varint(0) : head.fixed<uint64_t>(group.size());
  head.fixed(checksum(group));
  return head.fixed(checksum(head.view(), salt_ + end_)).take();
}

DiskStatus Journal::write(uint64_t offset, std::span<const ByteView> parts) {
  for (const FilePtr& file : files_) RM_TRY(file->write(offset, parts));
  return {};
}

DiskStatus Journal::sync() { return commit_in_turn(files_, {}); }

}  // namespace relaymesh::store
