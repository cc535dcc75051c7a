#include "custody/recovery/briefing.h"

#include "base/codec.h"
#include "base/extensions.h"

namespace relaymesh::custody {

namespace {

constexpr uint64_t kNamedChannelsTag = 1;
constexpr uint64_t kLabelFormatsTag = 2;

void write_channels(Writer& out, const Briefing& whole, bool named) {
  Briefing briefing{.outboxes = whole.outboxes, .inboxes = whole.inboxes};
  std::erase_if(briefing.outboxes, [&](const auto& entry) { return entry.first.name.empty() == named; });
  std::erase_if(briefing.inboxes, [&](const ChannelId& from) { return from.name.empty() == named; });
  const auto write = [&](const ChannelId& id) -> Writer& {
    out.varint(index(id.peer));
    return named ? out.text(id.name) : out;
  };
  out.varint(briefing.outboxes.size());
  for (const auto& [to, largest] : briefing.outboxes) write(to).varint(largest.now).varint(largest.ever);
  out.varint(briefing.inboxes.size());
  for (const ChannelId& from : briefing.inboxes) write(from);
}

void read_channels(Reader& in, Briefing& briefing, bool named) {
  const auto read = [&] {
    const auto peer = static_cast<NodeId>(in.varint());
    return ChannelId(peer, std::string(named ? in.text(kMaxChannelNameBytes) : ""));
  };
  for (size_t left = in.count(in.remaining()); left > 0; --left) {
    LargestBatch& largest = briefing.outboxes[read()];
    largest = {in.varint(), in.varint()};
  }
  for (size_t left = in.count(in.remaining()); left > 0; --left) briefing.inboxes.insert(read());
}

void read_label_formats(Reader& in, Briefing& briefing) {
  for (size_t left = in.count(in.remaining()); left > 0; --left) {
    const auto peer = static_cast<NodeId>(in.varint());
    const ChannelId to(peer, std::string(in.text(kMaxChannelNameBytes)));
    briefing.label_formats[to] = in.varint();
  }
}

}  // namespace

Bytes encode(const Briefing& briefing) {
  Writer out;
  write_channels(out, briefing, false);
  write_extension(out, kNamedChannelsTag, [&](Writer& value) { write_channels(value, briefing, true); });
  write_extension(out, kLabelFormatsTag, [&](Writer& value) {
    value.varint(briefing.label_formats.size());
    for (const auto& [to, format] : briefing.label_formats) value.varint(index(to.peer)).text(to.name).varint(format);
  });
  return out.take();
}

Briefing decode_briefing(ByteView bytes) {
  Reader in(bytes);
  Briefing briefing;
  read_channels(in, briefing, false);
  read_extensions(in, [&](uint64_t tag, Reader& value) {
    if (tag == kNamedChannelsTag) read_channels(value, briefing, true);
    if (tag == kLabelFormatsTag) read_label_formats(value, briefing);
  });
  return in.ok() ? briefing : Briefing{};
}

}  // namespace relaymesh::custody
