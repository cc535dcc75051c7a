#include "custody/messages.h"

#include <boost/locale/utf.hpp>

#include "base/codec_parts.h"
#include "base/extensions.h"
#include "base/overloaded.h"

namespace relaymesh::custody {
namespace {

/// Of everything here. It stands in each question and in the answer that opens a channel.
constexpr uint8_t kVersion = 2;

// Releases up to 0.7.0 give a meaning to these tags, so they must not be used again: 6 in a status, 3 and 4 in a head
// question, 7 and 8 in its answer, 3 in a position and 1 in a checkpoint.
enum ProgressTag : uint8_t {
  kMarkTag = 1,
  kLargestBatchTag = 2,
  kFullTag = 3,
  kCursorTag = 4,
  kChallengeTag = 5,
  kLabelFormatTag = 7,
  kAbilitiesTag = 8,
  kStopsTag = 9,
  kStatusTurnTag = 16
};
enum HeadAnswerTag : uint8_t {
  kSentTag = 1,
  kPartTag = 2,
  kAheadTag = 3,
  kHeardForksTag = 4,
  kReceiversEraTag = 5,
  kHeardResolvedAtTag = 6,
  kKeptDropListTag = 9
};
enum HeadQuestionTag : uint8_t { kSendersEraTag = 1, kHeardEraTag = 2, kDropListVersionTag = 5 };
enum PositionTag : uint8_t {
  kPositionForksTag = 1,
  kPositionResolvedAtTag = 2,
  kCollectedTag = 4,
  kPerhapsCollectedTag = 5,
  kPositionTurnTag = 6,
  kPositionDropListTag = 7,
  kPositionAgreementTag = 8
};
enum EchoTag : uint8_t { kKeptTurnTag = 1, kEchoAgreementTag = 2 };
enum NamesQuestionTag : uint8_t { kWantsHeadsTag = 1 };
enum NamesAnswerTag : uint8_t { kCollectionsTag = 1, kFollowsDamageTag = 2, kHeadsTag = 3 };
enum BatchTag : uint8_t { kNameTag = 1, kFirstChunkTag = 2, kDetailsTag = 3, kPassageTag = 5 };
enum SentRecordTag : uint8_t { kAwaitedTag = 1 };
enum RecallTag : uint8_t { kAnyChannelTag = 1 };
enum ReturnedTag : uint8_t { kChannelTag = 1 };

constexpr Duration kMostAge = 1000 * 366 * 24h;
constexpr uint64_t kMaxChunks = kMaxBatchBytes / store::kChunkBytes;

template <typename T>
std::optional<T> if_finished(const Reader& reader, T value) {
  if (!reader.finished()) return std::nullopt;
  return value;
}

void write_count(Writer& writer, uint8_t tag, uint64_t count) {
  write_extension(writer, tag, [&](Writer& value) { value.varint(count); });
}

void write_by_channel(Writer& writer, uint8_t tag, const ByChannel& numbers) {
  write_extension(writer, tag, [&](Writer& value) {
    write_list(value, numbers, [](Writer& out, const auto& item) { out.text(item.first).varint(item.second); });
  });
}

void write_drop_list(Writer& writer, uint8_t tag, const DropList& list) {
  if (list.version() > 0) write_extension(writer, tag, [&](Writer& value) { list.write(value); });
}

void write_agreement(Writer& writer, uint8_t tag, const std::optional<Agreement>& agreement) {
  if (!agreement) return;
  write_extension(writer, tag, [&](Writer& value) { write(value.varint(agreement->seq), agreement->stops); });
}

Agreement read_agreement(Reader& reader) { return {reader.varint(kMaxSeq), read_stops(reader)}; }

void write_collections(Writer& writer, const Position& position) {
  if (!position.unsigned_collected.empty()) write_by_channel(writer, kCollectedTag, position.unsigned_collected);
  if (position.perhaps_collected) write_count(writer, kPerhapsCollectedTag, *position.perhaps_collected);
  write_extension(writer, kPositionTurnTag, [&](Writer& value) { position.turn.write(value); });
}

ByChannel read_by_channel(Reader& reader) {
  ByChannel channels;
  for (size_t left = reader.count(kMostListedChannels); left > 0; --left) {
    const std::string name(reader.text(kMaxChannelNameBytes));
    channels[name] = reader.varint(kMaxSeq);
  }
  return channels;
}

void write_era(Writer& writer, uint8_t tag, const std::optional<Era>& era) {
  if (era)
    write_extension(writer, tag,
                    [shown = *era](Writer& value) { value.varint(shown.number).varint(shown.fences ? 1 : 0); });
}

Era read_era(Reader& reader) { return {reader.varint(), reader.varint(1) == 1}; }

void write_dates(Writer& writer, const Dates& dates) {
  uint64_t seq = 0;
  write_list(writer, dates.collections, [&](Writer& out, const Collection& next) {
    out.varint(next.seq - std::exchange(seq, next.seq)).varint(std::clamp(-next.at, Duration(), kMostAge) / 1s);
  });
}

Dates read_dates(Reader& reader) {
  uint64_t seq = 0;
  return {read_list(reader, kMostDates, [&](Reader& in) {
    seq += in.varint(kMaxSeq - seq);
    return Collection{seq, -std::chrono::seconds(in.varint(kMostAge / 1s))};
  })};
}

Question read_question(Reader& reader) {
  switch (reader.varint(std::variant_size_v<Question> - 1)) {
    case 1:
      return Position{.round = reader.varint(),
                      .last = reader.varint(kMaxSeq),
                      .receipted = reader.varint(kMaxSeq),
                      .offered = reader.varint(kMaxSeq),
                      .link = reader.array<32>(),
                      .has_ahead = reader.varint(1) == 1,
                      .forked = reader.varint(1) == 1,
                      .collected = reader.varint(kMaxSeq),
                      .awaited = reader.varint(kMaxSeq),
                      .read = {reader.varint(kMaxSeq), reader.array<32>()},
                      .is_too_old = true};
    case 2:
      return NamesQuestion{.after = reader.varint(kMaxSeq),
                           .through = reader.varint(kMaxSeq),
                           .within = Duration(reader.varint(kMaxSeq))};
    case 3:
      return BytesQuestion{.seq = reader.varint(kMaxSeq), .piece = reader.varint(kMaxBatchBytes / kFetchBytes)};
    case 4:
      return SmallBatchesQuestion{.first = reader.varint(kMaxSeq), .count = reader.varint(kMaxSmallBatches)};
    case 5:
      return Recall{.first = reader.varint(kMaxSeq), .last = reader.varint(kMaxSeq)};
    case 6:
      return Echo{reader.varint()};
    case 7:
      return read_dates(reader);
    case 8:
      return StopsQuestion{.after = reader.varint(kMaxSeq), .through = reader.varint(kMaxSeq)};
    case 9:
      return Correction{std::string(reader.text(reader.remaining()))};
    default:
      return HeadQuestion{Duration(reader.varint(kMaxSeq))};
  }
}

void write_heads(Writer& writer, const std::vector<SignedHead>& heads, uint64_t after) {
  SignedHead before{.seq = after};
  for (const SignedHead& head : heads) {
    write(writer.varint(head.seq - before.seq), head.stored, before.stored.epoch);
    write(writer, head.sent.value_or(Signed{}), before.sent.value_or(Signed{}).epoch);
    before = head;
  }
}

/// Within (after, through].
std::vector<SignedHead> read_heads(Reader& reader, uint64_t after, uint64_t through) {
  std::vector<SignedHead> heads;
  for (SignedHead before{.seq = after}; reader.ok() && reader.remaining() > 0; before = heads.back()) {
    heads.push_back({before.seq + reader.varint(through - before.seq), read_signed(reader, before.stored.epoch),
                     read_signed(reader, before.sent.value_or(Signed{}).epoch)});
    reader.require(heads.back().seq > before.seq);
  }
  return heads;
}

void write_label(Writer& writer, const Label& label) {
  write_without_name(writer, label);
  writer.text(label.name);
}

std::string read_name(Reader& reader) {
  std::string name(reader.text(kMaxIdBytes));
  reader.require(name.empty() || is_valid_id(name));
  return name;
}

Label read_label(Reader& reader) {
  Label label = read_without_name(reader);
  reader.require(is_valid_id(label.id) && label.details.is_known_format());
  reader.require(label.fate == Fate::kStored || (is_stopped(label.fate) && label.details.stop_terms()));
  label.name = read_name(reader);
  return label;
}

BatchRecord read_batch(Reader& reader, std::string_view previous_id) {
  BatchRecord batch{.id = std::string(previous_id.substr(0, reader.varint(previous_id.size())))};
  batch.id += reader.text(kMaxIdBytes);
  reader.require(is_valid_id(batch.id));
  batch.bytes = reader.varint(kMaxBatchBytes);
  batch.check = reader.array<sizeof(LinkCheck)>();
  return batch;
}

Record read_fields(Reader& reader, uint64_t kind, std::string_view previous_id, const Epoch& previous_epoch) {
  switch (kind) {
    case 0:
      return read_batch(reader, previous_id);
    case 1:
      return SentRecord{read_signed(reader, previous_epoch)};
    case 2:
      return CollectedRecord{{reader.varint(kMaxSeq), reader.array<32>(), reader.array<32>()}, read_signed(reader)};
    case 3:
      return CheckpointRecord{read_checkpoint(reader)};
    case 4:
      return NameRecord{read_label(reader)};
    case 5:
      return ReturnedRecord{.seq = reader.varint(kMaxSeq), .bytes = reader.varint(kMaxBatchBytes)};
    default:
      return OldHeadRecord{read_signed(reader), read_signed(reader)};
  }
}

Bytes extensions_of(const auto& /*record*/) { return {}; }

Bytes extensions_of(const SentRecord& run) {
  Writer writer;
  if (run.is_awaited) write_extension(writer, kAwaitedTag, [](Writer&) {});
  return writer.take();
}

Bytes extensions_of(const ReturnedRecord& returned) {
  Writer writer;
  if (!returned.channel.empty())
    write_extension(writer, kChannelTag, [&](Writer& value) { value.text(returned.channel); });
  return writer.take();
}

/// Zero for none. Otherwise one more than the zigzag of the step in time, and then the rest as they are.
void write_change(Writer& writer, const Details& details, const Details& previous) {
  if (!details.accepted_at) return void(writer.varint(0));
  const int64_t step = (*details.accepted_at - previous.accepted_at.value_or(SigningTime())).count();
  writer.varint(step < 0 ? -2 * step : 2 * step + 1).raw(details.more);
}

Details read_change(Reader& reader, const Details& previous) {
  const auto code = static_cast<int64_t>(reader.varint(2 * kLatestSigningTime.time_since_epoch().count() + 1));
  if (code == 0) return {};
  const SigningTime time =
      previous.accepted_at.value_or(SigningTime()) + SigningTime::duration(code % 2 == 0 ? -code / 2 : code / 2);
  Details details{time, to_bytes(reader.rest())};
  reader.require(time >= SigningTime() && time <= kLatestSigningTime && details.is_known_format());
  return details;
}

Bytes extensions_of(const BatchRecord& batch, const Details& previous) {
  if (batch.name.empty() && batch.first_chunk == 0 && batch.details == previous && batch.passage == Passage::kFirst)
    return {};
  Writer writer;
  if (!batch.name.empty()) write_extension(writer, kNameTag, [&](Writer& value) { value.text(batch.name); });
  if (batch.first_chunk > 0) {
    write_extension(writer, kFirstChunkTag, [&](Writer& value) { value.varint(batch.first_chunk); });
  }
  if (batch.details != previous)
    write_extension(writer, kDetailsTag, [&](Writer& value) { write_change(value, batch.details, previous); });
  if (batch.passage != Passage::kFirst) {
    write_extension(writer, kPassageTag, [&](Writer& value) {
      value.varint(static_cast<uint8_t>(batch.passage));
      if (!batch.has_bytes()) value.raw(batch.sha256);
    });
  }
  return writer.take();
}

}  // namespace

Bytes encode(const Progress& progress, const Epoch& usual) {
  Writer writer;
  write(writer.varint(progress.seq), progress.stored, usual);
  if (progress.mark.seq > 0) {
    write_extension(writer, kMarkTag, [&](Writer& value) {
      write(value.varint(progress.seq - progress.mark.seq), progress.mark.collected, usual);
    });
  }
  if (progress.largest_batch.fits() < kMaxBatchBytes) {
    write_extension(writer, kLargestBatchTag, [&](Writer& value) {
      value.varint(progress.largest_batch.now).varint(progress.largest_batch.ever);
    });
  }
  if (progress.full) write_extension(writer, kFullTag, [](Writer&) {});
  if (progress.cursor.seq > 0) {
    write_extension(writer, kCursorTag,
                    [&](Writer& value) { value.varint(progress.cursor.seq).raw(progress.cursor.link); });
  }
  if (progress.challenge > 0)
    write_extension(writer, kChallengeTag, [&](Writer& value) { value.varint(progress.challenge); });
  if (progress.label_format) write_count(writer, kLabelFormatTag, *progress.label_format);
  if (progress.abilities != 0) write_count(writer, kAbilitiesTag, progress.abilities);
  if (progress.stops.last > 0) write_extension(writer, kStopsTag, [&](Writer& value) { write(value, progress.stops); });
  if (progress.turn.number > 0)
    write_extension(writer, kStatusTurnTag, [&](Writer& value) { progress.turn.write(value); });
  return writer.take();
}

std::optional<Progress> decode_progress(ByteView bytes, const Epoch& usual) {
  Reader reader(bytes);
  Progress progress{.seq = reader.varint(kMaxSeq), .stored = read_signed(reader, usual)};
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag == kMarkTag) progress.mark = {progress.seq - value.varint(progress.seq), read_signed(value, usual)};
    if (tag == kLargestBatchTag) progress.largest_batch = {value.varint(kMaxBatchBytes), value.varint(kMaxBatchBytes)};
    if (tag == kLabelFormatTag) progress.label_format = value.varint();
    if (tag == kAbilitiesTag) progress.abilities = value.varint();
    if (tag == kStopsTag) progress.stops = read_stops(value);
    if (tag == kStatusTurnTag) progress.turn = CollectorTurn::read(value);
    if (tag == kFullTag) progress.full = true;
    if (tag == kChallengeTag) progress.challenge = value.varint();
    if (tag == kCursorTag) progress.cursor = {value.varint(kMaxSeq), value.array<32>()};
  });
  return if_finished(reader, progress);
}

