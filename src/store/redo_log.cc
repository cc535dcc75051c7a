#include "store/redo_log.h"

#include <map>
#include <set>

#include "store/checksum.h"

namespace relaymesh::store {
namespace {

constexpr std::string_view kRedoMagic = "RMREDOLG";
constexpr uint32_t kRedoVersion = 1;
constexpr size_t kEntryHeadBytes = 36;
constexpr size_t kMostNameBytes = 4096;

enum RecordKind : uint8_t { kRedoWrite = 0, kRedoRepeat = 1, kRedoForgetting = 2 };

Bytes redo_header(uint64_t half_bytes, uint64_t salt) {
  Writer out;
  out.raw(as_bytes(kRedoMagic)).fixed(kRedoVersion).fixed(half_bytes).fixed(salt);
  return out.fixed(checksum(out.view())).take();
}

DiskStatus write_twice(File& file, uint64_t half_bytes, uint64_t offset, ByteView bytes) {
  RM_TRY(file.write(offset, std::array{bytes}));
  return file.write(half_bytes + offset, std::array{bytes});
}

/// With zeros for each page that is missing or cannot be read. Their places in the result join `unread`.
Buffer read_readable(File& file, uint64_t offset, uint64_t size, std::multiset<uint64_t>& unread) {
  Buffer bytes = Buffer::allocate(size);
  if (file.read(offset, bytes.writable())) return bytes;
  for (uint64_t at = 0; at < size; at += kPageBytes) {
    const MutableBytes page = bytes.writable().subspan(at, kPageBytes);
    if (file.read(offset + at, page)) continue;
    std::ranges::fill(page, 0);
    unread.insert(at);
  }
  return bytes;
}

struct FoundEntry {
  uint64_t oldest = 0;
  uint64_t offset = 0;
  Buffer whole;
};

void find_entries(const Buffer& half, uint64_t salt, std::map<uint64_t, FoundEntry>& found) {
  for (uint64_t offset = kPageBytes; offset < half.size(); offset += kPageBytes) {
    Reader in(half.view().subspan(offset));
    const auto number = in.fixed<uint64_t>();
    const auto oldest = in.fixed<uint64_t>();
    const auto size = in.fixed<uint32_t>();
    const auto body_checksum = in.fixed<uint64_t>();
    if (in.fixed<uint64_t>() != checksum(half.view().subspan(offset, kEntryHeadBytes - 8), salt + offset)) continue;
    if (body_checksum == checksum(in.raw(size)) && in.ok())
      found[number] = {oldest, offset, half.slice(offset, kEntryHeadBytes + size)};
  }
}

bool read_body(const Buffer& body, std::vector<RedoContents::Write>& writes) {
  Reader in(body.view());
  Buffer bytes;
  while (in.remaining() > 0) {
    const uint64_t kind = in.varint(kRedoForgetting);
    const std::string name(in.text(kMostNameBytes));
    if (kind == kRedoForgetting) {
      std::erase_if(writes, [&](const RedoContents::Write& write) { return write.name == name; });
      continue;
    }
    const uint64_t offset = in.varint();
    if (kind == kRedoWrite) {
      const size_t size = in.blob(body.size()).size();
      bytes = body.slice(body.size() - in.remaining() - size, size);
    }
    writes.push_back({name, offset, bytes});
  }
  return in.ok();
}

}  // namespace

void put_redo_write(Writer& body, const std::string& name, uint64_t offset, std::span<const ByteView> parts) {
  size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  body.varint(kRedoWrite).text(name).varint(offset).varint(size);
  for (const ByteView part : parts) body.raw(part);
}

void put_redo_length(Writer& body, const std::string& name, uint64_t bytes) { put_redo_write(body, name, bytes, {}); }

void put_redo_repeat(Writer& body, const std::string& name, uint64_t offset) {
  body.varint(kRedoRepeat).text(name).varint(offset);
}

void put_redo_forgetting(Writer& body, const std::string& name) { body.varint(kRedoForgetting).text(name); }

DiskResult<RedoContents> read_redo(Disk& disk) {
  RM_ASSIGN(const FilePtr file, disk.open_to_read(kRedoName));
  RM_ASSIGN(const uint64_t size, file->size());
  RedoContents contents;
  std::map<uint64_t, FoundEntry> found;
  for (const uint64_t start : {uint64_t{0}, size / 2}) {
    std::multiset<uint64_t> unread;
    const Buffer page = read_readable(*file, start, kPageBytes, unread);
    Reader in(page.view().subspan(kRedoMagic.size() + sizeof kRedoVersion));
    contents.half_bytes = in.fixed<uint64_t>();
    const auto salt = in.fixed<uint64_t>();
    const Bytes header = redo_header(contents.half_bytes, salt);
    if (!std::ranges::equal(header, page.view().first(header.size()))) continue;
    for (const uint64_t half : {uint64_t{0}, contents.half_bytes})
      find_entries(read_readable(*file, half, contents.half_bytes, unread), salt, found);
    // It may have had a newer entry than any that is left.
    if (const auto lost = std::ranges::adjacent_find(unread); lost != unread.end())
      return fail("{} is cut short or unreadable in both copies of byte {}", disk.path_of(kRedoName), *lost);
    break;
  }
  if (found.empty()) return fail("{} is damaged, or of a later release", disk.path_of(kRedoName));
  for (uint64_t number = found.rbegin()->second.oldest; number <= found.rbegin()->first; ++number) {
    const auto entry = found.find(number);
    if (entry == found.end() || !read_body(entry->second.whole.slice(kEntryHeadBytes), contents.writes))
      return fail("{} is damaged in both copies of entry {}", disk.path_of(kRedoName), number);
    contents.entries.emplace_back(entry->second.offset, entry->second.whole);
  }
  return contents;
}

// After a failed sync, the cache may show a copy that the disk lacks. A sector that is sound gets the bytes that it
// has.
DiskStatus secure_redo(Disk& disk, const RedoContents& contents) {
  RM_ASSIGN(const FilePtr file, disk.open(kRedoName));
  for (const auto& [offset, entry] : contents.entries) {
    // Part of a page cannot be written where the rest cannot be read.
    Bytes pages = to_bytes(entry.view());
    pages.resize(round_up_to_page(pages.size()));
    RM_TRY(write_twice(*file, contents.half_bytes, offset, pages));
  }
  return file->sync();
}

DiskStatus shrink_redo(Disk& disk, const RedoContents& contents) {
  RM_ASSIGN(const FilePtr file, disk.open(kRedoName));
  std::map<uint64_t, uint64_t> live{{contents.half_bytes, 0}};
  for (const auto& [offset, entry] : contents.entries) live[offset] = round_up_to_page(entry.size());
  uint64_t begin = kPageBytes;
  for (const auto& [offset, size] : live) {
    for (const uint64_t half : {uint64_t{0}, contents.half_bytes}) {
      if (offset > begin) file->discard(half + begin, offset - begin);
    }
    begin = offset + size;
  }
  return file->sync();
}

// Every block is written once, so that no later sync has to record where it lies.
DiskResult<RedoLog> RedoLog::create(Disk& disk, uint64_t half_bytes, uint64_t salt) {
  RM_ASSIGN(FilePtr file, disk.create(kRedoName));
  RM_TRY(file->write(0, std::vector<ByteView>(2 * half_bytes / kPageBytes, kZeroPage)));
  RM_TRY(write_twice(*file, half_bytes, 0, redo_header(half_bytes, salt)));
  RedoLog log(std::move(file), half_bytes, salt);
  log.draft({}, 0, 0);
  RM_TRY(log.write());
  RM_TRY(disk.sync_names());
  return log;
}

uint64_t RedoLog::place_for(uint64_t bytes) const {
  const uint64_t rest = ring_bytes() - end_ % ring_bytes();
  return bytes <= rest ? end_ : end_ + rest;
}

bool RedoLog::has_room_for(uint64_t body_bytes) const {
  const uint64_t bytes = round_up_to_page(kEntryHeadBytes + body_bytes);
  return place_for(bytes) + bytes + kPageBytes <= live_.front().place + ring_bytes();
}

void RedoLog::draft(ByteView body, uint64_t ticket, uint64_t settled) {
  const uint64_t bytes = round_up_to_page(kEntryHeadBytes + body.size());
  const uint64_t place = place_for(bytes);
  end_ = place + bytes;
  RM_CHECK(!has_draft() && (live_.empty() || end_ <= live_.front().place + ring_bytes()));
  while (!live_.empty() && live_.front().ticket <= settled) live_.pop_front();
  ++number_;
  Writer head;
  head.fixed(number_).fixed<uint64_t>(number_ - live_.size()).fixed<uint32_t>(body.size()).fixed(checksum(body));
  head.fixed(checksum(head.view(), salt_ + kPageBytes + place % ring_bytes()));
  draft_.resize(bytes);
  std::ranges::copy(body, std::ranges::copy(head.view(), draft_.begin()).out);
  live_.push_back({ticket, place});
  drafted_ = {ticket, settled, end_ - live_.front().place};
}

DiskStatus RedoLog::write() {
  RM_TRY(write_twice(*file_, half_bytes_, kPageBytes + live_.back().place % ring_bytes(), draft_));
  RM_TRY(file_->sync());
  draft_.clear();
  state_ = drafted_;
  return {};
}

}  // namespace relaymesh::store
