#include "lab/payload.h"

#include <charconv>
#include <cstring>

#include "lab/sample_xml.h"

namespace relaymesh::lab {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
constexpr std::string_view kIdPrefix = "batch-";

}  // namespace

Payload::Payload(PayloadKind kind, BatchIndex batch, uint64_t bytes)
    : seed_(noise(0x243f6a8885a308d3, batch)), bytes_(bytes) {
  if (kind == PayloadKind::kXml) text_ = Buffer::copy_of(as_bytes(sample_xml(seed_, bytes)));
}

void Payload::fill(uint64_t offset, MutableBytes out) const {
  uint64_t place = offset / kWord;
  const auto fill_part = [&](size_t skip) {
    const uint64_t word = noise(seed_, place++);
    const size_t size = std::min(kWord - skip, out.size());
    std::memcpy(out.data(), reinterpret_cast<const uint8_t*>(&word) + skip, size);
    out = out.subspan(size);
  };
  if (!out.empty()) fill_part(offset % kWord);
  const uint64_t seed = seed_;
  for (; out.size() >= kWord; out = out.subspan(kWord)) {
    const uint64_t word = noise(seed, place++);
    std::memcpy(out.data(), &word, kWord);
  }
  if (!out.empty()) fill_part(0);
}

Buffer Payload::piece(uint64_t offset, size_t bytes) const {
  if (!text_.empty()) return text_.slice(offset, bytes);
  Buffer buffer = Buffer::allocate(bytes);
  fill(offset, buffer.writable());
  return buffer;
}

bool Payload::matches(uint64_t offset, ByteView bytes) const {
  if (offset + bytes.size() > bytes_) return false;
  if (!text_.empty()) return std::ranges::equal(bytes, text_.view().subspan(offset, bytes.size()));
  std::array<uint8_t, 8192> expected;
  for (size_t done = 0; done < bytes.size(); done += expected.size()) {
    const size_t size = std::min(expected.size(), bytes.size() - done);
    fill(offset + done, {expected.data(), size});
    if (std::memcmp(expected.data(), bytes.data() + done, size) != 0) return false;
  }
  return true;
}

std::string batch_id(BatchIndex batch) { return fmt::format("{}{}", kIdPrefix, batch); }

std::optional<BatchIndex> parse_batch_id(std::string_view id) {
  BatchIndex batch = 0;
  if (id.starts_with(kIdPrefix)) std::from_chars(id.data() + kIdPrefix.size(), id.data() + id.size(), batch);
  return id == batch_id(batch) ? std::optional(batch) : std::nullopt;
}

}  // namespace relaymesh::lab
