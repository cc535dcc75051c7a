#pragma once

#include "custody/book.h"
#include "custody/recovery/export.h"

namespace relaymesh::custody {

/// Writes chunks end to end into the segments of a new store. Every call blocks.
class Packer {
 public:
  Packer(store::Disk& disk, Export::Watcher watcher) : disk_(disk), watcher_(std::move(watcher)) {}

  [[nodiscard]] const std::shared_ptr<store::Segments>& segments() const { return segments_; }
  Status put(size_t lane, store::Payload& payload, ByteView chunk);
  /// One slice of the book's entries, up to `through`.
  Status archive(Book& book, uint64_t through);
  Status sync();

 private:
  store::Disk& disk_;
  Export::Watcher watcher_;
  bool is_synced_ = true;
  std::shared_ptr<store::Segments> segments_ = std::make_shared<store::Segments>();
  std::array<store::FilePtr, store::kLanes> files_;
};

}  // namespace relaymesh::custody
