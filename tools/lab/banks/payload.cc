#include "lab/banks/payload.h"

#include <charconv>
#include <cstring>

#include "lab/banks/sample_xml.h"

namespace relaymesh::lab {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
constexpr size_t kPageWords = 512;
constexpr size_t kPageBytes = kPageWords * kWord;
using Page = std::array<uint64_t, kPageWords>;
constexpr std::string_view kIdPrefix = "batch-";

/// Every page is this one under a key of its own, which costs one XOR for each word where `noise` costs a
/// multiplication.
const Page kPattern = [] {
  Page page;
  for (size_t i = 0; i < page.size(); ++i) page[i] = noise(0x13198a2e03707344, i);
  return page;
}();

}  // namespace

Payload::Payload(PayloadKind kind, BatchIndex batch, uint64_t bytes)
    : seed_(noise(0x243f6a8885a308d3, batch)), bytes_(bytes) {
  if (kind == PayloadKind::kRandom) return;
  const XmlStyle style = kind == PayloadKind::kIndentedXml ? XmlStyle::kIndented
                         : kind == PayloadKind::kSignedXml ? XmlStyle::kSigned
                                                           : XmlStyle::kUnindented;
  text_ = Buffer::copy_of(as_bytes(sample_xml(seed_, bytes, style)));
}

template <typename Take>
bool Payload::all_parts(uint64_t offset, size_t bytes, Take take) const {
  Page page;
  for (size_t done = 0; done < bytes;) {
    const uint64_t key = noise(seed_, (offset + done) / kPageBytes);
    for (size_t i = 0; i < kPageWords; ++i) page[i] = kPattern[i] ^ key;
    const size_t skip = (offset + done) % kPageBytes;
    const size_t size = std::min(kPageBytes - skip, bytes - done);
    if (!take(done, ByteView(reinterpret_cast<const uint8_t*>(page.data()) + skip, size))) return false;
    done += size;
  }
  return true;
}

Buffer Payload::piece(uint64_t offset, size_t bytes) const {
  if (!text_.empty()) return text_.slice(offset, bytes);
  Buffer buffer = Buffer::allocate(bytes);
  all_parts(offset, bytes, [out = buffer.writable().data()](size_t done, ByteView part) {
    std::memcpy(out + done, part.data(), part.size());
    return true;
  });
  return buffer;
}

bool Payload::matches(uint64_t offset, ByteView bytes) const {
  if (offset + bytes.size() > bytes_) return false;
  if (!text_.empty()) return std::ranges::equal(bytes, text_.view().subspan(offset, bytes.size()));
  return all_parts(offset, bytes.size(), [&](size_t done, ByteView part) {
    return std::memcmp(bytes.data() + done, part.data(), part.size()) == 0;
  });
}

std::string batch_id(BatchIndex batch) { return fmt::format("{}{}", kIdPrefix, batch); }

std::optional<BatchIndex> parse_batch_id(std::string_view id) {
  BatchIndex batch = 0;
  if (id.starts_with(kIdPrefix)) std::from_chars(id.data() + kIdPrefix.size(), id.data() + id.size(), batch);
  return id == batch_id(batch) ? std::optional(batch) : std::nullopt;
}

}  // namespace relaymesh::lab
