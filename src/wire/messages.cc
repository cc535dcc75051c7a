#include "wire/messages.h"

#include "base/extensions.h"
#include "wire/fields.h"

namespace relaymesh::wire {
namespace {

/// Below this bit, an incarnation is the microsecond of the start and a few random bits.
constexpr uint64_t kMemberBit = uint64_t{1} << 63;
constexpr int kRandomBits = 11;

constexpr uint64_t kMaxOffset = 1ULL << 56;
/// Beyond the year 2200, and well within what a WallTime holds.
constexpr uint64_t kMaxClockSeconds = 1ULL << 33;

enum PollTag : uint8_t { kPollClock = 1, kPollSuccession = 2, kPollAloneAfter = 3 };
enum AckFlag : uint8_t { kCutOff = 1, kAlone = 2 };
/// 0.3.3 also sends 4.
enum AckTag : uint8_t {
  kAckStatus = 1,
  kAckClock = 2,
  kAckAbort = 3,
  kAckPartials = 5,
  kAckLanded = 6,
  kAckNeedless = 7,
  kAckSoundInputs = 8,
  kAckNeeded = 9
};

Writer& write(Writer& writer, Incarnation incarnation) { return writer.fixed(static_cast<uint64_t>(incarnation)); }
Incarnation read_incarnation(Reader& reader) { return static_cast<Incarnation>(reader.fixed<uint64_t>()); }

void write_clock(Writer& writer, uint8_t tag, std::optional<WallTime> clock) {
  if (!clock) return;
  const auto seconds = std::clamp<int64_t>(clock->time_since_epoch() / 1s, 0, kMaxClockSeconds);
  write_extension(writer, tag, [&](Writer& value) { value.varint(seconds); });
}
WallTime read_clock(Reader& reader) { return WallTime(std::chrono::seconds(reader.varint(kMaxClockSeconds))); }

/// Extensions that a signature covers are kept as they came.
Bytes read_signed_extensions(Reader& reader) {
  const ByteView bytes = reader.rest();
  Reader extensions(bytes);
  skip_extensions(extensions);
  reader.require(extensions.ok());
  return to_bytes(bytes);
}

void write(Writer& /*writer*/, const Unknown& /*unknown*/) {}

void write(Writer& writer, const Hello& hello) {
  write(writer, hello.sender).raw(hello.share).raw(hello.signature);
  write(writer, hello.last_peer).raw(hello.extensions);
}
void read(Reader& reader, Hello& hello) {
  hello = {read_incarnation(reader), reader.array<32>(), reader.array<64>(), read_incarnation(reader),
           read_signed_extensions(reader)};
}

void write(Writer& writer, const Welcome& welcome) {
  write(writer, welcome.receiver).raw(welcome.share).raw(welcome.signature);
  write(writer, welcome.last_peer).varint(welcome.succession.has_value());
  if (welcome.succession) writer.raw(*welcome.succession);
  writer.raw(welcome.extensions);
}
void read(Reader& reader, Welcome& welcome) {
  welcome = {read_incarnation(reader), reader.array<32>(), reader.array<64>(), read_incarnation(reader)};
  if (read_flag(reader)) welcome.succession = reader.array<64>();
  welcome.extensions = read_signed_extensions(reader);
}

void write(Writer& writer, const Wake& wake) { write(writer, wake.receiver).fixed(wake.unknown_epoch); }
void read(Reader& reader, Wake& wake) { wake = {read_incarnation(reader), reader.fixed<uint32_t>()}; }

void write(Writer& writer, const Displaced& displaced) { write(writer, displaced.retired).raw(displaced.succession); }
void read(Reader& reader, Displaced& displaced) { displaced = {read_incarnation(reader), reader.array<64>()}; }

void write(Writer& writer, const Sealed& sealed) {
  writer.fixed(sealed.epoch).varint(sealed.nonce * 2 + sealed.from_receiver).blob(sealed.bytes);
}
void read(Reader& reader, Sealed& sealed) {
  const auto epoch = reader.fixed<uint32_t>();
  const uint64_t order = reader.varint();
  sealed = {order % 2 != 0, epoch, order / 2, to_bytes(reader.blob(kMaxControlBytes))};
}

void write(Writer& writer, const Confirm& confirm) {
  Writer hello;
  write(hello, confirm.hello);
  write(writer.blob(hello.view()), confirm.poll);
}
void read(Reader& reader, Confirm& confirm) {
  Reader hello(reader.blob(kMaxControlBytes));
  read(hello, confirm.hello);
  reader.require(hello.ok());
  read(reader, confirm.poll);
}

void write(Writer& writer, const Poll& poll) {
  writer.varint(poll.ack_routes.size());
  for (const Route& route : poll.ack_routes) write_nodes(writer, route);
  write_clock(writer, kPollClock, poll.clock);
  if (poll.succession) write_extension(writer, kPollSuccession, [&](Writer& value) { value.raw(*poll.succession); });
  if (poll.alone_after)
    write_extension(writer, kPollAloneAfter, [&](Writer& value) { value.varint(*poll.alone_after / 1ms); });
}
void read(Reader& reader, Poll& poll) {
  poll.ack_routes.resize(reader.count(kMaxAckRoutes));
  for (Route& route : poll.ack_routes) route = read_nodes(reader, kMaxRouteNodes);
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag == kPollClock) poll.clock = read_clock(value);
    if (tag == kPollSuccession) poll.succession = value.array<64>();
    if (tag == kPollAloneAfter) poll.alone_after = std::chrono::milliseconds(value.varint(UINT32_MAX));
  });
}

