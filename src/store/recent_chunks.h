#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "store/segments.h"

namespace relaymesh::store {

/// The chunks that were put last, kept in memory for their first reader. The oldest give way.
class RecentChunks {
 public:
  /// `total` counts the bytes of all that share the limit. Each may keep a sixteenth of it whatever the others do.
  explicit RecentChunks(uint64_t most_bytes,
                        std::shared_ptr<std::atomic<uint64_t>> total = std::make_shared<std::atomic<uint64_t>>())
      : most_bytes_(most_bytes), total_(std::move(total)) {}
  RecentChunks(const RecentChunks&) = delete;
  RecentChunks& operator=(const RecentChunks&) = delete;
  ~RecentChunks() { *total_ -= bytes_; }

  void add(const Extent& extent, Pieces pieces);
  /// Empty if the chunk is not here.
  Pieces take(const Extent& extent);

 private:
  struct Chunk {
    Extent extent;
    Pieces pieces;
  };

  uint64_t most_bytes_;
  std::shared_ptr<std::atomic<uint64_t>> total_;
  uint64_t bytes_ = 0;
  std::list<Chunk> oldest_first_;
  boost::unordered_flat_map<uint64_t, std::list<Chunk>::iterator> by_place_;
};

}  // namespace relaymesh::store