Bytes encode(const Question& question) {
  Writer writer;
  writer.fixed(kVersion).varint(question.index());
  std::visit(Overloaded{[&](const HeadQuestion& head) {
                          writer.varint(head.names_kept_for.count());
                          write_era(writer, kSendersEraTag, head.era);
                          if (head.receivers_era > 0)
                            write_extension(writer, kHeardEraTag,
                                            [&](Writer& value) { value.varint(head.receivers_era); });
                          if (head.drop_list_version) write_count(writer, kDropListVersionTag, *head.drop_list_version);
                        },
                        [&](const Position& position) {
                          writer.varint(position.round).varint(position.last).varint(position.receipted);
                          writer.varint(position.offered).raw(position.link).varint(position.has_ahead ? 1 : 0);
                          writer.varint(position.forked ? 1 : 0).varint(position.collected).varint(position.awaited);
                          writer.varint(position.read.seq).raw(position.read.link);
                          if (position.forks.steps > 0) {
                            write_count(writer, kPositionForksTag, position.forks.steps);
                            write_count(writer, kPositionResolvedAtTag, position.forks.resolved_at);
                          }
                          write_collections(writer, position);
                          write_drop_list(writer, kPositionDropListTag, position.drop_list);
                          write_agreement(writer, kPositionAgreementTag, position.agreement);
                        },
                        [&](const NamesQuestion& names) {
                          writer.varint(names.after).varint(names.through).varint(names.within.count());
                          if (names.wants_heads) write_extension(writer, kWantsHeadsTag, [](Writer&) {});
                        },
                        [&](const BytesQuestion& bytes) { writer.varint(bytes.seq).varint(bytes.piece); },
                        [&](const SmallBatchesQuestion& small) { writer.varint(small.first).varint(small.count); },
                        [&](const Recall& recall) {
                          writer.varint(recall.first).varint(recall.last);
                          if (recall.in_any_channel) write_extension(writer, kAnyChannelTag, [](Writer&) {});
                        },
                        [&](const Echo& echo) {
                          writer.varint(echo.challenge);
                          if (echo.kept_turn > 0) write_count(writer, kKeptTurnTag, echo.kept_turn);
                          write_agreement(writer, kEchoAgreementTag, echo.agreement);
                        },
                        [&](const Dates& dates) { write_dates(writer, dates); },
                        [&](const Correction& correction) { writer.text(correction.proof); },
                        [&](const StopsQuestion& stops) { writer.varint(stops.after).varint(stops.through); }},
             question);
  return writer.take();
}