void write(Writer& writer, const std::vector<Partial>& partials) {
  writer.varint(partials.size());
  for (const Partial& partial : partials) {
    write_plan_id(writer, partial.plan);
    writer.varint(partial.generation).varint(partial.lacking);
  }
}
void read(Reader& reader, std::vector<Partial>& partials) {
  partials.resize(reader.count(kMaxPartials));
  for (Partial& partial : partials)
    partial = {read_plan_id(reader), reader.varint(), static_cast<uint32_t>(reader.varint(coding::kMaxSourceSymbols))};
}

void write(Writer& writer, const std::vector<Landed>& all) {
  writer.varint(all.size());
  for (const Landed& landed : all) {
    write_plan_id(writer, landed.plan);
    writer.varint(landed.generation);
  }
}
void read(Reader& reader, std::vector<Landed>& all) {
  all.resize(reader.count(kMaxLanded));
  for (Landed& landed : all) landed = {read_plan_id(reader), reader.varint()};
}

void write(Writer& writer, const Ack& ack) {
  writer.varint(ack.consumed)
      .varint(ack.received - ack.consumed)
      .varint(ack.credit)
      .varint(ack.congestion_marks)
      .varint(ack.top_ups)
      .varint((ack.cut_off ? kCutOff : 0) | (ack.alone ? kAlone : 0));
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
  if (ack.status) write_extension(writer, kAckStatus, [&](Writer& value) { value.raw(*ack.status); });
  write_clock(writer, kAckClock, ack.clock);
  if (ack.aborted) write_extension(writer, kAckAbort, [&](Writer& value) { value.text(*ack.aborted); });
  if (!ack.partials.empty()) write_extension(writer, kAckPartials, [&](Writer& value) { write(value, ack.partials); });
  if (ack.landed) write_extension(writer, kAckLanded, [&](Writer& value) { write(value, *ack.landed); });
  if (ack.needless_resends > 0)
    write_extension(writer, kAckNeedless, [&](Writer& value) { value.varint(ack.needless_resends); });
  if (std::ranges::any_of(ack.troubles, &Trouble::sound_inputs)) {
    write_extension(writer, kAckSoundInputs, [&](Writer& value) {
      for (const Trouble& trouble : ack.troubles) value.varint(trouble.sound_inputs);
    });
  }
  if (ack.needed_resends)
    write_extension(writer, kAckNeeded, [&](Writer& value) { value.varint(*ack.needed_resends); });
}
void read(Reader& reader, Ack& ack) {
  ack.consumed = reader.varint(kMaxOffset);
  ack.received = ack.consumed + reader.varint(kMaxOffset);
  ack.credit = reader.varint(kMaxWindowBytes);
  ack.congestion_marks = reader.varint();
  ack.top_ups = reader.varint();
  const uint64_t flags = reader.varint(kCutOff | kAlone);
  ack.cut_off = (flags & kCutOff) != 0;
  ack.alone = (flags & kAlone) != 0;
  ack.beyond.resize(reader.count(kMaxAckRanges));
  uint64_t at = ack.received;
  for (Range& range : ack.beyond) {
    range.begin = at + reader.varint(kMaxOffset);
    range.end = at = range.begin + reader.varint(kMaxOffset);
  }
  ack.troubles.resize(reader.count(kMaxTroubles));
  for (Trouble& trouble : ack.troubles) trouble = {read_plan_id(reader), reader.varint(), read_flag(reader)};
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag == kAckStatus) ack.status = to_bytes(value.rest());
    if (tag == kAckClock) ack.clock = read_clock(value);
    if (tag == kAckAbort) ack.aborted = printable_cause(value.text(kMaxCauseBytes));
    if (tag == kAckPartials) read(value, ack.partials);
    if (tag == kAckLanded) read(value, ack.landed.emplace());
    if (tag == kAckNeedless) ack.needless_resends = value.varint();
    if (tag == kAckNeeded) ack.needed_resends = value.varint();
    if (tag != kAckSoundInputs) return;
    for (Trouble& trouble : ack.troubles) trouble.sound_inputs = value.varint();
  });
}

