#include "group/replication/comparison.h"

namespace relaymesh::group {
namespace {

store::DiskStatus clear(store::File& file, uint64_t offset, size_t size) {
  file.discard(offset, size);
  // Some file systems cannot make holes.
  const Bytes zeros(size);
  if (Bytes left(size); file.read(offset, left) && left == zeros) return {};
  return file.write(offset, std::array{ByteView(zeros)});
}

}  // namespace

DigestComparison comparison_of(const Operation& write, bool ends_file) {
  DigestComparison comparison{write.name, write.offset, write.bytes.size(), ends_file};
  for (size_t at = 0; at < write.bytes.size(); at += kPartBytes)
    comparison.digests.push_back(
        crypto::sha256(write.bytes.view().subspan(at, std::min(kPartBytes, write.bytes.size() - at))));
  return comparison;
}

store::DiskResult<Difference> StaleParts::compare(store::Disk& disk, const DigestComparison& comparison) {
  RM_ASSIGN(const store::FilePtr file, disk.open(comparison.name));
  RM_ASSIGN(const uint64_t file_bytes, file->size());
  const uint64_t end = comparison.offset + comparison.bytes;
  if (comparison.ends_file && file_bytes > end) {
    RM_ASSIGN(const store::FilePtr emptied, disk.create(comparison.name));
    RM_TRY(emptied->sync());
    parts_.erase(comparison.name);
    return Difference{.lacks_whole_file = true};
  }
  Difference difference;
  for (size_t part = 0; part < comparison.digests.size(); ++part) {
    const uint64_t offset = comparison.offset + part * kPartBytes;
    const size_t size = std::min<uint64_t>(kPartBytes, end - offset);
    const size_t present = std::min<uint64_t>(size, file_bytes - std::min(file_bytes, offset));
    const Buffer own = present == size ? disk.read_once(comparison.name, offset, size).value_or(Buffer()) : Buffer();
    if (own.empty() || crypto::sha256(own.view()) != comparison.digests[part]) {
      difference.parts |= uint64_t{1} << part;
      if (present > 0) parts_[comparison.name][offset] = present;
    } else if (size < kPartBytes) {
      // A short read goes through the cache, which after a failed sync may show what the disk lacks.
      RM_TRY(file->write(offset, std::array{own.view()}));
    }
  }
  if (comparison.ends_file) RM_TRY(file->sync());
  return difference;
}

store::DiskStatus StaleParts::clear_in(store::Disk& disk, const std::string& name) {
  const auto found = parts_.find(name);
  if (found == parts_.end()) return {};
  RM_ASSIGN(const store::FilePtr file, disk.open(name));
  for (const auto& [offset, size] : found->second) RM_TRY(clear(*file, offset, size));
  RM_TRY(file->sync());
  parts_.erase(found);
  return {};
}

store::DiskStatus StaleParts::clear_all(store::Disk& disk) {
  while (!parts_.empty()) RM_TRY(clear_in(disk, parts_.begin()->first));
  return {};
}

store::DiskStatus StaleParts::make_way_for(store::Disk& disk, const Operation& operation) {
  using enum Operation::Kind;
  if (operation.kind == kCreate || operation.kind == kRemove) parts_.erase(operation.name);
  if (operation.kind != kRename) return {};
  parts_.erase(operation.new_name);
  return clear_in(disk, operation.name);
}

}  // namespace relaymesh::group
