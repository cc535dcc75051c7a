#include "group/replication/borrowed.h"

#include "store/folder.h"

namespace relaymesh::group {
namespace {

using store::DiskStatus;

/// A short read goes through the cache, which after a failed sync may show what the disk lacks. So a short part is read
/// with the bytes before it, and a short file is not trusted.
bool has_every_part(store::Disk& disk, const DigestComparison& comparison) {
  for (size_t part = 0; part < comparison.digests.size(); ++part) {
    const uint64_t offset = comparison.offset + part * kPartBytes;
    const uint64_t end = std::min<uint64_t>(offset + kPartBytes, comparison.offset + comparison.bytes);
    if (end < kPartBytes) return false;
    const auto own = disk.read_once(comparison.name, end - kPartBytes, kPartBytes);
    if (!own || crypto::sha256(own->view().last(end - offset)) != comparison.digests[part]) return false;
  }
  return true;
}

}  // namespace

DiskStatus Borrowed::borrow(const std::string& lenders_prefix, const std::string& name) {
  if (!disk_->link(lenders_prefix + name, prefix_ + name)) return disk_->create(prefix_ + name).map([](const auto&) {});
  names_.insert(name);
  return {};
}

DiskStatus Borrowed::make_way_for(const Operation& operation) {
  using enum Operation::Kind;
  if (operation.kind == kMark || operation.kind == kSync || operation.kind == kSyncNames) return {};
  if (operation.kind == kRename) names_.erase(operation.new_name);
  if (names_.erase(operation.name) == 0 || operation.kind == kRemove) return {};
  if (operation.kind == kCreate) return disk_->remove(prefix_ + operation.name);
  if (operation.kind != kRename) return duplicate(prefix_ + operation.name);
  names_.insert(operation.new_name);
  return {};
}

store::DiskResult<Difference> Borrowed::compare(const DigestComparison& comparison) {
  store::Folder store(disk_, prefix_);
  RM_ASSIGN(store::FilePtr file, store.open(comparison.name));
  RM_ASSIGN(const uint64_t size, file->size());
  const bool differs =
      (comparison.ends_file && size != comparison.offset + comparison.bytes) || !has_every_part(store, comparison);
  if (differs) {
    RM_TRY(make_way_for({Operation::Kind::kCreate, comparison.name}));
    RM_ASSIGN(file, store.create(comparison.name));
  }
  if (differs || comparison.ends_file) RM_TRY(file->sync());
  return Difference{.lacks_whole_file = differs};
}

DiskStatus Borrowed::duplicate(const std::string& name) {
  RM_ASSIGN(const store::FilePtr shared, disk_->open_to_read(name));
  RM_ASSIGN(const uint64_t size, shared->size());
  RM_ASSIGN(const store::FilePtr own, disk_->create(draft_));
  for (uint64_t offset = 0; offset < size; offset += kPartBytes) {
    RM_ASSIGN(const Buffer part, disk_->read_once(name, offset, std::min<uint64_t>(kPartBytes, size - offset)));
    // Holes stay holes, but the last part gives the size.
    if (offset + part.size() == size || std::ranges::any_of(part.view(), std::identity()))
      RM_TRY(own->write(offset, std::array{part.view()}));
  }
  RM_TRY(own->sync());
  return disk_->rename(draft_, name);
}

}  // namespace relaymesh::group