std::optional<Question> decode_question(ByteView bytes) {
  Reader reader(bytes);
  reader.require(reader.fixed<uint8_t>() == kVersion);
  Question question = read_question(reader);
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    auto* head = std::get_if<HeadQuestion>(&question);
    if (head != nullptr && tag == kSendersEraTag) head->era = read_era(value);
    if (head != nullptr && tag == kHeardEraTag) head->receivers_era = value.varint();
    if (head != nullptr && tag == kDropListVersionTag) head->drop_list_version = value.varint();
    auto* position = std::get_if<Position>(&question);
    if (position != nullptr && tag == kPositionForksTag) position->forks = ForkCount::resolving(value.varint(kMaxSeq));
    if (position != nullptr && tag == kPositionResolvedAtTag)
      position->forks.resolved_at = value.varint(position->forks.steps);
    if (position != nullptr && tag == kCollectedTag) position->unsigned_collected = read_by_channel(value);
    if (position != nullptr && tag == kPerhapsCollectedTag) position->perhaps_collected = value.varint(kMaxSeq);
    if (position != nullptr && tag == kPositionTurnTag) {
      position->turn = CollectorTurn::read(value);
      position->is_too_old = false;
    }
    if (position != nullptr && tag == kPositionDropListTag) position->drop_list = DropList::read(value);
    if (position != nullptr && tag == kPositionAgreementTag) position->agreement = read_agreement(value);
    auto* echo = std::get_if<Echo>(&question);
    if (echo != nullptr && tag == kKeptTurnTag) echo->kept_turn = value.varint();
    if (echo != nullptr && tag == kEchoAgreementTag) echo->agreement = read_agreement(value);
    auto* names = std::get_if<NamesQuestion>(&question);
    if (names != nullptr && tag == kWantsHeadsTag) names->wants_heads = true;
    auto* recall = std::get_if<Recall>(&question);
    if (recall != nullptr && tag == kAnyChannelTag) recall->in_any_channel = true;
  });
  return if_finished(reader, question);
}

