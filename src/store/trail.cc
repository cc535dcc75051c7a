#include "store/trail.h"

#include "base/codec.h"
#include "store/checksum.h"

namespace relaymesh::store {
namespace {

constexpr size_t kListedChunkBytes = 16;
/// The size of the frame and the count of the chunks, the checksum of those and of the frame, and its own.
constexpr size_t kFooterBytes = 24;
constexpr size_t kCheckedFooterBytes = 16;
/// A search reads one page at first, and then ever more.
constexpr uint64_t kMostReadBytes = 1024 * 1024;

struct Footer {
  /// Of the whole trailer, in its segment.
  uint64_t end = 0;
  uint64_t frame_bytes = 0;
  uint64_t chunks = 0;
  uint64_t body_checksum = 0;
};

DiskResult<std::optional<Footer>> find_footer(File& file, uint64_t after, uint64_t key) {
  RM_ASSIGN(const uint64_t size, file.size());
  const uint64_t limit = std::min(size, after + kTrailReachBytes) / kPageBytes * kPageBytes;
  Bytes pages;
  for (uint64_t at = after - after % kPageBytes; at < limit; at += pages.size()) {
    pages.resize(std::min(std::clamp<uint64_t>(2 * pages.size(), kPageBytes, kMostReadBytes), limit - at));
    RM_TRY(file.read(at, pages));
    for (size_t end = kPageBytes; end <= pages.size(); end += kPageBytes) {
      const ByteView bytes = ByteView(pages).first(end).last(kFooterBytes);
      Reader fields(bytes);
      const Footer footer{at + end, fields.fixed<uint32_t>(), fields.fixed<uint32_t>(), fields.fixed<uint64_t>()};
      if (checksum(bytes.first(kCheckedFooterBytes), key) == fields.fixed<uint64_t>()) return footer;
    }
  }
  return std::nullopt;
}

}  // namespace

DiskResult<std::optional<Trailer>> find_trailer(Disk& disk, const Place& after, uint64_t key,
                                                std::optional<Error>& unread) {
  const std::string name = segment_name(after.segment);
  RM_ASSIGN(const FilePtr file, disk.open_to_read(name));
  const DiskResult<std::optional<Footer>> found = find_footer(*file, after.offset, key);
  if (!found) unread = found.error();
  const std::optional<Footer> footer = found.value_or(std::nullopt);
  if (!footer) return std::nullopt;
  const uint64_t bytes = footer->frame_bytes + footer->chunks * kListedChunkBytes;
  if (bytes + kFooterBytes > footer->end) return std::nullopt;
  const uint64_t start = footer->end - kFooterBytes - bytes;
  Buffer body = Buffer::allocate(bytes);
  RM_TRY(file->read(start, body.writable()));
  if (checksum(body.view()) != footer->body_checksum) {
    RM_ASSIGN(const std::optional<Footer> next, find_footer(*file, footer->end, key + footer->frame_bytes));
    if (next) return fail("{} is damaged in the {} bytes from byte {}", disk.path_of(name), bytes, start);
    return std::nullopt;
  }
  Trailer trailer{.frame = body.slice(0, footer->frame_bytes)};
  for (Reader list(body.view().subspan(footer->frame_bytes)); list.remaining() > 0;)
    trailer.chunks.push_back({after.segment, list.fixed<uint32_t>(), list.fixed<uint32_t>(), list.fixed<uint64_t>()});
  return trailer;
}

DiskResult<bool> has_chunks(Disk& disk, const Trailer& trailer) {
  for (const Extent& chunk : trailer.chunks) {
    RM_ASSIGN(const Buffer bytes, disk.read_once(segment_name(chunk.segment), chunk.offset, chunk.size));
    if (checksum(bytes.view()) != chunk.checksum) return false;
  }
  return true;
}

DiskStatus make_durable(Disk& disk, std::span<const Extent> chunks_of_trailer) {
  if (chunks_of_trailer.empty()) return {};
  RM_ASSIGN(const FilePtr file, disk.open(segment_name(chunks_of_trailer.front().segment)));
  for (const Extent& chunk : chunks_of_trailer) {
    RM_ASSIGN(const Buffer bytes, read_chunk(disk, chunk));
    RM_TRY(file->write(chunk.offset, std::array{bytes.view()}));
  }
  return file->sync();
}

}  // namespace relaymesh::store
