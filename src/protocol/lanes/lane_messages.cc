#include "protocol/lanes/lane_messages.h"

#include "base/channel_id.h"
#include "base/codec_parts.h"
#include "base/extensions.h"

namespace relaymesh::protocol {
namespace {

/// Custody's questions and statuses begin with a number, and none is written like this.
constexpr std::array<uint8_t, 2> kMark{0x80, 0x00};

enum class QuestionKind : uint8_t { kLane, kNews };

Lane read_lane(Reader& reader) { return reader.varint(UINT32_MAX); }

}  // namespace

bool is_about_lanes(ByteView bytes) { return Reader(bytes).array<kMark.size()>() == kMark; }

Bytes encode(const LaneHeader& header) { return Writer().varint(header.lane).varint(header.bytes).take(); }

LaneHeader read_lane_header(Reader& reader) { return {read_lane(reader), reader.varint(kMaxLaneFrameBytes)}; }

Bytes encode(const LaneQuestion& question) {
  Writer out;
  write_enum(out.raw(kMark), QuestionKind::kLane);
  return out.varint(question.framed_from).varint(question.lane).text(question.channel).blob(question.question).take();
}

Bytes encode(const NewsQuestion& question) {
  Writer out;
  write_enum(out.raw(kMark), QuestionKind::kNews);
  return out.varint(question.after).take();
}

std::optional<std::variant<LaneQuestion, NewsQuestion>> decode_lane_question(ByteView bytes) {
  Reader in(bytes);
  in.raw(kMark.size());
  std::variant<LaneQuestion, NewsQuestion> question;
  if (read_enum(in, QuestionKind::kNews) == QuestionKind::kNews) {
    question = NewsQuestion{in.varint()};
  } else {
    question = LaneQuestion{in.varint(), read_lane(in), std::string(in.text(kMaxChannelNameBytes)),
                            to_bytes(in.blob(kMaxQuestionBytes))};
  }
  skip_extensions(in);
  return in.ok() ? std::optional(std::move(question)) : std::nullopt;
}

Bytes encode(const LaneAnswer& answer) { return Writer().varint(answer.is_refused ? 0 : 1).raw(answer.bytes).take(); }

LaneAnswer decode_lane_answer(ByteView bytes) {
  Reader in(bytes);
  return {in.varint() != 1, to_bytes(in.rest())};
}

Bytes encode(const Bulletin& bulletin) {
  Writer out;
  write_list(out.raw(kMark).varint(bulletin.after).varint(bulletin.through), bulletin.lanes,
             [&](Writer& to, const LaneNews& news) {
               write_enum(to.varint(news.lane).varint(bulletin.through - news.stamp), news.state);
               to.blob(news.bytes);
             });
  return out.take();
}

std::optional<Bulletin> decode_bulletin(ByteView bytes) {
  Reader in(bytes);
  in.raw(kMark.size());
  Bulletin bulletin{in.varint(), in.varint()};
  bulletin.lanes = read_list(in, in.remaining(), [&](Reader& from) {
    return LaneNews{read_lane(from), bulletin.through - from.varint(bulletin.through),
                    read_enum(from, LaneNews::State::kAborted), to_bytes(from.blob(kMaxStatusBytes))};
  });
  skip_extensions(in);
  return in.ok() ? std::optional(std::move(bulletin)) : std::nullopt;
}

}  // namespace relaymesh::protocol