Bytes encode(const HeadAnswer& answer) {
  Writer writer;
  writer.fixed(kVersion).raw(answer.epoch).blob(encode(answer.progress, answer.epoch));
  writer.raw(answer.head.link).raw(answer.head.other_links).varint(answer.most_run_weight);
  if (answer.sent) write_extension(writer, kSentTag, [&](Writer& value) { write(value, *answer.sent); });
  if (answer.part.chunks > 0) {
    write_extension(writer, kPartTag, [&](Writer& value) { value.raw(answer.part.check).varint(answer.part.chunks); });
  }
  if (answer.ahead.seq > 0) {
    write_extension(writer, kAheadTag, [&](Writer& value) { value.varint(answer.ahead.seq).raw(answer.ahead.link); });
  }
  if (answer.forks) write_count(writer, kHeardForksTag, answer.forks->steps);
  write_era(writer, kReceiversEraTag, answer.era);
  if (answer.forks && answer.forks->steps > 0) write_count(writer, kHeardResolvedAtTag, answer.forks->resolved_at);
  write_drop_list(writer, kKeptDropListTag, answer.drop_list);
  return writer.take();
}

std::optional<HeadAnswer> decode_head_answer(ByteView bytes) {
  Reader reader(bytes);
  reader.require(reader.fixed<uint8_t>() == kVersion);
  HeadAnswer answer{.epoch = reader.array<sizeof(Epoch)>()};
  const std::optional<Progress> progress = decode_progress(reader.blob(reader.remaining()), answer.epoch);
  if (!progress) return std::nullopt;
  answer.progress = *progress;
  answer.head = {
      .seq = progress->seq, .link = reader.array<32>(), .other_links = reader.array<32>(), .stops = progress->stops};
  answer.most_run_weight = reader.varint(kMaxRunWeight);
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag == kSentTag) answer.sent = read_signed(value);
    if (tag == kPartTag) answer.part = {value.array<sizeof(LinkCheck)>(), value.varint(kMaxChunks)};
    if (tag == kHeardForksTag) answer.forks = ForkCount::resolving(value.varint(kMaxSeq));
    if (tag == kHeardResolvedAtTag && answer.forks) answer.forks->resolved_at = value.varint(answer.forks->steps);
    if (tag == kReceiversEraTag) answer.era = read_era(value);
    if (tag == kAheadTag) answer.ahead = {value.varint(kMaxSeq), value.array<32>()};
    if (tag == kKeptDropListTag) answer.drop_list = DropList::read(value);
  });
  return if_finished(reader, answer);
}

