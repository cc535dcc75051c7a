// How a book is written to the journal, and read back.

#include "base/codec_parts.h"
#include "custody/book.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kAppendNameTag = 1;
constexpr uint64_t kCheckpointTag = 1;
constexpr uint64_t kAheadChainTag = 1;
constexpr uint64_t kTallyTag = 1;
constexpr uint64_t kForksTag = 1;

void write_checkpoint_extension(Writer& fields, const Checkpoint& checkpoint) {
  write_extension(fields, kCheckpointTag, [&](Writer& value) { write(value, checkpoint); });
}

std::optional<Checkpoint> read_checkpoint_extension(RecordReader& record) {
  std::optional<Checkpoint> checkpoint;
  record.read_extensions([&](uint64_t tag, Reader& value) {
    if (tag == kCheckpointTag) checkpoint = read_checkpoint(value);
  });
  return checkpoint;
}

uint64_t read_count_extension(RecordReader& record, uint64_t wanted) {
  uint64_t count = 0;
  record.read_extensions([&](uint64_t tag, Reader& value) {
    if (tag == wanted) count = value.varint();
  });
  return count;
}

}  // namespace

template <typename WriteFields>
void Book::write_own(Writer& writer, RecordKind kind, WriteFields write_fields) const {
  write_record(writer, kind, [&](Writer& fields) { write_fields(fields.varint(number_)); });
}

void Book::write_seq(Writer& writer, RecordKind kind, uint64_t seq) const {
  write_own(writer, kind, [&](Writer& fields) { fields.varint(seq); });
}

void Book::write_slice(Writer& writer, const Slice& slice, size_t heads, const std::optional<Checkpoint>& end) const {
  write_own(writer, RecordKind::kSlice, [&](Writer& fields) {
    fields.varint(slice.last).varint(heads).varint(slice.bytes).varint(slice.summary_bytes);
    write_extents(fields.fixed(slice.summary_checksum), slice.payload->extents());
    if (end) write_checkpoint_extension(fields, *end);
  });
}

void Book::write_cut(Writer& writer, RecordKind kind, const Checkpoint& checkpoint) const {
  write_own(writer, kind, [&](Writer& fields) {
    fields.varint(checkpoint.seq);
    // Its page may be gone by the time that this record is read.
    if (checkpoint.seq < history_.archived()) write_checkpoint_extension(fields, checkpoint);
  });
}

void Book::write_append(Writer& writer, const Entry& entry) const {
  write_own(writer, RecordKind::kAppend, [&](Writer& fields) {
    write_without_name(fields, entry.label);
    write_payload(fields, entry.payload);
    if (entry.label.name.empty()) return;
    write_extension(fields, kAppendNameTag, [&](Writer& value) { value.text(entry.label.name); });
  });
}

void Book::write_attach(Writer& writer, uint64_t seq) const {
  write_own(writer, RecordKind::kAttach,
            [&](Writer& fields) { write_payload(fields.varint(seq), history_.recent(seq).payload); });
}

void Book::write_head(Writer& writer, const SignedHead& head) const {
  write_own(writer, head.sent ? RecordKind::kHead : RecordKind::kOldHead,
            [&](Writer& fields) { write_signatures(fields.varint(head.seq), head); });
}

void Book::write_collection(Writer& writer, const Collection& collection) const {
  write_own(writer, RecordKind::kCollect,
            [&](Writer& fields) { fields.varint(collection.seq).varint(collection.at.count()); });
}

void Book::write_mark(Writer& writer) const {
  write_own(writer, RecordKind::kMark, [&](Writer& fields) { write(fields.varint(mark_.seq), mark_.collected); });
}

void Book::write_epoch(Writer& writer) const {
  if (!epoch_) return;
  write_own(writer, RecordKind::kEpoch, [&](Writer& fields) {
    write_extension(fields.raw(epoch_.value_or(Epoch{})), kTallyTag, [&](Writer& value) { value.varint(tally_); });
  });
}

void Book::write_forked(Writer& writer) const {
  write_own(writer, RecordKind::kForked, [&](Writer& fields) {
    write_extension(fields.varint(forked_ ? 1 : 0), kForksTag, [&](Writer& value) { value.varint(forks_); });
  });
}

void Book::write_ahead(Writer& writer) const {
  write_own(writer, RecordKind::kCollectAhead, [&](Writer& fields) {
    write_extension(fields.varint(collected_ahead_), kAheadChainTag,
                    [&](Writer& value) { value.varint(ahead_chain_.seq).raw(ahead_chain_.link); });
  });
}

