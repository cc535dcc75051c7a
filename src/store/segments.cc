#include "store/segments.h"

#include <charconv>
#include <set>

#include "store/checksum.h"

namespace relaymesh::store {
namespace {

constexpr std::string_view kSegmentPrefix = "data-";
/// The unit in which holes are made.
constexpr uint32_t kBlockBytes = 16 * 1024;
/// Once in use, and not yet given back.
constexpr uint32_t kLoose = UINT32_MAX - 1;
constexpr uint32_t kDiscarded = UINT32_MAX;
/// An open segment with nothing in use is not worth replacing until it is this long, or else old: it may have
/// taken over a full file, and its lane may not be needed again.
constexpr uint32_t kLeastClosedBytes = 1024 * 1024;

std::span<uint32_t> blocks_of(std::vector<uint32_t>& holders, const Extent& extent) {
  const size_t first = extent.offset / kBlockBytes;
  const size_t end = (extent.offset + extent.size + kBlockBytes - 1) / kBlockBytes;
  if (holders.size() < end) holders.resize(end);
  return std::span(holders).subspan(first, end - first);
}

}  // namespace

uint64_t disk_bytes_of(std::span<const Extent> extents) {
  uint64_t bytes = 0;
  for (const Extent& extent : extents)
    bytes += round_up_to_page(extent.offset + extent.size) - round_up_to_page(extent.offset);
  return bytes;
}

std::string segment_name(uint64_t number) { return fmt::format("{}{:010}", kSegmentPrefix, number); }

std::optional<uint64_t> segment_number(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  uint64_t number = 0;
  std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), number);
  if (name != segment_name(number)) return std::nullopt;
  return number;
}

DiskResult<Buffer> read_chunk(Disk& disk, const Extent& extent) {
  RM_ASSIGN(Pieces chunks, read_each_chunk(disk, {&extent, 1}));
  return std::move(chunks.front());
}

DiskResult<Pieces> read_each_chunk(Disk& disk, std::span<const Extent> extents) {
  const auto are_apart = [](const Extent& one, const Extent& next) {
    return next.segment != one.segment || next.offset - (one.offset + one.size) > kPageBytes;
  };
  Pieces chunks;
  while (!extents.empty()) {
    const size_t last = std::ranges::adjacent_find(extents, are_apart) - extents.begin();
    const std::span<const Extent> run = extents.first(std::min(last + 1, extents.size()));
    extents = extents.subspan(run.size());
    const std::string name = segment_name(run.front().segment);
    const uint32_t start = run.front().offset;
    RM_ASSIGN(const Buffer bytes, disk.read_once(name, start, run.back().offset + run.back().size - start));
    for (const Extent& extent : run) {
      if (checksum(chunks.emplace_back(bytes.slice(extent.offset - start, extent.size)).view()) != extent.checksum)
        return fail("{} is damaged in the {} bytes from byte {}", disk.path_of(name), extent.size, extent.offset);
    }
  }
  return chunks;
}

DiskStatus Garbage::remove_from(Disk& disk) {
  for (; !segments.empty(); segments.pop_back()) RM_TRY(disk.remove(segment_name(segments.back())));
  for (const Hole& hole : holes) {
    RM_ASSIGN(const FilePtr file, disk.open(segment_name(hole.segment)));
    file->discard(hole.offset, hole.size);
  }
  return {};
}

Status Segments::survey(Disk& disk) {
  // The journal may be kept, and goes on naming the segments that are gone.
  if (!segments_.empty()) next_segment_ = segments_.rbegin()->first + 1;
  std::erase_if(segments_, [](const auto& item) { return item.second.held_chunks == 0; });
  // What was released while the journal was read has mostly been given back already.
  loose_bytes_ = 0;
  for (auto& [number, segment] : segments_) std::tie(segment.loose_bytes, segment.end) = std::pair(0, segment.held_end);
  std::set<uint64_t> present;
  RM_ASSIGN(const auto names, disk.list());
  for (const std::string& name : names) {
    if (const auto number = segment_number(name)) present.insert(*number);
  }
  for (auto& [number, segment] : segments_) {
    const std::string name = segment_name(number);
    if (!present.contains(number)) {
      segment.has_file = false;
      segment.lost_from = 0;
      if (!loss_) loss_ = fail("{} is missing", disk.path_of(name)).value();
      continue;
    }
    RM_ASSIGN(const FilePtr file, disk.open_to_read(name));
    RM_ASSIGN(const uint64_t size, file->size());
    if (size < segment.end) {
      segment.lost_from = size;
      if (!loss_) loss_ = fail("{} is cut short at byte {}", disk.path_of(name), size).value();
      continue;
    }
    segment.holders.resize((std::min<uint64_t>(size, kMaxSegmentBytes) + kBlockBytes - 1) / kBlockBytes);
  }
  for (const uint64_t number : present) {
    next_segment_ = std::max(next_segment_, number + 1);
    if (segments_.contains(number)) continue;
    RM_ASSIGN(const FilePtr file, disk.open_to_read(segment_name(number)));
    RM_ASSIGN(const uint64_t size, file->size());
    segments_[number].loose_bytes = size;
    loose_bytes_ += size;
  }
  return {};
}