Bytes encode(const NamesAnswer& answer) {
  Writer writer;
  write(writer, answer.start);
  write_list(writer, answer.labels, write_label);
  write_extension(writer, kCollectionsTag, [&](Writer& value) {
    for (const auto& [seq, at] : answer.collections)
      value.varint(seq - answer.start.seq).varint(std::min(-at, kMostAge).count());
  });
  if (answer.follows_damage) write_extension(writer, kFollowsDamageTag, [](Writer&) {});
  if (!answer.heads.empty())
    write_extension(writer, kHeadsTag, [&](Writer& value) { write_heads(value, answer.heads, answer.start.seq); });
  return writer.take();
}

std::optional<NamesAnswer> decode_names_answer(ByteView bytes) {
  Reader reader(bytes);
  NamesAnswer answer{.start = read_checkpoint(reader), .labels = read_list(reader, bytes.size(), read_label)};
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag == kFollowsDamageTag) answer.follows_damage = true;
    while (tag == kCollectionsTag && value.ok() && value.remaining() > 0) {
      answer.collections.push_back(
          {answer.start.seq + value.varint(answer.labels.size()), -Duration(value.varint(kMostAge.count()))});
    }
    if (tag == kHeadsTag) answer.heads = read_heads(value, answer.start.seq, answer.start.seq + answer.labels.size());
  });
  return if_finished(reader, std::move(answer));
}

