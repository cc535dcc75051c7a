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

DiskResult<std::optional<Trailer>> read_trailer(File& file, uint64_t segment, uint64_t end, ByteView footer) {
  Reader fields(footer);
  const uint64_t frame_bytes = fields.fixed<uint32_t>();
  const uint64_t bytes = frame_bytes + fields.fixed<uint32_t>() * kListedChunkBytes;
  if (bytes + kFooterBytes > end) return std::nullopt;
  Buffer body = Buffer::allocate(bytes);
  RM_TRY(file.read(end - kFooterBytes - bytes, body.writable()));
  if (checksum(body.view()) != fields.fixed<uint64_t>()) return std::nullopt;
  Trailer trailer{.frame = body.slice(0, frame_bytes)};
  for (Reader list(body.view().subspan(frame_bytes)); list.remaining() > 0;)
    trailer.chunks.push_back({segment, list.fixed<uint32_t>(), list.fixed<uint32_t>(), list.fixed<uint64_t>()});
  return trailer;
}

}  // namespace

Buffer encode(const Trailer& trailer, uint64_t key) {
  Writer writer;
  writer.raw(trailer.frame.view());
  for (const Extent& chunk : trailer.chunks) writer.fixed(chunk.offset).fixed(chunk.size).fixed(chunk.checksum);
  const uint64_t body_checksum = checksum(writer.view());
  writer.fixed<uint32_t>(trailer.frame.size()).fixed<uint32_t>(trailer.chunks.size()).fixed(body_checksum);
  return Buffer::copy_of(writer.fixed(checksum(writer.view().last(kCheckedFooterBytes), key)).view());
}

DiskResult<std::optional<Trailer>> find_trailer(Disk& disk, const Place& after, uint64_t key) {
  RM_ASSIGN(const FilePtr file, disk.open_to_read(segment_name(after.segment)));
  RM_ASSIGN(const uint64_t size, file->size());
  const uint64_t limit = std::min(size, uint64_t{after.offset} + kTrailReachBytes) / kPageBytes * kPageBytes;
  Bytes pages;
  for (uint64_t at = after.offset - after.offset % kPageBytes; at < limit; at += pages.size()) {
    pages.resize(std::min(std::clamp<uint64_t>(2 * pages.size(), kPageBytes, kMostReadBytes), limit - at));
    RM_TRY(file->read(at, pages));
    for (size_t end = kPageBytes; end <= pages.size(); end += kPageBytes) {
      const ByteView footer = ByteView(pages).first(end).last(kFooterBytes);
      if (checksum(footer.first(kCheckedFooterBytes), key) == Reader(footer.last(sizeof key)).fixed<uint64_t>())
        return read_trailer(*file, after.segment, at + end, footer);
    }
  }
  return std::nullopt;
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