void Book::write_senders_dates(Writer& writer) const {
  write_own(writer, RecordKind::kSendersDates, [&](Writer& fields) {
    write_list(fields, senders_dates_,
               [](Writer& out, const Collection& date) { out.varint(date.seq).varint(date.at.count()); });
  });
}

void Book::write_part(Writer& writer, size_t first_chunk) const {
  write_own(writer, RecordKind::kPart, [&](Writer& fields) {
    fields.varint(part_ ? part_->bytes : 0);
    if (!part_) return;
    fields.raw(part_->check).varint(part_->chunks).raw(part_->midstate);
    write_extents(fields, std::span(part_->payload->extents()).first(part_->chunks).subspan(first_chunk));
  });
}

void Book::write_firm(Writer& writer) const {
  write_own(writer, RecordKind::kFirm, [&](Writer& fields) {
    write_list(fields.varint(firm_.has_left ? 1 : 0), firm_.keys, [](Writer& out, const auto& key) { out.raw(key); });
  });
}

void Book::write_dropped(Writer& writer, const std::string& id, const crypto::Digest& sha256) const {
  write_own(writer, RecordKind::kDropped, [&](Writer& fields) { fields.text(id).raw(sha256).varint(dropped_until_); });
}

void Book::write_history(Writer& writer) const {
  write_own(writer, RecordKind::kRebase, [&](Writer& fields) { write(fields, history_.base()); });
  for (const Slice& slice : history_.slices()) {
    const bool is_last = slice.last == history_.archived();
    write_slice(writer, slice, 0, is_last ? std::optional(history_.archive_end()) : std::nullopt);
  }
  for (uint64_t seq = history_.archived() + 1; seq <= last(); ++seq) write_append(writer, history_.recent(seq));
  for (const SignedHead& head : history_.recent_heads()) write_head(writer, head);
}

void Book::write_snapshot(Writer& writer) const {
  write_firm(writer);
  write_history(writer);
  for (const Collection& collection : collections_) write_collection(writer, collection);
  write_seq(writer, RecordKind::kExpire, expired());
  if (mark_.seq > 0) write_mark(writer);
  write_epoch(writer);
  if (names_longer_ > Duration()) write_seq(writer, RecordKind::kNamesLonger, names_longer_.count());
  if (!senders_dates_.empty()) write_senders_dates(writer);
  if (forked_ || forks_ > 0) write_forked(writer);
  if (collected_ahead_ > 0) write_ahead(writer);
  if (part_) write_part(writer, 0);
  for (const auto& [id, sha256] : dropped_) write_dropped(writer, id, sha256);
  vault_.write_snapshot(writer);
}

void Book::replay(RecordKind kind, RecordReader& record) {
  Reader& reader = record.fields;
  switch (kind) {
    case RecordKind::kRebase:
      return rebase(read_checkpoint(reader));
    case RecordKind::kAppend: {
      Label label = read_without_name(reader);
      store::PayloadPtr payload = hold(read_payload(reader, label.bytes), history_.shelf().segments());
      record.read_extensions([&](uint64_t tag, Reader& value) {
        if (tag == kAppendNameTag) label.name = value.text(kMaxIdBytes);
      });
      return append(std::move(label), std::move(payload));
    }
    case RecordKind::kMark:
      return set_mark({reader.varint(last()), read_signed(reader)});
    case RecordKind::kDropped: {
      std::string id(reader.text(kMaxIdBytes));
      const crypto::Digest sha256 = reader.array<sizeof(crypto::Digest)>();
      return note_dropped(std::move(id), sha256, reader.varint(kMaxSeq));
    }
    case RecordKind::kCollectAhead: {
      const uint64_t through = reader.varint(kMaxSeq);
      Cursor chain;
      record.read_extensions([&](uint64_t tag, Reader& value) {
        if (tag == kAheadChainTag) chain = {value.varint(kMaxSeq), value.array<32>()};
      });
      return set_collected_ahead(through, chain);
    }
    case RecordKind::kNamesLonger:
      return keep_names_longer(Duration(reader.varint(kMaxSeq)));
    case RecordKind::kSendersDates:
      return set_senders_dates(read_list(reader, reader.remaining(), [](Reader& in) {
        return Collection{in.varint(kMaxSeq), read_clock(in)};
      }));
    case RecordKind::kDropHeads:
      return drop_heads(reader.varint(history_.recent_heads().size()));
    case RecordKind::kEpoch: {
      const Epoch epoch = reader.array<sizeof(Epoch)>();
      return set_epoch(epoch, read_count_extension(record, kTallyTag));
    }
    case RecordKind::kForked: {
      const bool forked = reader.varint(1) == 1;
      return set_forked(forked, read_count_extension(record, kForksTag));
    }
    case RecordKind::kPart:
      return replay_part(reader);
    case RecordKind::kSlice:
      return replay_slice(record);
    case RecordKind::kVaultAdd:
    case RecordKind::kVolume:
    case RecordKind::kVaultExpire:
      return vault_.replay(kind, record, history_.shelf().segments());
    case RecordKind::kFirm: {
      const bool has_left = reader.varint(1) == 1;
      return set_firm({read_list(reader, Firm::kMaxKeys, [](Reader& in) { return in.array<32>(); }), has_left});
    }
    default:
      const uint64_t seq = reader.varint(last());
      if (reader.require(seq >= history_.base().seq)) replay_at(seq, kind, record);
  }
}

