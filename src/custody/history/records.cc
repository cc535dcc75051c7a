#include "custody/history/records.h"

namespace relaymesh::custody {

void write_extents(Writer& writer, std::span<const store::Extent> extents) {
  for (const store::Extent& extent : extents)
    writer.varint(extent.segment).varint(extent.offset).fixed(extent.checksum);
}

Extents read_extents(Reader& reader, uint64_t bytes) {
  Extents extents;
  while (bytes > 0 && reader.ok()) {
    const auto size = static_cast<uint32_t>(std::min<uint64_t>(bytes, store::kChunkBytes));
    extents.push_back({.segment = reader.varint(),
                       .offset = static_cast<uint32_t>(reader.varint(store::kMaxSegmentBytes - size)),
                       .size = size,
                       .checksum = reader.fixed<uint64_t>()});
    bytes -= size;
  }
  return extents;
}

void write_payload(Writer& writer, const store::PayloadPtr& payload) {
  writer.varint(payload ? 1 : 0);
  if (payload) write_extents(writer, payload->extents());
}

std::optional<Extents> read_payload(Reader& reader, uint64_t bytes) {
  if (reader.varint(1) == 0) return std::nullopt;
  return read_extents(reader, bytes);
}

store::PayloadPtr hold(const std::optional<Extents>& extents, const std::shared_ptr<store::Segments>& segments) {
  if (!extents) return nullptr;
  auto payload = std::make_shared<store::Payload>(segments);
  for (const store::Extent& extent : *extents) payload->add(extent);
  return payload;
}

void write_signatures(Writer& writer, const SignedHead& head) {
  if (head.sent) {
    write(writer, head.stored);
    write(writer, *head.sent);
  } else {
    writer.raw(head.stored.signature);
  }
}

SignedHead read_signatures(Reader& reader, uint64_t seq, bool is_old) {
  if (is_old) return {.seq = seq, .stored = {.signature = reader.array<sizeof(crypto::Signature)>()}};
  return {seq, read_signed(reader), read_signed(reader)};
}

}  // namespace relaymesh::custody
