#include "custody/recovery/packer.h"

#include "store/checksum.h"

namespace relaymesh::custody {

Status Packer::put(size_t lane, store::Payload& payload, ByteView chunk) {
  RM_TRY(watcher_(chunk.size()));
  is_synced_ = false;
  const store::Extent extent = payload.place(lane, chunk.size(), store::checksum(chunk));
  store::FilePtr& file = files_.at(lane);
  if (extent.offset == 0) {
    if (file) RM_TRY(file->sync());
    RM_ASSIGN(file, disk_.create(store::segment_name(extent.segment)));
  }
  RM_TRY(file->write(extent.offset, std::array{chunk}));
  return {};
}

Status Packer::archive(Book& book, uint64_t through) {
  Draft draft = book.chain().draft(through, kMostPageEntries);
  const auto payload = std::make_shared<store::Payload>(segments_);
  for (ByteView rest = draft.bytes.view(); !rest.empty();) {
    const ByteView chunk = rest.first(std::min(rest.size(), store::kChunkBytes));
    RM_TRY(put(store::kLastingLane, *payload, chunk));
    rest = rest.subspan(chunk.size());
  }
  draft.slice.payload = payload;
  RM_TRY(book.chain().shelf().open_files(draft.slice,
                                         [&](uint64_t segment) { return disk_.open(store::segment_name(segment)); }));
  book.archive(std::move(draft));
  return {};
}

Status Packer::sync() {
  if (std::exchange(is_synced_, true)) return {};
  for (const store::FilePtr& file : files_) {
    if (file) RM_TRY(file->sync());
  }
  RM_TRY(disk_.sync_names());
  return {};
}

}  // namespace relaymesh::custody
