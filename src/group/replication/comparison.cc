#include "group/replication/comparison.h"

namespace relaymesh::group {
namespace {

store::DiskStatus clear(store::File& file, uint64_t offset, size_t size) {
  if (size == 0) return {};
  // Some file systems cannot make holes.
  RM_TRY(file.write(offset, std::array{ByteView(Bytes(size))}));
  file.discard(offset, size);
  return {};
}

}  // namespace

Comparison comparison_of(const Operation& write, bool ends_file) {
  Comparison comparison{write.name, write.offset, write.bytes.size(), ends_file};
  for (size_t at = 0; at < write.bytes.size(); at += kPartBytes)
    comparison.digests.push_back(
        crypto::sha256(write.bytes.view().subspan(at, std::min(kPartBytes, write.bytes.size() - at))));
  return comparison;
}

store::DiskResult<Difference> clear_what_differs(store::Disk& disk, const Comparison& comparison) {
  RM_ASSIGN(const store::FilePtr file, disk.open(comparison.name));
  RM_ASSIGN(const uint64_t file_bytes, file->size());
  const uint64_t end = comparison.offset + comparison.bytes;
  if (comparison.ends_file && file_bytes > end) {
    RM_ASSIGN(const store::FilePtr emptied, disk.create(comparison.name));
    RM_TRY(emptied->sync());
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
      RM_TRY(clear(*file, offset, present));
    } else if (size < kPartBytes) {
      // A short read goes through the cache, which after a failed sync may show what the disk lacks.
      RM_TRY(file->write(offset, std::array{own.view()}));
    }
  }
  if (comparison.ends_file) RM_TRY(file->sync());
  return difference;
}

}  // namespace relaymesh::group
