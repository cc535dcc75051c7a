#include "custody/messages.h"

#include <boost/locale/utf.hpp>

#include "custody/types.h"

namespace relaymesh::custody {
namespace {

/// Of everything here. It stands in each question and in the answer that opens a channel.
constexpr uint8_t kVersion = 1;

void write(Writer& writer, const Progress& progress) {
  writer.varint(progress.seq).varint(progress.seq - progress.collected).raw(progress.signature);
}

Progress read_progress(Reader& reader) {
  const uint64_t seq = reader.varint(kMaxSeq);
  return {.seq = seq, .collected = seq - reader.varint(seq), .signature = reader.array<64>()};
}

template <typename T>
std::optional<T> if_finished(const Reader& reader, T value) {
  if (!reader.finished()) return std::nullopt;
  return value;
}

Question read_question(Reader& reader) {
  switch (reader.varint(std::variant_size_v<Question> - 1)) {
    case 1:
      return Position{.round = reader.varint(), .last = reader.varint(kMaxSeq), .forked = reader.varint(1) == 1};
    case 2:
      return NamesQuestion{.after = reader.varint(kMaxSeq), .through = reader.varint(kMaxSeq)};
    case 3:
      return BytesQuestion{.seq = reader.varint(kMaxSeq), .piece = reader.varint(kMaxBatchBytes / kFetchBytes)};
    default:
      return HeadQuestion{};
  }
}

Label read_valid_label(Reader& reader) {
  Label label = read_label(reader);
  reader.require(is_valid_id(label.id));
  return label;
}

BatchRecord read_batch(Reader& reader, std::string_view previous_id) {
  BatchRecord batch{.id = std::string(previous_id.substr(0, reader.varint(previous_id.size())))};
  batch.id += reader.text(kMaxIdBytes);
  reader.require(is_valid_id(batch.id));
  batch.bytes = reader.varint(kMaxBatchBytes);
  batch.check = reader.array<4>();
  return batch;
}

}  // namespace

Bytes encode(const Progress& progress) {
  Writer writer;
  write(writer, progress);
  return writer.take();
}

Bytes encode(const Question& question) {
  Writer writer;
  writer.fixed(kVersion).varint(question.index());
  if (const auto* position = std::get_if<Position>(&question)) {
    writer.varint(position->round).varint(position->last).varint(position->forked ? 1 : 0);
  } else if (const auto* names = std::get_if<NamesQuestion>(&question)) {
    writer.varint(names->after).varint(names->through);
  } else if (const auto* bytes = std::get_if<BytesQuestion>(&question)) {
    writer.varint(bytes->seq).varint(bytes->piece);
  }
  return writer.take();
}

Bytes encode(const HeadAnswer& answer) {
  Writer writer;
  write(writer.fixed(kVersion), answer.progress);
  return writer.raw(answer.chain).take();
}

Bytes encode(const NamesAnswer& answer) {
  Writer writer;
  write(writer, answer.start);
  writer.raw(answer.signature);
  for (const Label& label : answer.labels) write(writer, label);
  return writer.take();
}

std::optional<Progress> decode_progress(ByteView bytes) {
  Reader reader(bytes);
  const Progress progress = read_progress(reader);
  return if_finished(reader, progress);
}

std::optional<Question> decode_question(ByteView bytes) {
  Reader reader(bytes);
  reader.require(reader.fixed<uint8_t>() == kVersion);
  const Question question = read_question(reader);
  return if_finished(reader, question);
}

std::optional<HeadAnswer> decode_head_answer(ByteView bytes) {
  Reader reader(bytes);
  reader.require(reader.fixed<uint8_t>() == kVersion);
  const HeadAnswer answer{.progress = read_progress(reader), .chain = reader.array<32>()};
  return if_finished(reader, answer);
}

std::optional<NamesAnswer> decode_names_answer(ByteView bytes) {
  Reader reader(bytes);
  NamesAnswer answer{.start = read_checkpoint(reader), .signature = reader.array<64>()};
  while (reader.remaining() > 0) answer.labels.push_back(read_valid_label(reader));
  return if_finished(reader, std::move(answer));
}

void write_record(Writer& writer, const Record& record, std::string_view previous_id) {
  writer.varint(record.index());
  if (const auto* batch = std::get_if<BatchRecord>(&record)) {
    const size_t shared = std::ranges::mismatch(batch->id, previous_id).in1 - batch->id.begin();
    writer.varint(shared).text(std::string_view(batch->id).substr(shared)).varint(batch->bytes).raw(batch->check);
  } else if (const auto* name = std::get_if<NameRecord>(&record)) {
    write(writer, name->label);
  } else if (const auto* skip = std::get_if<CheckpointRecord>(&record)) {
    write(writer, skip->checkpoint);
    writer.raw(skip->signature);
  } else {
    writer.varint(std::get<CollectedRecord>(record).through);
  }
}

Record read_record(Reader& reader, std::string_view previous_id) {
  switch (reader.varint(std::variant_size_v<Record> - 1)) {
    case 0:
      return read_batch(reader, previous_id);
    case 1:
      return NameRecord{read_valid_label(reader)};
    case 2:
      return CheckpointRecord{.checkpoint = read_checkpoint(reader), .signature = reader.array<64>()};
    default:
      return CollectedRecord{reader.varint(kMaxSeq)};
  }
}

bool is_valid_id(std::string_view id) {
  namespace utf = boost::locale::utf;
  if (id.empty() || id.size() > kMaxIdBytes) return false;
  for (const char* next = id.begin(); next != id.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(next, id.end());
    if (!utf::is_valid_codepoint(point) || point < 0x20 || (point >= 0x7f && point < 0xa0)) return false;
  }
  return true;
}

}  // namespace relaymesh::custody
