#include "store/recent_chunks.h"

namespace relaymesh::store {
namespace {

/// Keeping track of a tiny chunk takes more memory than its bytes.
constexpr size_t kMostChunks = 32 * 1024;

uint64_t place_of(const Extent& extent) { return extent.segment * kMaxSegmentBytes + extent.offset; }

}  // namespace

void RecentChunks::add(const Extent& extent, Pieces pieces) {
  by_place_.emplace(place_of(extent), oldest_first_.insert(oldest_first_.end(), {extent, std::move(pieces)}));
  bytes_ += extent.size;
  *total_ += extent.size;
  while ((*total_ > most_bytes_ && bytes_ > most_bytes_ / 16) || oldest_first_.size() > kMostChunks)
    take(oldest_first_.front().extent);
}

Pieces RecentChunks::take(const Extent& extent) {
  const auto found = by_place_.find(place_of(extent));
  if (found == by_place_.end()) return {};
  Pieces pieces = std::move(found->second->pieces);
  bytes_ -= found->second->extent.size;
  *total_ -= found->second->extent.size;
  oldest_first_.erase(found->second);
  by_place_.erase(found);
  return pieces;
}

}  // namespace relaymesh::store
