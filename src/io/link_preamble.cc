#include "io/link_preamble.h"

#include "base/codec.h"

namespace relaymesh::io {
namespace {

constexpr std::string_view kMagic = "RMLK";
constexpr uint8_t kVersion = 1;

}  // namespace

Bytes LinkPreamble::encode() const {
  Writer writer;
  writer.raw(as_bytes(kMagic)).fixed(kVersion);
  return writer.fixed(static_cast<uint16_t>(dialler)).fixed(static_cast<uint16_t>(acceptor)).take();
}

Result<LinkPreamble> LinkPreamble::decode(ByteView bytes) {
  Reader reader(bytes);
  const bool known = as_text(reader.raw(kMagic.size())) == kMagic;
  const auto version = reader.fixed<uint8_t>();
  const LinkPreamble preamble{NodeId{reader.fixed<uint16_t>()}, NodeId{reader.fixed<uint16_t>()}};
  if (!known || !reader.finished()) return fail("the caller is not a relaymesh node");
  if (version != kVersion) return fail("the caller speaks link version {}, and this node only {}", version, kVersion);
  return preamble;
}

}  // namespace relaymesh::io
