#include "custody/inbox/inbox_book.h"

#include "base/codec_parts.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kAheadChainTag = 1;
constexpr uint64_t kOpenTag = 1;
constexpr uint64_t kLeaseTag = 2;
constexpr uint64_t kCertaintyTag = 3;
constexpr uint64_t kSettledAfterEndTag = 4;
constexpr uint64_t kAgreedTag = 5;

}  // namespace

void InboxBook::restore_head(const SignedHead& head) {
  if (const size_t count = chain().heads_since(head.stored.time); count > 0) drop_heads(count);
  add_head(head);
}

Read<void> InboxBook::correct_fate(uint64_t seq, Fate fate) {
  RM_ASSIGN(const Checkpoint before, chain().checkpoint(seq - 1));
  RM_TRY(set_fate(seq, fate));
  drop_heads(std::ranges::count_if(chain().recent_heads(), [seq](const SignedHead& head) { return head.seq >= seq; }));
  if (fate != Fate::kStored) return {};
  drop_part();
  truncate(before);
  return {};
}

void InboxBook::set_agreed(uint64_t seq) {
  if (seq <= agreed_) return;
  agreed_ = seq;
  write_terms(changes());
}

void InboxBook::keep_names_longer(Duration by) {
  if (std::exchange(names_longer_, by) != by) write_terms(changes());
}

void InboxBook::set_certainty(const std::optional<Certainty>& certainty) {
  if (std::exchange(certainty_, certainty) != certainty) write_terms(changes());
}

void InboxBook::set_settled_after_end(uint64_t version) {
  if (version <= settled_after_end_) return;
  settled_after_end_ = version;
  write_terms(changes());
}

void InboxBook::set_collected_ahead(uint64_t through, const Cursor& chain) {
  if (through == collected_ahead_ && (through == 0 || chain == ahead_chain_)) return;
  collected_ahead_ = through;
  ahead_chain_ = chain;
  write_ahead(changes());
}

void InboxBook::set_senders_dates(std::vector<Collection> dates) {
  if (dates == senders_dates_) return;
  senders_dates_ = std::move(dates);
  write_senders_dates(changes());
}

void InboxBook::set_lease(LeaseRecord lease) {
  if (lease == lease_) return;
  lease_ = std::move(lease);
  write_terms(changes());
}

void InboxBook::save_part(Part part) {
  const size_t saved_chunks = part_ ? part_->chunks : 0;
  part_room_.set(part.chunks * store::kChunkBytes);
  part_ = std::move(part);
  write_part(changes(), saved_chunks);
}

void InboxBook::drop_part() {
  if (!part_) return;
  part_.reset();
  part_room_.set(0);
  write_part(changes(), 0);
}

void InboxBook::copy_marks(const Book& from) {
  Book::copy_marks(from);
  const auto& other = dynamic_cast<const InboxBook&>(from);
  keep_names_longer(other.names_longer_);
  set_certainty(other.certainty_);
  set_settled_after_end(other.settled_after_end_);
  set_senders_dates(other.senders_dates_);
  set_lease(other.lease_);
  set_agreed(other.agreed_);
  set_collected_ahead(other.collected_ahead_, other.ahead_chain_);
}

void InboxBook::replace(History history) {
  drop_part();
  Book::replace(std::move(history));
}

void InboxBook::append(Label label, store::PayloadPtr payload) {
  drop_part();
  Book::append(std::move(label), std::move(payload));
}

bool InboxBook::note_losses(const store::Segments& segments) {
  const bool has_lost_part = part_ && segments.has_lost(part_->payload->extents());
  if (has_lost_part) drop_part();
  return Book::note_losses(segments) || has_lost_part;
}

void InboxBook::write_side(Writer& writer) const {
  if (names_longer_ > Duration() || certainty_ || lease_ != LeaseRecord{} || agreed_ > 0) write_terms(writer);
  if (!senders_dates_.empty()) write_senders_dates(writer);
  if (collected_ahead_ > 0) write_ahead(writer);
  if (part_) write_part(writer, 0);
}

