// How a book is written to the journal, and read back.

#include "base/codec_parts.h"
#include "custody/book.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kAppendNameTag = 1;
constexpr uint64_t kCheckpointTag = 1;
constexpr uint64_t kDuplicateTag = 2;
constexpr uint64_t kForksTag = 1;
constexpr uint64_t kMissedForkTag = 2;
constexpr uint64_t kResolvedAtTag = 3;
constexpr uint64_t kDoubtedAfterTag = 4;
constexpr uint64_t kDropListTag = 5;
constexpr uint64_t kEraTag = 1;
constexpr uint64_t kMembersKeysTag = 2;

void write_keys(Writer& fields, const std::vector<crypto::PublicKey>& keys) {
  write_list(fields, keys, [](Writer& out, const auto& key) { out.raw(key); });
}

std::vector<crypto::PublicKey> read_keys(Reader& fields) {
  return read_list(fields, Firm::kMaxKeys, [](Reader& in) { return in.array<32>(); });
}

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

}  // namespace

void Book::write_seq(Writer& writer, RecordKind kind, uint64_t seq) const {
  write_own(writer, kind, [&](Writer& fields) { fields.varint(seq); });
}

void Book::write_slice(Writer& writer, const Slice& slice, size_t heads, const std::optional<Checkpoint>& end) const {
  write_own(writer, RecordKind::kSlice, [&](Writer& fields) {
    fields.varint(slice.last).varint(heads).varint(slice.bytes).varint(slice.summary_bytes);
    write_extents(fields.fixed(slice.summary_checksum), slice.payload->extents());
    if (end) write_checkpoint_extension(fields, *end);
    if (!slice.duplicate) return;
    write_extension(fields, kDuplicateTag, [&extents = slice.duplicate->extents()](Writer& value) {
      write_extents(value.varint((extents.size() - 1) * store::kChunkBytes + extents.back().size), extents);
    });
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

void Book::write_forked(Writer& writer) const {
  write_own(writer, RecordKind::kForked, [&](Writer& fields) {
    write_extension(fields.varint(forked_ ? 1 : 0), kForksTag, [&](Writer& value) { value.varint(forks_.steps); });
    if (forked_ && has_missed_fork_) write_extension(fields, kMissedForkTag, [](Writer&) {});
    write_extension(fields, kResolvedAtTag, [&](Writer& value) { value.varint(forks_.resolved_at); });
    if (forked_ && doubted_after_ > 0)
      write_extension(fields, kDoubtedAfterTag, [&](Writer& value) { value.varint(doubted_after_); });
    if (drop_list_.version() > 0)
      write_extension(fields, kDropListTag, [&](Writer& value) { drop_list_.write(value); });
  });
}

void Book::write_firm(Writer& writer) const {
  write_own(writer, RecordKind::kFirm, [&](Writer& fields) {
    write_keys(fields.varint(firm_.has_left ? 1 : 0), firm_.keys);
    if (firm_.era > 0) write_extension(fields, kEraTag, [&](Writer& value) { value.varint(firm_.era); });
    if (firm_.members_keys.empty()) return;
    write_extension(fields, kMembersKeysTag, [&](Writer& value) {
      if (firm_.members_keys != firm_.keys) write_keys(value, firm_.members_keys);
    });
  });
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
  if (stored_format_ > 0) write_seq(writer, RecordKind::kLabelFormat, stored_format_);
  write_history(writer);
  for (const Collection& collection : collections_) write_collection(writer, collection);
  write_seq(writer, RecordKind::kExpire, expired());
  if (forked_ || forks_.steps > 0 || drop_list_.version() > 0) write_forked(writer);
  write_side(writer);
  vault_.write_snapshot(writer);
}

void Book::replay(RecordKind kind, RecordReader& record) {
  Reader& reader = record.fields;
  switch (kind) {
    case RecordKind::kRebase:
      return rebase(read_checkpoint(reader));
    case RecordKind::kAppend: {
      Label label = read_without_name(reader);
      store::PayloadPtr payload = hold(read_payload(reader, label.bytes), segments());
      record.read_extensions([&](uint64_t tag, Reader& value) {
        if (tag == kAppendNameTag) label.name = value.text(kMaxIdBytes);
      });
      return append(std::move(label), std::move(payload));
    }
    case RecordKind::kLabelFormat:
      return raise_label_format(reader.varint(kNewestLabels));
    case RecordKind::kDropHeads:
      return drop_heads(reader.varint(history_.recent_heads().size()));
    case RecordKind::kForked: {
      const bool forked = reader.varint(1) == 1;
      ForkCount forks;
      doubted_after_ = 0;
      record.read_extensions([&](uint64_t tag, Reader& value) {
        if (tag == kForksTag) forks = ForkCount::resolving(value.varint());
        if (tag == kMissedForkTag) note_missed_fork();
        if (tag == kResolvedAtTag) forks.resolved_at = value.varint(forks.steps);
        if (tag == kDoubtedAfterTag) doubted_after_ = value.varint(kMaxSeq);
        if (tag == kDropListTag) drop_list_ = DropList::read(value);
      });
      return set_forked(forked, forks);
    }
    case RecordKind::kSlice:
      return replay_slice(record);
    case RecordKind::kVaultAdd:
    case RecordKind::kVolume:
    case RecordKind::kVaultExpire:
      return vault_.replay(kind, record, segments());
    case RecordKind::kFirm: {
      const bool has_left = reader.varint(1) == 1;
      Firm firm{read_keys(reader), has_left};
      record.read_extensions([&](uint64_t tag, Reader& value) {
        if (tag == kEraTag) firm.era = value.varint();
        if (tag == kMembersKeysTag) firm.members_keys = value.remaining() > 0 ? read_keys(value) : firm.keys;
      });
      return set_firm(std::move(firm));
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
      return attach(seq, hold(read_payload(reader, history_.recent(seq).label.bytes), segments()));
    case RecordKind::kFate:
      if (!reader.require(seq > history_.archived())) return;
      return history_.set_fate(seq, static_cast<Fate>(reader.varint(static_cast<uint8_t>(Fate::kWithdrawn))));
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
  slice.payload = hold(read_extents(reader, slice.bytes), segments());
  Checkpoint end;
  record.read_extensions([&](uint64_t tag, Reader& value) {
    if (tag == kCheckpointTag) end = read_checkpoint(value);
    if (tag == kDuplicateTag) slice.duplicate = hold(read_extents(value, value.varint(UINT32_MAX)), segments());
  });
  reader.require(reader.ok() && slice.bytes > 0 && history_.replay_slice(std::move(slice), heads, end));
}

}  // namespace relaymesh::custody