bool Segments::has_lost(std::span<const Extent> extents) const {
  if (!loss_) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(extents, [this](const Extent& extent) {
    return extent.offset + extent.size > segments_.at(extent.segment).lost_from;
  });
}

Extent Segments::place(size_t lane, uint32_t size, uint64_t checksum, std::optional<uint32_t> in_page) {
  const std::lock_guard lock(mutex_);
  uint64_t& open = open_[lane];
  uint32_t offset = open != 0 ? segments_.at(open).end : 0;
  if (in_page) offset += (*in_page - offset) % kPageBytes;
  if (open == 0 || offset + size > segment_bytes_) {
    open = next_segment_++;
    offset = 0;
  }
  segments_[open].end = offset + size;
  const Extent extent{.segment = open, .offset = offset, .size = size, .checksum = checksum};
  hold_locked(extent);
  return extent;
}

void Segments::align(size_t lane) {
  const std::lock_guard lock(mutex_);
  const auto open = open_.find(lane);
  if (open == open_.end()) return;
  uint32_t& end = segments_.at(open->second).end;
  end = round_up_to_page(end);
}

bool Segments::has_open_segment(size_t lane) const {
  const std::lock_guard lock(mutex_);
  return open_.contains(lane);
}

void Segments::hold(const Extent& extent) {
  const std::lock_guard lock(mutex_);
  hold_locked(extent);
}

void Segments::hold_locked(const Extent& extent) {
  Segment& segment = segments_[extent.segment];
  if (segment.held_chunks++ == 0) segment.held_end = 0;
  segment.held_end = std::max(segment.held_end, extent.offset + extent.size);
  for (uint32_t& holders : blocks_of(segment.holders, extent)) {
    if (holders == kLoose) {
      const uint64_t counted = std::min<uint64_t>(segment.loose_bytes, kBlockBytes);
      segment.loose_bytes -= counted;
      loose_bytes_ -= counted;
    }
    holders = holders < kLoose ? holders + 1 : 1;
    // Each holder has an extent in memory, so a count that reads as unused would take 100 GB.
    RM_CHECK(holders < kLoose);
  }
}

void Segments::release(const Extent& extent) {
  const std::lock_guard lock(mutex_);
  Segment& segment = segments_.at(extent.segment);
  --segment.held_chunks;
  segment.may_have_holes = true;
  for (uint32_t& holders : blocks_of(segment.holders, extent)) {
    if (--holders > 0) continue;
    holders = kLoose;
    segment.loose_bytes += kBlockBytes;
    loose_bytes_ += kBlockBytes;
  }
}

Garbage Segments::take_garbage(Sweep sweep) {
  const std::lock_guard lock(mutex_);
  std::map<uint64_t, size_t> lanes_by_segment;
  for (const auto& [lane, number] : open_) lanes_by_segment[number] = lane;
  Garbage garbage;
  const bool urgent = sweep == Sweep::kEverything;
  for (auto& [number, segment] : segments_) {
    const bool is_open = lanes_by_segment.contains(number);
    const bool is_old = urgent || (sweep == Sweep::kOldHoles && std::exchange(segment.has_seen_a_punching, true));
    if (!segment.has_file) {
      loose_bytes_ -= std::exchange(segment.loose_bytes, 0);
      continue;
    }
    if (segment.held_chunks == 0 && (!is_open || is_old || segment.end >= kLeastClosedBytes)) {
      if (is_open) open_.erase(lanes_by_segment.at(number));
      (segment.end > segment_bytes_ / 2 && !urgent ? garbage.full_segments : garbage.segments).push_back(number);
    } else if (is_old && std::exchange(segment.may_have_holes, false)) {
      find_holes(number, segment, is_open, garbage);
    } else {
      continue;
    }
    garbage.bytes += std::exchange(segment.loose_bytes, 0);
  }
  loose_bytes_ -= garbage.bytes;
  for (const uint64_t number : garbage.segments) segments_.erase(number);
  for (const uint64_t number : garbage.full_segments) segments_.erase(number);
  return garbage;
}

void Segments::find_holes(uint64_t number, Segment& segment, bool is_open, Garbage& garbage) {
  // The last block of an open segment is still being filled.
  const size_t blocks = is_open ? segment.end / kBlockBytes : segment.holders.size();
  bool in_hole = false;
  for (uint32_t block = 0; block < std::min(blocks, segment.holders.size()); ++block) {
    const bool unused = segment.holders[block] == 0 || segment.holders[block] == kLoose;
    if (unused) {
      if (!in_hole) garbage.holes.push_back({.segment = number, .offset = block * kBlockBytes});
      garbage.holes.back().size += kBlockBytes;
      segment.holders[block] = kDiscarded;
    }
    in_hole = unused;
  }
}

}  // namespace relaymesh::store