std::optional<Checkpoint> Book::read_cut(uint64_t seq, RecordReader& record) const {
  if (seq >= history_.archived()) return history_.checkpoint(seq).value();
  const std::optional<Checkpoint> checkpoint = read_checkpoint_extension(record);
  return record.fields.require(checkpoint && checkpoint->seq == seq) ? checkpoint : std::nullopt;
}

void Book::replay_at(uint64_t seq, RecordKind kind, RecordReader& record) {
  Reader& reader = record.fields;
  switch (kind) {
    case RecordKind::kAttach:
      if (!reader.require(seq > std::max(expired(), history_.archived()))) return;
      return attach(seq, hold(read_payload(reader, history_.recent(seq).label.bytes), history_.shelf().segments()));
    case RecordKind::kTruncate:
      if (const std::optional<Checkpoint> last = read_cut(seq, record)) truncate(*last);
      return;
    case RecordKind::kOldHead:
    case RecordKind::kHead:
      if (reader.require(seq >= receipted())) add_head(read_signatures(reader, seq, kind == RecordKind::kOldHead));
      return;
    case RecordKind::kCollect:
      return collect(seq, read_clock(reader));
    case RecordKind::kExpire:
      if (reader.require(seq <= collected())) expire(seq);
      return;
    case RecordKind::kForget:
      if (!reader.require(seq <= expired())) return;
      if (const std::optional<Checkpoint> through = read_cut(seq, record)) forget(*through);
      return;
    default:
      reader.require(false);
  }
}

void Book::replay_slice(RecordReader& record) {
  Reader& reader = record.fields;
  Slice slice{.last = reader.varint(kMaxSeq)};
  const size_t heads = reader.varint();
  slice.bytes = reader.varint(UINT32_MAX);
  slice.summary_bytes = reader.varint(slice.bytes);
  slice.summary_checksum = reader.fixed<uint64_t>();
  slice.payload = hold(read_extents(reader, slice.bytes), history_.shelf().segments());
  const Checkpoint end = read_checkpoint_extension(record).value_or(Checkpoint{});
  reader.require(reader.ok() && slice.bytes > 0 && history_.replay_slice(std::move(slice), heads, end));
}

void Book::replay_part(Reader& reader) {
  Part part{.bytes = reader.varint(kMaxBatchBytes)};
  if (part.bytes == 0) return drop_part();
  part.check = reader.array<sizeof(LinkCheck)>();
  part.chunks = reader.varint((part.bytes - 1) / store::kChunkBytes);
  part.midstate = reader.array<sizeof(part.midstate)>();
  // Release 0.3.0 could leave out the drop before a part that starts again, which alone lists all its chunks.
  Reader whole = reader;
  read_extents(whole, part.chunks * store::kChunkBytes);
  if (whole.finished()) drop_part();
  part.payload = part_ ? part_->payload : std::make_shared<store::Payload>(history_.shelf().segments());
  const size_t had = part.payload->extents().size();
  if (!reader.require(part.chunks > had)) return;
  for (const store::Extent& extent : read_extents(reader, (part.chunks - had) * store::kChunkBytes)) {
    part.payload->add(extent);
  }
  if (reader.ok()) save_part(std::move(part));
}

}  // namespace relaymesh::custody
