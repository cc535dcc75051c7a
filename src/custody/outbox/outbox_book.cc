#include "custody/outbox/outbox_book.h"

namespace relaymesh::custody {
namespace {

/// Release 0.4.1 also writes tag 2, which is skipped.
constexpr uint64_t kTallyTag = 1;
constexpr uint64_t kUnlistedDropsTag = 3;
constexpr uint64_t kLastEndTag = 4;
constexpr uint64_t kCollectorTurnTag = 6;
constexpr uint64_t kDroppedBatchTag = 1;

std::optional<std::pair<uint64_t, uint32_t>> place_of(const Entry& entry) {
  if (!entry.payload || entry.payload->extents().empty()) return std::nullopt;
  return std::pair(entry.payload->extents().front().segment, entry.payload->extents().front().offset);
}

}  // namespace

void OutboxBook::set_epoch(const Epoch& epoch, uint64_t tally) {
  if (epoch_ == epoch && tally_ == tally) return;
  epoch_ = epoch;
  tally_ = tally;
  write_epoch(changes());
}

void OutboxBook::set_last_end(const LastEnd& end) {
  if (std::exchange(last_end_, end) != end) write_epoch(changes());
}

void OutboxBook::set_turn(const CollectorTurn& turn) {
  if (std::exchange(turn_, turn) != turn) write_epoch(changes());
}

void OutboxBook::set_mark(const Mark& mark) {
  mark_ = mark;
  write_mark(changes());
}

std::vector<crypto::Digest> OutboxBook::dropped(std::string_view id) const {
  std::vector<crypto::Digest> hashes;
  for (auto [next, end] = dropped_.equal_range(id); next != end; ++next) hashes.push_back(next->second.batch.sha256);
  return hashes;
}

std::vector<DroppedBatch> OutboxBook::dropped_as(const Sought& sought) const {
  std::vector<DroppedBatch> named;
  for (const auto& [id, dropped] : dropped_) {
    if (sought.matches(dropped.batch)) named.push_back(dropped);
  }
  return named;
}

void OutboxBook::note_dropped(const DroppedBatch& dropped, uint64_t until) {
  dropped_until_ = std::max(dropped_until_, until);
  write_dropped(changes(), dropped);
  const auto [first, end] = dropped_.equal_range(dropped.batch.id);
  const auto same =
      std::find_if(first, end, [&](const auto& one) { return one.second.batch.sha256 == dropped.batch.sha256; });
  same != end ? void(same->second = dropped) : void(dropped_.emplace(dropped.batch.id, dropped));
}

bool OutboxBook::has_unknown_drops(uint64_t forgotten) const {
  // The records of 0.4.1 count as unlisted through `dropped_until_`, though they lack only files' names.
  return drop_list().version() == 0 && unlisted_drops_through_ > std::max(forgotten, dropped_until_);
}

void OutboxBook::list_earlier_drops(uint64_t forgotten) {
  if (drop_list().version() > 0 || forks().resolved_at == 0 || has_unknown_drops(forgotten)) return;
  std::vector<BatchInfo> batches;
  batches.reserve(dropped_.size());
  for (const auto& [id, dropped] : dropped_) batches.push_back(dropped.batch);
  set_drop_list(DropList::first(batches, dropped_until_));
}

void OutboxBook::note_unlisted_drops(uint64_t through) {
  if (through <= unlisted_drops_through_) return;
  unlisted_drops_through_ = through;
  write_epoch(changes());
}

std::optional<uint64_t> OutboxBook::sharing_key(uint64_t seq) const {
  const auto found = shared_.find(seq);
  return found != shared_.end() ? std::optional(found->second.key()) : std::nullopt;
}

store::PayloadPtr OutboxBook::bytes_to_share(uint64_t seq, const std::optional<crypto::Digest>& sha256) const {
  if (seq <= expired() || lacks_bytes(seq)) return nullptr;
  const EntryPtr entry = chain().at(seq).value_or(nullptr);
  const bool serves = entry && entry->label.sha256 == sha256 && entry->label.bytes >= kLeastSharedBytes &&
                      entry->payload && !chain().shelf().segments()->has_lost(entry->payload->extents());
  return serves ? entry->payload : nullptr;
}

void OutboxBook::share(uint64_t seq, uint64_t key, uint64_t bytes) {
  const auto [place, is_new] = shared_.try_emplace(seq, shared_bytes_, key, bytes);
  if (seq <= collected()) place->second.collect();
  if (is_new) write_shared(changes(), seq);
}

Read<OutboxBook::KeysByPlace> OutboxBook::sharing_keys_after(uint64_t seq) const {
  KeysByPlace keys;
  for (auto next = shared_.upper_bound(seq); next != shared_.end(); ++next) {
    if (!chain().has(next->first)) continue;
    RM_ASSIGN(const EntryPtr entry, chain().at(next->first));
    if (const auto place = place_of(*entry)) keys[*place] = next->second.key();
  }
  return keys;
}

void OutboxBook::share_again(const KeysByPlace& keys) {
  for (uint64_t seq = chain().archived() + 1; seq <= last() && !keys.empty(); ++seq) {
    const Entry& entry = chain().recent(seq);
    if (const auto place = place_of(entry); place && keys.contains(*place))
      share(seq, keys.at(*place), entry.label.bytes);
  }
}

void OutboxBook::attach(uint64_t seq, store::PayloadPtr payload) {
  shared_.erase(seq);
  Book::attach(seq, std::move(payload));
}

Read<void> OutboxBook::detach(uint64_t seq) {
  shared_.erase(seq);
  return Book::detach(seq);
}

void OutboxBook::collect(uint64_t through, Duration at) {
  for (auto next = shared_.upper_bound(collected()); next != shared_.end() && next->first <= through; ++next)
    next->second.collect();
  Book::collect(through, at);
}

void OutboxBook::expire(uint64_t through) {
  shared_.erase(shared_.begin(), shared_.upper_bound(through));
  Book::expire(through);
}

void OutboxBook::copy_marks(const Book& from) {
  Book::copy_marks(from);
  const auto& other = dynamic_cast<const OutboxBook&>(from);
  if (other.mark_.seq > 0) set_mark(other.mark_);
  if (other.epoch_) set_epoch(*other.epoch_, other.tally_);
  set_last_end(other.last_end_);
  set_turn(other.turn_);
  for (const auto& [id, dropped] : other.dropped_) note_dropped(dropped, other.dropped_until_);
  note_unlisted_drops(other.unlisted_drops_through_);
  for (const auto& [seq, hold] : other.shared_) share(seq, hold.key(), hold.bytes());
}

void OutboxBook::replace(History history) {
  shared_.clear();
  Book::replace(std::move(history));
  mark_ = {};
}

void OutboxBook::append(Label label, store::PayloadPtr payload) {
  pending_bytes_ += label.bytes;
  Book::append(std::move(label), std::move(payload));
}

void OutboxBook::truncate(const Checkpoint& last) {
  shared_.erase(shared_.upper_bound(last.seq), shared_.end());
  Book::truncate(last);
  if (mark_.seq > last.seq) mark_ = {};
}

void OutboxBook::add_head(const SignedHead& head) {
  pending_bytes_ -= chain().sums(receipted(), head.seq).bytes;
  Book::add_head(head);
}

void OutboxBook::recount() {
  Book::recount();
  pending_bytes_ = chain().sums(receipted(), last()).bytes;
}

void OutboxBook::forget(const Checkpoint& through) {
  Book::forget(through);
  if (through.seq <= dropped_until_ || dropped_.empty()) return;
  dropped_.clear();
  note_unlisted_drops(dropped_until_);
}

void OutboxBook::write_side(Writer& writer) const {
  if (mark_.seq > 0) write_mark(writer);
  write_epoch(writer);
  for (const auto& [id, dropped] : dropped_) write_dropped(writer, dropped);
  for (const auto& [seq, hold] : shared_) write_shared(writer, seq);
}

void OutboxBook::write_shared(Writer& writer, uint64_t seq) const {
  const SharedBytes::Hold& hold = shared_.at(seq);
  write_own(writer, RecordKind::kShared,
            [&](Writer& fields) { fields.varint(seq).fixed(hold.key()).varint(hold.bytes()); });
}

void OutboxBook::write_mark(Writer& writer) const {
  write_own(writer, RecordKind::kMark, [&](Writer& fields) { write(fields.varint(mark_.seq), mark_.collected); });
}

void OutboxBook::write_epoch(Writer& writer) const {
  if (!epoch_) return;
  write_own(writer, RecordKind::kEpoch, [&](Writer& fields) {
    write_extension(fields.raw(epoch_.value_or(Epoch{})), kTallyTag, [&](Writer& value) { value.varint(tally_); });
    if (unlisted_drops_through_ > 0)
      write_extension(fields, kUnlistedDropsTag, [&](Writer& value) { value.varint(unlisted_drops_through_); });
    if (last_end_ != LastEnd{})
      write_extension(fields, kLastEndTag,
                      [&](Writer& value) { value.varint(last_end_.version).varint(last_end_.sent); });
    if (turn_.number > 0) write_extension(fields, kCollectorTurnTag, [&](Writer& value) { turn_.write(value); });
  });
}

void OutboxBook::write_dropped(Writer& writer, const DroppedBatch& dropped) const {
  const BatchInfo& batch = dropped.batch;
  write_own(writer, RecordKind::kDropped, [&](Writer& fields) {
    fields.text(batch.id).raw(batch.sha256).varint(dropped_until_);
    if (batch.seq == 0) return;
    write_extension(fields, kDroppedBatchTag, [&](Writer& value) {
      value.varint(dropped.after).varint(batch.seq).varint(batch.bytes).raw(batch.chain).text(batch.name);
      if (!batch.details.empty()) write(value, batch.details);
    });
  });
}

void OutboxBook::replay_dropped(RecordReader& record) {
  DroppedBatch dropped;
  BatchInfo& batch = dropped.batch;
  batch.id = record.fields.text(kMaxIdBytes);
  batch.sha256 = record.fields.array<sizeof(crypto::Digest)>();
  const uint64_t until = dropped.after = record.fields.varint(kMaxSeq);
  record.read_extensions([&](uint64_t tag, Reader& value) {
    if (tag != kDroppedBatchTag) return;
    dropped.after = value.varint(kMaxSeq);
    batch.seq = value.varint(kMaxSeq);
    batch.bytes = value.varint(kMaxBatchBytes);
    batch.chain = value.array<sizeof(crypto::Digest)>();
    batch.name = value.text(kMaxIdBytes);
    if (value.remaining() > 0) batch.details = read_details(value);
  });
  // 0.4.1 kept no file's name.
  if (batch.seq == 0) note_unlisted_drops(until);
  note_dropped(dropped, until);
}

void OutboxBook::replay(RecordKind kind, RecordReader& record) {
  Reader& reader = record.fields;
  switch (kind) {
    case RecordKind::kMark:
      return set_mark({reader.varint(last()), read_signed(reader)});
    case RecordKind::kDropped:
      return replay_dropped(record);
    case RecordKind::kEpoch: {
      const Epoch epoch = reader.array<sizeof(Epoch)>();
      uint64_t tally = 0;
      record.read_extensions([&](uint64_t tag, Reader& value) {
        if (tag == kTallyTag) tally = value.varint();
        if (tag == kUnlistedDropsTag) note_unlisted_drops(value.varint(kMaxSeq));
        if (tag == kCollectorTurnTag) turn_ = CollectorTurn::read(value);
        if (tag == kLastEndTag) last_end_ = {value.varint(), value.varint(kMaxSeq)};
      });
      return set_epoch(epoch, tally);
    }
    case RecordKind::kShared: {
      const uint64_t seq = reader.varint(last());
      const auto key = reader.fixed<uint64_t>();
      if (reader.require(seq > expired())) share(seq, key, reader.varint(kMaxBatchBytes));
      return;
    }
    default:
      return Book::replay(kind, record);
  }
}

}  // namespace relaymesh::custody
