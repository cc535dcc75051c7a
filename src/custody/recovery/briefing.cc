#include "custody/recovery/briefing.h"

#include "base/codec.h"
#include "base/extensions.h"

namespace relaymesh::custody {

Bytes encode(const Briefing& briefing) {
  Writer out;
  out.varint(briefing.outboxes.size());
  for (const auto& [to, largest] : briefing.outboxes) out.varint(index(to)).varint(largest.now).varint(largest.ever);
  out.varint(briefing.inboxes.size());
  for (const NodeId from : briefing.inboxes) out.varint(index(from));
  return out.take();
}

Briefing decode_briefing(ByteView bytes) {
  Reader in(bytes);
  Briefing briefing;
  for (size_t left = in.count(bytes.size()); left > 0; --left) {
    const auto to = static_cast<NodeId>(in.varint());
    briefing.outboxes[to] = {in.varint(), in.varint()};
  }
  for (size_t left = in.count(bytes.size()); left > 0; --left)
    briefing.inboxes.insert(static_cast<NodeId>(in.varint()));
  skip_extensions(in);
  return in.ok() ? briefing : Briefing{};
}

}  // namespace relaymesh::custody
