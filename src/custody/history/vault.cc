#include "custody/history/vault.h"

#include "custody/types.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kCollectedAtTag = 1;

Writer& write_facts(Writer& writer, const Volume& volume) {
  writer.varint(volume.era).varint(volume.last).varint(volume.earliest.time_since_epoch().count());
  return writer.varint(volume.latest.time_since_epoch().count()).varint(volume.added_at.count());
}

Volume read_facts(Reader& reader) {
  const auto time = [&] { return SigningTime(std::chrono::milliseconds(reader.varint(INT64_MAX))); };
  return {reader.varint(kMaxSeq), reader.varint(kMaxSeq), time(), time(), Duration(reader.varint(kMaxSeq))};
}

void write_extensions(Writer& writer, const Volume& volume) {
  if (const std::optional<Duration> at = volume.collected_at)
    write_extension(writer, kCollectedAtTag, [&](Writer& value) { value.varint(at->count()); });
}

void read_extensions(RecordReader& record, Volume& volume) {
  record.read_extensions([&](uint64_t tag, Reader& value) {
    if (tag == kCollectedAtTag) volume.collected_at = Duration(value.varint(kMaxSeq));
  });
}

}  // namespace

void Vault::add(const Volume& open, ByteView bytes) {
  open_ = open;
  open_bytes_.insert(open_bytes_.end(), bytes.begin(), bytes.end());
  write_open(changes_, bytes);
}

void Vault::close(Volume volume) {
  write_closed(changes_, volume);
  open_ = {.era = volume.era, .last = volume.last};
  open_bytes_ = Bytes();
  closed_bytes_ += volume.bytes;
  volumes_.push_back(std::move(volume));
}

void Vault::lose(size_t place, store::PayloadPtr stand_in) {
  Volume& volume = volumes_.at(place);
  closed_bytes_ -= std::exchange(volume.bytes, kLostVolume.size()) - kLostVolume.size();
  volume.payload = std::move(stand_in);
}

void Vault::expire(Duration added_by) {
  const uint64_t had = bytes();
  for (; !volumes_.empty() && volumes_.front().added_at <= added_by; volumes_.pop_front())
    closed_bytes_ -= volumes_.front().bytes;
  if (volumes_.empty() && open_.added_at <= added_by) {
    open_ = {.era = open_.era, .last = open_.last};
    open_bytes_ = Bytes();
  }
  if (bytes() == had) return;
  write_record(changes_, RecordKind::kVaultExpire,
               [&](Writer& fields) { fields.varint(book_number_).varint(added_by.count()); });
}

void Vault::write_open(Writer& writer, ByteView bytes) const {
  write_record(writer, RecordKind::kVaultAdd, [&](Writer& fields) {
    write_extensions(write_facts(fields.varint(book_number_), open_).blob(bytes), open_);
  });
}

void Vault::write_closed(Writer& writer, const Volume& volume) const {
  write_record(writer, RecordKind::kVolume, [&](Writer& fields) {
    write_extents(write_facts(fields.varint(book_number_), volume).varint(volume.bytes), volume.payload->extents());
    write_extensions(fields, volume);
  });
}

void Vault::write_snapshot(Writer& writer) const {
  for (const Volume& volume : volumes_) write_closed(writer, volume);
  if (open_.last > 0) write_open(writer, open_bytes_);
}

void Vault::replay(RecordKind kind, RecordReader& record, const std::shared_ptr<store::Segments>& segments) {
  Reader& reader = record.fields;
  if (kind == RecordKind::kVaultExpire) return expire(Duration(reader.varint(kMaxSeq)));
  Volume volume = read_facts(reader);
  if (kind == RecordKind::kVaultAdd) {
    const ByteView runs = reader.blob(reader.remaining());
    read_extensions(record, volume);
    return add(volume, runs);
  }
  volume.bytes = reader.varint(UINT32_MAX);
  const Extents extents = read_extents(reader, volume.bytes);
  read_extensions(record, volume);
  if (!reader.require(volume.bytes > 0)) return;
  volume.payload = hold(extents, segments);
  close(std::move(volume));
}

}  // namespace relaymesh::custody
