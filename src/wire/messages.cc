#include "wire/messages.h"

#include "wire/fields.h"

namespace relaymesh::wire {
namespace {

constexpr uint64_t kMaxOffset = 1ULL << 56;

Writer& write(Writer& writer, Incarnation incarnation) { return writer.fixed(static_cast<uint64_t>(incarnation)); }
Incarnation read_incarnation(Reader& reader) { return static_cast<Incarnation>(reader.fixed<uint64_t>()); }

void write(Writer& writer, const Hello& hello) { write(writer, hello.sender).raw(hello.share).raw(hello.signature); }
void write(Writer& writer, const Welcome& welcome) {
  write(writer, welcome.receiver).raw(welcome.share).raw(welcome.signature);
}
void write(Writer& writer, const Wake& wake) { write(writer, wake.receiver).fixed(wake.unknown_epoch); }
void write(Writer& writer, const Displaced& displaced) { write(writer, displaced.retired); }
void write(Writer& writer, const Sealed& sealed) {
  writer.fixed(sealed.epoch).varint(sealed.nonce * 2 + sealed.from_receiver).raw(sealed.bytes);
}

Sealed read_sealed(Reader& reader) {
  const auto epoch = reader.fixed<uint32_t>();
  const uint64_t order = reader.varint();
  return {order % 2 != 0, epoch, order / 2, to_bytes(reader.rest())};
}

void write(Writer& writer, const Poll& poll) {
  writer.varint(poll.ack_routes.size());
  for (const Route& route : poll.ack_routes) write_nodes(writer, route);
}

Poll read_poll(Reader& reader) {
  Poll poll{std::vector<Route>(reader.count(kMaxAckRoutes))};
  for (Route& route : poll.ack_routes) route = read_nodes(reader, kMaxRouteNodes);
  return poll;
}

void write(Writer& writer, const Ack& ack) {
  writer.varint(ack.consumed)
      .varint(ack.received - ack.consumed)
      .varint(ack.credit)
      .varint(ack.congestion_marks)
      .varint(ack.top_ups)
      .varint(ack.straggled_ms)
      .varint(ack.cut_off);
  writer.varint(ack.beyond.size());
  uint64_t at = ack.received;
  for (const Range& range : ack.beyond) {
    writer.varint(range.begin - at).varint(range.end - range.begin);
    at = range.end;
  }
  writer.varint(ack.troubles.size());
  for (const Trouble& trouble : ack.troubles) {
    write_plan_id(writer, trouble.plan);
    writer.varint(trouble.generation).varint(trouble.undecodable);
  }
  writer.varint(ack.status.has_value());
  if (ack.status) writer.raw(*ack.status);
}

Ack read_ack(Reader& reader) {
  Ack ack;
  ack.consumed = reader.varint(kMaxOffset);
  ack.received = ack.consumed + reader.varint(kMaxOffset);
  ack.credit = reader.varint(kMaxWindowBytes);
  ack.congestion_marks = reader.varint();
  ack.top_ups = reader.varint();
  ack.straggled_ms = reader.varint(kMaxWait / 1ms);
  ack.cut_off = read_flag(reader);
  ack.beyond.resize(reader.count(kMaxAckRanges));
  uint64_t at = ack.received;
  for (Range& range : ack.beyond) {
    range.begin = at + reader.varint(kMaxOffset);
    range.end = at = range.begin + reader.varint(kMaxOffset);
  }
  ack.troubles.resize(reader.count(kMaxTroubles));
  for (Trouble& trouble : ack.troubles) trouble = {read_plan_id(reader), reader.varint(), read_flag(reader)};
  if (read_flag(reader)) ack.status = to_bytes(reader.rest());
  return ack;
}

void write(Writer& writer, const Question& question) { writer.varint(question.id).raw(question.bytes); }
void write(Writer& writer, const Answer& answer) { writer.varint(answer.id).raw(answer.bytes); }

/// The first byte is the alternative's place in its variant.
template <typename Variant>
Bytes encode_variant(const Variant& variant) {
  Writer writer;
  writer.varint(variant.index());
  std::visit([&](const auto& alternative) { write(writer, alternative); }, variant);
  return writer.take();
}

Message read_message(Reader& reader) {
  switch (reader.varint(std::variant_size_v<Message> - 1)) {
    case 0:
      return Hello{read_incarnation(reader), reader.array<32>(), reader.array<64>()};
    case 1:
      return Welcome{read_incarnation(reader), reader.array<32>(), reader.array<64>()};
    case 2:
      return Wake{read_incarnation(reader), reader.fixed<uint32_t>()};
    case 3:
      return Displaced{read_incarnation(reader)};
    default:
      return read_sealed(reader);
  }
}

Note read_note(Reader& reader) {
  switch (reader.varint(std::variant_size_v<Note> - 1)) {
    case 0:
      return read_poll(reader);
    case 1:
      return read_ack(reader);
    case 2:
      return Question{reader.varint(), to_bytes(reader.rest())};
    default:
      return Answer{reader.varint(), to_bytes(reader.rest())};
  }
}

}  // namespace

Bytes encode(const Message& message) { return encode_variant(message); }
Bytes encode(const Note& note) { return encode_variant(note); }

std::optional<Message> parse_message(ByteView bytes) {
  Reader reader(bytes);
  Message message = read_message(reader);
  return reader.finished() ? std::optional(std::move(message)) : std::nullopt;
}

std::optional<Note> parse_note(ByteView bytes) {
  Reader reader(bytes);
  Note note = read_note(reader);
  return reader.finished() ? std::optional(std::move(note)) : std::nullopt;
}

Bytes encode_segment_header(Range range) { return Writer().varint(range.begin).varint(range.end - range.begin).take(); }

std::optional<Segment> parse_segment(const Buffer& plain) {
  Reader reader(plain.view());
  const uint64_t offset = reader.varint(kMaxOffset);
  const size_t size = reader.varint();
  // The bytes keep their padding in memory.
  if (!reader.require(size <= reader.remaining() && reader.remaining() - size < coding::kMaxSourceSymbols))
    return std::nullopt;
  return Segment{offset, plain.slice(plain.size() - reader.remaining(), size)};
}

}  // namespace relaymesh::wire
