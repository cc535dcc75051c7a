#include "wire/map_notice.h"

#include "base/extensions.h"

namespace relaymesh::wire {
namespace {

/// Well clear of the kinds that cores know.
constexpr uint8_t kKind = 64;

}  // namespace

Frame encode(const MapNotice& notice) {
  Writer head;
  head.fixed(kKind).fixed(notice.member).varint(notice.version).varint(notice.wants_root ? 1 : 0);
  return {head.varint(notice.root.size()).take(), notice.root};
}

std::optional<MapNotice> parse_map_notice(const Buffer& frame) {
  if (frame.empty() || frame.view()[0] != kKind) return std::nullopt;
  Reader in(frame.view().subspan(1));
  MapNotice notice{.member = in.fixed<Member>(), .version = in.varint(), .wants_root = in.varint(1) == 1};
  const size_t root_bytes = in.blob(in.remaining()).size();
  const size_t root_end = frame.size() - in.remaining();
  skip_extensions(in);
  if (!in.ok()) return std::nullopt;
  notice.root = frame.slice(root_end - root_bytes, root_bytes);
  return notice;
}

}  // namespace relaymesh::wire
