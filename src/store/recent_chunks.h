#pragma once

#include <list>
#include <unordered_map>

#include "store/segments.h"

namespace relaymesh::store {

/// The chunks that were put last, kept in memory for their first reader. The oldest give way.
class RecentChunks {
 public:
  explicit RecentChunks(uint64_t most_bytes) : most_bytes_(most_bytes) {}

  void add(const Extent& extent, Pieces pieces);
  /// Empty if the chunk is not here.
  Pieces take(const Extent& extent);

 private:
  struct Chunk {
    Extent extent;
    Pieces pieces;
  };

  uint64_t most_bytes_;
  uint64_t bytes_ = 0;
  std::list<Chunk> oldest_first_;
  std::unordered_map<uint64_t, std::list<Chunk>::iterator> by_place_;
};

}  // namespace relaymesh::store
