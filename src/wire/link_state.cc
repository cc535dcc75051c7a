#include "wire/link_state.h"

#include "wire/fields.h"

namespace relaymesh::wire {
namespace {

constexpr uint64_t kTopUpsTag = 1;

}  // namespace

Bytes encode(const Watch& watch) {
  Writer writer;
  writer.varint(watch.serial).varint(watch.wants_answer).varint(watch.routes.size());
  for (const Route& route : watch.routes) write_nodes(writer, route);
  return writer.take();
}

std::optional<Watch> parse_watch(ByteView bytes) {
  Reader reader(bytes);
  Watch watch{reader.varint(), read_flag(reader), std::vector<Route>(reader.count(kMaxNewsRoutes))};
  for (Route& route : watch.routes) route = read_nodes(reader, kMaxNewsRouteNodes);
  skip_extensions(reader);
  return reader.ok() ? std::optional(std::move(watch)) : std::nullopt;
}

Bytes signed_bytes(const LinkState& state) {
  Writer writer;
  write_stamp(writer, state.stamp);
  write_nodes(writer.varint(state.draining), state.down);
  writer.varint(state.slow.size());
  for (const SlowLink& link : state.slow)
    writer.fixed(static_cast<uint16_t>(link.neighbour)).varint(link.round_trip_ms);
  return writer.blob(state.extensions).take();
}

Bytes encode(const SignedLinkState& news) {
  Writer writer;
  writer.raw(signed_bytes(news.state)).raw(news.signature).varint(news.watch);
  if (news.top_ups.empty()) return writer.take();
  write_extension(writer, kTopUpsTag, [&](Writer& value) {
    value.varint(news.top_ups_serial).varint(news.top_ups.size());
    for (const TopUps& sent : news.top_ups) {
      value.fixed(static_cast<uint16_t>(sent.peer)).fixed(static_cast<uint16_t>(sent.neighbour));
      value.varint(sent.frames).varint(sent.bytes);
    }
  });
  return writer.take();
}

std::optional<SignedLinkState> parse_link_state(ByteView bytes) {
  Reader reader(bytes);
  LinkState state{read_stamp(reader), read_flag(reader), read_nodes(reader, kMaxNewsLinks, 0)};
  reader.require(std::ranges::adjacent_find(state.down, std::greater_equal()) == state.down.end());
  state.slow.resize(reader.count(kMaxNewsLinks));
  for (SlowLink& link : state.slow)
    link = {NodeId{reader.fixed<uint16_t>()}, static_cast<uint16_t>(reader.varint(kMaxWaitMs))};
  state.extensions = read_kept_extensions(reader, kMaxExtensionBytes);
  SignedLinkState news{std::move(state), reader.array<64>(), reader.varint()};
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag != kTopUpsTag) return;
    news.top_ups_serial = value.varint();
    news.top_ups.resize(value.count(kMaxNewsLinks));
    for (TopUps& sent : news.top_ups) {
      sent = {NodeId{value.fixed<uint16_t>()}, NodeId{value.fixed<uint16_t>()},
              static_cast<uint32_t>(value.varint(UINT32_MAX)), value.varint()};
    }
  });
  return reader.ok() ? std::optional(std::move(news)) : std::nullopt;
}

}  // namespace relaymesh::wire
