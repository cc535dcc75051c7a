#include "custody/book.h"

#include "custody/types.h"

namespace relaymesh::custody {
namespace {

/// The sizes of the chunks follow from the size of the batch.
void write_payload(Writer& writer, const store::PayloadPtr& payload) {
  writer.varint(payload ? 1 : 0);
  if (!payload) return;
  for (const store::Extent& extent : payload->extents()) {
    writer.varint(extent.segment).varint(extent.offset).fixed(extent.checksum);
  }
}

store::PayloadPtr read_payload(Reader& reader, uint64_t bytes, const std::shared_ptr<store::Segments>& segments) {
  if (reader.varint(1) == 0) return nullptr;
  auto payload = std::make_shared<store::Payload>(segments);
  while (bytes > 0 && reader.ok()) {
    const auto size = static_cast<uint32_t>(std::min<uint64_t>(bytes, store::kChunkBytes));
    payload->add({.segment = reader.varint(),
                  .offset = static_cast<uint32_t>(reader.varint(store::kMaxSegmentBytes - size)),
                  .size = size,
                  .checksum = reader.fixed<uint64_t>()});
    bytes -= size;
  }
  return payload;
}

void write_entry(Writer& writer, const Entry& entry) {
  write(writer, entry.label);
  write_payload(writer, entry.payload);
}

}  // namespace

Book::Book(uint64_t number, Side side, std::string peer, const Checkpoint& first, Writer& changes, Totals& totals)
    : number_(number),
      side_(side),
      peer_(std::move(peer)),
      changes_(changes),
      bytes_(totals.bytes),
      names_(totals.names),
      chain_(first) {}

std::optional<uint64_t> Book::find(std::string_view id) const {
  const auto found = seq_by_id_.find(id);
  if (found == seq_by_id_.end()) return std::nullopt;
  return found->second;
}

const Book::SignedHead& Book::head_over(uint64_t seq) const {
  const auto head = std::ranges::lower_bound(heads_, seq, {}, &SignedHead::seq);
  RM_CHECK(head != heads_.end());
  return *head;
}

std::optional<uint64_t> Book::next_without_bytes(uint64_t seq) const {
  for (seq = std::max(seq, collected()) + 1; seq <= last(); ++seq) {
    if (lacks_bytes(seq)) return seq;
  }
  return std::nullopt;
}

Writer& Book::record(Writer& writer, RecordKind kind) const {
  return writer.fixed(static_cast<uint8_t>(kind)).varint(number_);
}

void Book::rebase(const Checkpoint& base) {
  write(record(changes_, RecordKind::kRebase), base);
  unlist(chain_.base().seq, last());
  chain_ = Chain(base);
  expired_ = base.seq;
  collections_.clear();
  heads_.clear();
  pending_bytes_ = 0;
}

void Book::append(Label label, store::PayloadPtr payload) {
  Entry& entry = chain_.append(std::move(label));
  set_payload(entry, std::move(payload));
  write_entry(record(changes_, RecordKind::kAppend), entry);
  names_.add(1);
  if (side_ == Side::kInbox) return;
  pending_bytes_ += entry.label.bytes;
  // A receiver may remember a name that its sender forgot and used again. The newer use counts.
  seq_by_id_.erase(entry.label.id);
  seq_by_id_.emplace(entry.label.id, last());
}

void Book::attach(uint64_t seq, store::PayloadPtr payload) {
  write_payload(record(changes_, RecordKind::kAttach).varint(seq), payload);
  set_payload(chain_.at(seq), std::move(payload));
}

void Book::truncate(uint64_t last) {
  record(changes_, RecordKind::kTruncate).varint(last);
  unlist(last, chain_.last());
  chain_.keep_through(last);
  while (!heads_.empty() && heads_.back().seq > last) heads_.pop_back();
  const auto beyond = std::ranges::lower_bound(collections_, last, {}, &Collection::seq);
  if (beyond != collections_.end()) {
    beyond->seq = last;
    collections_.erase(chain_.size() == 0 ? beyond : beyond + 1, collections_.end());
  }
  expired_ = std::min(expired_, last);
  pending_bytes_ = bytes_between(receipted(), last);
}

void Book::add_head(const SignedHead& head) {
  record(changes_, RecordKind::kHead).varint(head.seq).raw(head.signature);
  pending_bytes_ -= bytes_between(receipted(), head.seq);
  heads_.push_back(head);
}

void Book::collect(uint64_t through, Duration now) {
  if (through <= collected()) return;
  record(changes_, RecordKind::kCollect).varint(through).varint(now.count());
  if (!collections_.empty() && collections_.back().at / 1s == now / 1s) collections_.pop_back();
  collections_.push_back({through, now});
}

uint64_t Book::collected_by(Duration time) const {
  const auto later = std::ranges::upper_bound(collections_, time, {}, &Collection::at);
  return later == collections_.begin() ? 0 : std::prev(later)->seq;
}

void Book::age(Duration bytes_collected_by, Duration names_collected_by) {
  if (const uint64_t through = collected_by(bytes_collected_by); through > expired_) expire(through);
  if (chain_.size() == 0) return;
  // The last name stays, so that the next batch can always be put after it.
  uint64_t through = std::min({collected_by(names_collected_by), expired_, last() - 1});
  if (side_ == Side::kOutbox) {
    // The base must be a checkpoint that the receiver has signed.
    const auto later = std::ranges::upper_bound(heads_, through, {}, &SignedHead::seq);
    through = later == heads_.begin() ? 0 : std::prev(later)->seq;
  }
  if (through > chain_.base().seq) forget(through);
}

void Book::expire(uint64_t through) {
  record(changes_, RecordKind::kExpire).varint(through);
  while (expired_ < through) set_payload(chain_.at(++expired_), nullptr);
}

void Book::forget(uint64_t through) {
  record(changes_, RecordKind::kForget).varint(through);
  unlist(chain_.base().seq, through);
  chain_.forget_through(through);
  while (!heads_.empty() && heads_.front().seq < through) heads_.pop_front();
  while (!collections_.empty() && collections_.front().seq <= through) collections_.pop_front();
}

void Book::unlist(uint64_t after, uint64_t through) {
  for (uint64_t seq = after + 1; seq <= through; ++seq) {
    Entry& entry = chain_.at(seq);
    if (find(entry.label.id) == seq) seq_by_id_.erase(entry.label.id);
    set_payload(entry, nullptr);
    names_.remove(1);
  }
}

void Book::set_payload(Entry& entry, store::PayloadPtr payload) {
  if (entry.payload) bytes_.remove(entry.label.bytes);
  entry.payload = std::move(payload);
  if (entry.payload) bytes_.add(entry.label.bytes);
}

uint64_t Book::bytes_between(uint64_t after, uint64_t through) const {
  uint64_t bytes = 0;
  for (uint64_t seq = after + 1; seq <= through; ++seq) bytes += chain_.at(seq).label.bytes;
  return bytes;
}

void Book::replay(RecordKind kind, Reader& reader, const std::shared_ptr<store::Segments>& segments) {
  if (kind == RecordKind::kRebase) return rebase(read_checkpoint(reader));
  if (kind == RecordKind::kAppend) {
    Label label = read_label(reader);
    store::PayloadPtr payload = read_payload(reader, label.bytes, segments);
    return append(std::move(label), std::move(payload));
  }
  const uint64_t seq = reader.varint(last());
  if (!reader.require(seq >= chain_.base().seq)) return;
  switch (kind) {
    case RecordKind::kAttach:
      if (reader.require(seq > expired_)) attach(seq, read_payload(reader, chain_.at(seq).label.bytes, segments));
      return;
    case RecordKind::kTruncate:
      return truncate(seq);
    case RecordKind::kHead:
      return add_head({seq, reader.array<64>()});
    case RecordKind::kCollect:
      return collect(seq, Duration(reader.varint(kMaxSeq)));
    case RecordKind::kExpire:
      return expire(seq);
    case RecordKind::kForget:
      if (reader.require(seq <= expired_)) forget(seq);
      return;
    default:
      reader.require(false);
  }
}

void Book::write_snapshot(Writer& writer) const {
  write(record(writer, RecordKind::kRebase), chain_.base());
  for (uint64_t seq = chain_.base().seq + 1; seq <= last(); ++seq) {
    write_entry(record(writer, RecordKind::kAppend), chain_.at(seq));
  }
  for (const SignedHead& head : heads_) record(writer, RecordKind::kHead).varint(head.seq).raw(head.signature);
  for (const Collection& collection : collections_) {
    record(writer, RecordKind::kCollect).varint(collection.seq).varint(collection.at.count());
  }
  record(writer, RecordKind::kExpire).varint(expired_);
}

}  // namespace relaymesh::custody
