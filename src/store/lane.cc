#include "store/lane.h"

#include <utility>

namespace relaymesh::store {

DiskStatus Lane::Write::run(Disk& disk) {
  while (!chunks_.empty()) {
    auto next = chunks_.begin();
    const Extent& first = next->extent;
    if (first.offset == 0) RM_TRY(begin_segment(disk, *next));
    std::vector<ByteView> parts;
    const uint32_t start = next->cached ? first.offset : first.offset / kPageBytes * kPageBytes;
    for (uint32_t end = start; next != chunks_.end() && next->extent.segment == first.segment; ++next) {
      if (next->extent.offset > end) parts.push_back(ByteView(kZeroPage).first(next->extent.offset - end));
      for (const Buffer& piece : next->pieces) parts.push_back(piece.view());
      end = next->extent.offset + next->extent.size;
    }
    RM_TRY(open_file_->write(start, parts));
    touched_.push_back(open_file_);
    chunks_.erase(chunks_.begin(), next);
  }
  RM_ASSIGN(free_bytes_, disk.free_bytes());
  return {};
}

DiskStatus Lane::Write::begin_segment(Disk& disk, Chunk& first) {
  const std::string name = segment_name(first.extent.segment);
  if (first.spare) {
    RM_TRY(disk.rename(segment_name(*first.spare), name));
    first.spare.reset();
  } else {
    RM_TRY(disk.create(name));
  }
  RM_ASSIGN(open_file_, first.cached ? disk.open(name) : disk.open_uncached(name));
  return disk.sync_names();
}

void Lane::add(Chunk chunk) {
  queued_bytes_ += chunk.extent.size;
  added_bytes_ += chunk.extent.size;
  queued_.push_back(std::move(chunk));
}

std::shared_ptr<Lane::Write> Lane::begin_write() {
  RM_CHECK(!writing_);
  writing_ = true;
  auto write = std::make_shared<Write>();
  write->chunks_ = std::exchange(queued_, {});
  write->bytes_ = std::exchange(queued_bytes_, 0);
  write->open_file_ = std::move(open_file_);
  return write;
}

void Lane::end_write(Write& write) {
  writing_ = false;
  written_bytes_ += write.bytes_;
  open_file_ = std::move(write.open_file_);
}

void Lane::close_if_idle() {
  if (written_bytes_ == added_bytes_) open_file_.reset();
}

}  // namespace relaymesh::store