void InboxBook::write_terms(Writer& writer) const {
  write_own(writer, RecordKind::kNamesLonger, [&](Writer& fields) {
    fields.varint(names_longer_.count());
    if (certainty_ == Certainty{}) write_extension(fields, kOpenTag, [](Writer& value) { value.varint(1); });
    if (lease_ != LeaseRecord{}) write_extension(fields, kLeaseTag, [&](Writer& value) { lease_.write(value); });
    if (const Certainty known = certainty_.value_or(Certainty{}); known != Certainty{})
      write_extension(fields, kCertaintyTag, [&](Writer& value) { value.varint(known.ended_by).varint(known.era); });
    if (settled_after_end_ > 0)
      write_extension(fields, kSettledAfterEndTag, [&](Writer& value) { value.varint(settled_after_end_); });
    if (agreed_ > 0) write_extension(fields, kAgreedTag, [&](Writer& value) { value.varint(agreed_); });
  });
}

void InboxBook::write_ahead(Writer& writer) const {
  write_own(writer, RecordKind::kCollectAhead, [&](Writer& fields) {
    write_extension(fields.varint(collected_ahead_), kAheadChainTag,
                    [&](Writer& value) { value.varint(ahead_chain_.seq).raw(ahead_chain_.link); });
  });
}

void InboxBook::write_senders_dates(Writer& writer) const {
  write_own(writer, RecordKind::kSendersDates, [&](Writer& fields) {
    write_list(fields, senders_dates_,
               [](Writer& out, const Collection& date) { out.varint(date.seq).varint(date.at.count()); });
  });
}

void InboxBook::write_part(Writer& writer, size_t first_chunk) const {
  write_own(writer, RecordKind::kPart, [&](Writer& fields) {
    fields.varint(part_ ? part_->bytes : 0);
    if (!part_) return;
    fields.raw(part_->check).varint(part_->chunks).raw(part_->midstate);
    write_extents(fields, std::span(part_->payload->extents()).first(part_->chunks).subspan(first_chunk));
  });
}

void InboxBook::replay_part(Reader& reader) {
  Part part{.bytes = reader.varint(kMaxBatchBytes)};
  if (part.bytes == 0) return drop_part();
  part.check = reader.array<sizeof(LinkCheck)>();
  part.chunks = reader.varint((part.bytes - 1) / store::kChunkBytes);
  part.midstate = reader.array<sizeof(part.midstate)>();
  // Release 0.3.0 could leave out the drop before a part that starts again, which alone lists all its chunks.
  Reader whole = reader;
  read_extents(whole, part.chunks * store::kChunkBytes);
  if (whole.finished()) drop_part();
  part.payload = part_ ? part_->payload : std::make_shared<store::Payload>(segments());
  const size_t had = part.payload->extents().size();
  if (!reader.require(part.chunks > had)) return;
  for (const store::Extent& extent : read_extents(reader, (part.chunks - had) * store::kChunkBytes)) {
    part.payload->add(extent);
  }
  if (reader.ok()) save_part(std::move(part));
}

void InboxBook::replay(RecordKind kind, RecordReader& record) {
  Reader& reader = record.fields;
  switch (kind) {
    case RecordKind::kCollectAhead: {
      const uint64_t through = reader.varint(kMaxSeq);
      Cursor chain;
      record.read_extensions([&](uint64_t tag, Reader& value) {
        if (tag == kAheadChainTag) chain = {value.varint(kMaxSeq), value.array<32>()};
      });
      return set_collected_ahead(through, chain);
    }
    case RecordKind::kNamesLonger:
      keep_names_longer(Duration(reader.varint(kMaxSeq)));
      set_certainty(std::nullopt);
      return record.read_extensions([&](uint64_t tag, Reader& value) {
        if (tag == kOpenTag) set_certainty(Certainty{});
        if (tag == kLeaseTag) set_lease(LeaseRecord::read(value));
        if (tag == kCertaintyTag) set_certainty(Certainty{value.varint(), value.varint()});
        if (tag == kSettledAfterEndTag) set_settled_after_end(value.varint());
        if (tag == kAgreedTag) set_agreed(value.varint(kMaxSeq));
      });
    case RecordKind::kSendersDates:
      return set_senders_dates(read_list(reader, reader.remaining(), [](Reader& in) {
        return Collection{in.varint(kMaxSeq), read_clock(in)};
      }));
    case RecordKind::kPart:
      return replay_part(reader);
    default:
      return Book::replay(kind, record);
  }
}

}  // namespace relaymesh::custody
