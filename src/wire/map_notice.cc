#include "wire/map_notice.h"

#include "base/extensions.h"

namespace relaymesh::wire {
namespace {

/// Well clear of the kinds that cores know.
constexpr uint8_t kKind = 64;
constexpr uint64_t kRootGoesOn = 0;

}  // namespace

Frame encode(const MapNotice& notice) {
  Writer head;
  head.fixed(kKind).fixed(notice.member).varint(notice.version).varint(notice.wants_root ? 1 : 0);
  head.varint(notice.root.size());
  if (!notice.root_goes_on) return {head.take(), notice.root};
  Writer tail;
  write_extension(tail, kRootGoesOn, [](Writer&) {});
  return {head.take(), flatten(std::array{notice.root, Buffer::copy_of(tail.view())})};
}

std::optional<MapNotice> parse_map_notice(const Buffer& frame) {
  if (frame.empty() || frame.view()[0] != kKind) return std::nullopt;
  Reader in(frame.view().subspan(1));
  MapNotice notice{.member = in.fixed<Member>(), .version = in.varint(), .wants_root = in.varint(1) == 1};
  const size_t root_bytes = in.blob(in.remaining()).size();
  const size_t root_end = frame.size() - in.remaining();
  read_extensions(in, [&](uint64_t tag, Reader&) { notice.root_goes_on |= tag == kRootGoesOn; });
  if (!in.ok()) return std::nullopt;
  notice.root = frame.slice(root_end - root_bytes, root_bytes);
  return notice;
}

}  // namespace relaymesh::wire
