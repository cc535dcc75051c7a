#include "group/replication/settled.h"

#include "crypto/hash.h"
#include "group/codec.h"

namespace relaymesh::group {

BOOST_DESCRIBE_STRUCT(Settled, (), (term, segments, position))

namespace {

const std::string kName = "settled";

uint64_t size_of_file(store::Disk& disk, const std::string& name) {
  return disk.open_to_read(name).and_then([](const store::FilePtr& file) { return file->size(); }).value_or(0);
}

}  // namespace

void SyncedSegments::follow(const Operation& operation, Position after) {
  using enum Operation::Kind;
  if (operation.kind == kCreate || operation.kind == kRename || operation.kind == kRemove) {
    forget(operation.name);
    forget(operation.new_name);
  } else if (const auto segment = store::segment_number(operation.name)) {
    if (operation.kind == kWrite) unsynced_[*segment] = operation.offset + operation.bytes.size();
    if (operation.kind == kSync && unsynced_.contains(*segment))
      unmarked_[*segment] = unsynced_.extract(*segment).mapped();
  }
  if (!operation.marks()) return;
  for (const auto& [segment, length] : unmarked_) lengths_[segment] = length;
  unmarked_.clear();
  position_ = after;
}

void SyncedSegments::forget(const std::string& name) {
  const std::optional<uint64_t> segment = store::segment_number(name);
  if (!segment) return;
  for (store::SegmentLengths* each : {&unsynced_, &unmarked_, &lengths_}) each->erase(*segment);
}

uint64_t length_of(const store::SegmentLengths& lengths, const std::string& name) {
  const std::optional<uint64_t> segment = store::segment_number(name);
  return segment && lengths.contains(*segment) ? lengths.at(*segment) : 0;
}

Settled read_settled(store::Disk& copy, store::Disk& store) {
  const Buffer bytes = copy.read_once(kName, 0, size_of_file(copy, kName)).value_or(Buffer());
  Reader in(bytes.view());
  const crypto::Digest digest = in.array<32>();
  if (!in.ok()) return {};
  const Buffer fields = bytes.slice(digest.size());
  if (digest != crypto::sha256(fields.view())) return {};
  Settled settled = decode_fields<Settled>(fields).value_or(Settled{});
  for (auto& [segment, length] : settled.segments)
    length = std::min(length, size_of_file(store, store::segment_name(segment)));
  return settled;
}

store::DiskStatus write_settled(store::Disk& copy, const Settled& settled) {
  const std::string draft = kName + ".new";
  const Bytes fields = encode_fields(settled);
  const crypto::Digest digest = crypto::sha256(fields);
  RM_ASSIGN(const store::FilePtr file, copy.create(draft));
  RM_TRY(file->write(0, std::array{ByteView(digest), ByteView(fields)}));
  RM_TRY(file->sync());
  RM_TRY(copy.rename(draft, kName));
  return copy.sync_names();
}

store::DiskStatus forget_settled(store::Disk& copy) {
  RM_ASSIGN(const std::vector<std::string> names, copy.list());
  if (std::ranges::count(names, kName) == 0) return {};
  RM_TRY(copy.remove(kName));
  return copy.sync_names();
}

}  // namespace relaymesh::group
