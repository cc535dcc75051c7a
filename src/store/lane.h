#pragma once

#include "store/segments.h"

namespace relaymesh::store {

/// One line of chunks on their way into segments, written by one job at a time. Writes to one file take turns in
/// the kernel, so it takes several lanes to use more than one core, or to keep a disk busy.
class Lane {
 public:
  struct Chunk {
    Extent extent;
    Pieces pieces;
    /// For a segment's first chunk: the unused segment whose file it takes over.
    std::optional<uint64_t> spare;
    /// The same for all of a lane.
    bool cached = false;
  };

  /// Belongs to its job from `begin_write` to `end_write`.
  class Write {
   public:
    /// Blocks. After a shortage it may be run again.
    DiskStatus run(Disk& disk);
    [[nodiscard]] const std::vector<FilePtr>& touched() const { return touched_; }
    /// On the disk, after the write.
    [[nodiscard]] uint64_t free_bytes() const { return free_bytes_; }

   private:
    friend class Lane;
    DiskStatus begin_segment(Disk& disk, Chunk& first);

    std::vector<Chunk> chunks_;
    uint64_t bytes_ = 0;
    FilePtr open_file_;
    std::vector<FilePtr> touched_;
    uint64_t free_bytes_ = 0;
  };

  /// Chunks come in the order of their places.
  void add(Chunk chunk);
  /// Takes all that is queued.
  std::shared_ptr<Write> begin_write();
  void end_write(Write& write);
  void drop_queued() { queued_.clear(); }
  /// For when the next chunk will begin a segment. An open file would keep its space after it is removed.
  void close_if_idle();

  [[nodiscard]] bool writing() const { return writing_; }
  [[nodiscard]] uint64_t queued_bytes() const { return queued_bytes_; }
  // Since the start.
  [[nodiscard]] uint64_t added_bytes() const { return added_bytes_; }
  [[nodiscard]] uint64_t written_bytes() const { return written_bytes_; }

 private:
  std::vector<Chunk> queued_;
  uint64_t queued_bytes_ = 0;
  uint64_t added_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  bool writing_ = false;
  FilePtr open_file_;
};

}  // namespace relaymesh::store