void write(Writer& writer, const Question& question) { writer.varint(question.id).blob(question.bytes); }
void read(Reader& reader, Question& question) { question = {reader.varint(), to_bytes(reader.blob(kMaxControlBytes))}; }

void write(Writer& writer, const Answer& answer) { writer.varint(answer.id).blob(answer.bytes); }
void read(Reader& reader, Answer& answer) { answer = {reader.varint(), to_bytes(reader.blob(kMaxControlBytes))}; }

template <typename Variant>
Bytes encode_variant(const Variant& variant) {
  Writer writer;
  std::visit([&](const auto& alternative) { write(writer.varint(alternative.kKind), alternative); }, variant);
  return writer.take();
}

template <typename... Known>
std::optional<std::variant<Unknown, Known...>> parse_variant(ByteView bytes, std::variant<Unknown, Known...> parsed) {
  Reader reader(bytes);
  const uint64_t kind = reader.varint();
  if (((kind == Known::kKind && (read(reader, parsed.template emplace<Known>()), true)) || ...)) {
    skip_extensions(reader);
  }
  return reader.ok() ? std::optional(std::move(parsed)) : std::nullopt;
}

}  // namespace

Incarnation draw_incarnation(WallTime started, Random& random) {
  const uint64_t microseconds = std::max<int64_t>(started.time_since_epoch() / 1us, 1);
  return Incarnation{(microseconds << kRandomBits | random.next() >> (64 - kRandomBits)) & ~kMemberBit};
}

WallTime start_of(Incarnation incarnation) {
  const auto number = static_cast<uint64_t>(incarnation);
  return WallTime(std::chrono::microseconds(number < kMemberBit ? number >> kRandomBits : 0));
}

Incarnation draw_member_incarnation(Random& random) { return Incarnation{random.next() | kMemberBit}; }

bool may_succeed(Incarnation own, Incarnation other) {
  return other != Incarnation{} && other != own && (other < own || other >= Incarnation{kMemberBit});
}

Bytes encode(const Message& message) { return encode_variant(message); }
Bytes encode(const Note& note) { return encode_variant(note); }

std::optional<Message> parse_message(ByteView bytes) { return parse_variant(bytes, Message()); }
std::optional<Note> parse_note(ByteView bytes) { return parse_variant(bytes, Note()); }

std::string printable_cause(std::string_view cause) {
  std::string text(cause.substr(0, kMaxCauseBytes));
  std::ranges::replace_if(
      text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return text;
}

Bytes encode_segment_header(Range range, uint64_t backlog) {
  const uint64_t bytes = range.end - range.begin;
  return Writer().varint(range.begin).varint(2 * bytes).varint(std::min(backlog, kMaxWindowBytes)).take();
}

Bytes encode_fill_in_header(PlanId plan, uint64_t generation, size_t bytes) {
  Writer writer;
  write_plan_id(writer.varint(generation).varint(2 * bytes + 1), plan);
  return writer.take();
}

Bytes encode_segment_trailer(uint64_t segment_end, const InstantFrames& frames) {
  Writer writer;
  for (const uint64_t offset : {frames.offset, frames.usual_end, frames.instant_end})
    writer.varint(segment_end - offset);
  return writer.take();
}

std::optional<Segment> parse_segment(const Buffer& plain) {
  Reader reader(plain.view());
  const uint64_t place = reader.varint(kMaxOffset);
  const uint64_t size_and_kind = reader.varint();
  const size_t size = size_and_kind / 2;
  Segment segment = size_and_kind % 2 == 0 ? Segment{.offset = place, .backlog = reader.varint(kMaxOffset)}
                                           : Segment{.fills_in = std::pair(read_plan_id(reader), place)};
  // The bytes keep their padding in memory.
  if (!reader.require(size <= reader.remaining() && reader.remaining() - size < coding::kMaxSourceSymbols))
    return std::nullopt;
  segment.bytes = plain.slice(plain.size() - reader.remaining(), size);
  Reader trailer(reader.rest().subspan(size));
  const uint64_t end = segment.offset + size;
  const InstantFrames frames{end - trailer.varint(size), end - trailer.varint(end), end - trailer.varint(end)};
  if (trailer.ok() && frames.offset < end) segment.instant = frames;
  return segment;
}

}  // namespace relaymesh::wire