void RecordCodec::write(Writer& writer, const Record& record) {
  const Bytes extensions =
      std::visit(Overloaded{[this](const BatchRecord& one) { return extensions_of(one, details_); },
                            [](const auto& one) { return extensions_of(one); }},
                 record);
  // A stream has no end to mark that of the extensions, so they get a length, which few records need.
  writer.varint(2 * record.index() + (extensions.empty() ? 0 : 1));
  std::visit(Overloaded{[&](const BatchRecord& next) {
                          const size_t shared = std::ranges::mismatch(next.id, id_).in1 - next.id.begin();
                          writer.varint(shared).text(std::string_view(next.id).substr(shared));
                          writer.varint(next.bytes).raw(next.check);
                        },
                        [&](const SentRecord& run) { custody::write(writer, run.sent, epoch_); },
                        [&](const CollectedRecord& mark) {
                          writer.varint(mark.head.seq).raw(mark.head.link).raw(mark.head.other_links);
                          custody::write(writer, mark.collected);
                        },
                        [&](const CheckpointRecord& skip) { custody::write(writer, skip.checkpoint); },
                        [&](const NameRecord& name) { write_label(writer, name.label); },
                        [&](const ReturnedRecord& returned) { writer.varint(returned.seq).varint(returned.bytes); },
                        [&](const OldHeadRecord& head) {
                          custody::write(writer, head.stored);
                          custody::write(writer, head.sent);
                        }},
             record);
  if (!extensions.empty()) writer.blob(extensions);
  note(record);
}

Record RecordCodec::read(Reader& reader) const {
  const uint64_t kind_and_flag = reader.varint(2 * std::variant_size_v<Record> - 1);
  Record record = read_fields(reader, kind_and_flag / 2, id_, epoch_);
  if (auto* const batch = std::get_if<BatchRecord>(&record)) batch->details = details_;
  if (kind_and_flag % 2 == 0) return record;
  Reader extensions(reader.blob(kMaxDetailedRecordBytes));
  read_extensions(extensions, [&](uint64_t tag, Reader& value) {
    auto* const batch = std::get_if<BatchRecord>(&record);
    auto* const returned = std::get_if<ReturnedRecord>(&record);
    if (auto* const run = std::get_if<SentRecord>(&record); run != nullptr && tag == kAwaitedTag)
      run->is_awaited = true;
    if (returned != nullptr && tag == kChannelTag) returned->channel = value.text(kMaxChannelNameBytes);
    if (batch != nullptr && tag == kNameTag) batch->name = read_name(value);
    if (batch != nullptr && tag == kFirstChunkTag) batch->first_chunk = value.varint(kMaxChunks);
    if (batch != nullptr && tag == kDetailsTag) batch->details = read_change(value, details_);
    if (batch != nullptr && tag == kPassageTag && value.require(batch->details.stop_terms().has_value())) {
      batch->passage = static_cast<Passage>(value.varint(static_cast<uint8_t>(Passage::kInDoubt)));
      if (!batch->has_bytes()) batch->sha256 = value.array<sizeof(crypto::Digest)>();
    }
  });
  reader.require(extensions.ok());
  return record;
}

void RecordCodec::note(const Record& record) {
  if (const auto* batch = std::get_if<BatchRecord>(&record))
    std::tie(id_, details_) = std::tie(batch->id, batch->details);
  if (const auto* run = std::get_if<SentRecord>(&record)) epoch_ = run->sent.epoch;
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
