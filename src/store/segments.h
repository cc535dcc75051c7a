#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "base/buffer.h"
#include "store/disk.h"

// Batches' bytes lie bare in numbered segment files, which all sessions share. The journal says where.

namespace relaymesh::store {

/// A batch is stored, checked and compressed in chunks of this size, the last one shorter.
inline constexpr size_t kChunkBytes = 256 * 1024;
inline constexpr uint32_t kMaxSegmentBytes = 64 * 1024 * 1024;
/// How many segments may be filled side by side.
inline constexpr size_t kLanes = 5;
/// For what outlasts batches' bytes and is read in small parts, so that it fills few segments. Lower ones take batches.
inline constexpr size_t kLastingLane = kLanes - 2;
/// For second copies of that, which must not share its files.
inline constexpr size_t kDuplicatesLane = kLanes - 1;

/// One chunk's bytes, in order.
using Pieces = std::vector<Buffer>;

/// Where one chunk lies.
struct Extent {
  uint64_t segment = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;

  bool operator==(const Extent&) const = default;
};

/// Between two bytes of a segment. There is no segment zero.
struct Place {
  uint64_t segment = 0;
  uint32_t offset = 0;
};

/// Of the pages that begin in them. Each write starts on a new page, so a small batch that comes alone takes a whole
/// one.
uint64_t disk_bytes_of(std::span<const Extent> extents);

/// So many bytes from the start of each segment, by its number.
using SegmentLengths = std::map<uint64_t, uint64_t>;

std::string segment_name(uint64_t number);
std::optional<uint64_t> segment_number(std::string_view name);

/// Blocks. Refuses bytes that fail their checksum.
DiskResult<Buffer> read_chunk(Disk& disk, const Extent& extent);
/// The same for several. Neighbours are read together.
DiskResult<Pieces> read_each_chunk(Disk& disk, std::span<const Extent> extents);

/// Space that nothing refers to any more.
struct Garbage {
  struct Hole {
    uint64_t segment = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
  };
  std::vector<uint64_t> segments;
  /// Those that were filled, and are worth using again. `remove_from` leaves them.
  std::vector<uint64_t> full_segments;
  std::vector<Hole> holes;
  /// Of the released blocks in all of these.
  uint64_t bytes = 0;

  /// Blocks. After a shortage it may be called again.
  DiskStatus remove_from(Disk& disk);
};

/// Which parts of which segments are in use. Thread-safe. Stores that share them each have lanes of their own.
class Segments {
 public:
  explicit Segments(uint32_t segment_bytes = kMaxSegmentBytes) : segment_bytes_(segment_bytes) {}

  /// Blocks. Finds what the disk has lost of all that is held, and takes its other segments as garbage. Comes before
  /// the first `place`, and before a second thread.
  Status survey(Disk& disk);
  /// The first segment that was found missing or short.
  [[nodiscard]] const std::optional<Error>& loss() const { return loss_; }
  /// Whether any of these chunks, which are held, was lost so.
  [[nodiscard]] bool has_lost(std::span<const Extent> extents) const;

  /// Room for a chunk, after every earlier one of its lane. It is held. It starts
  /// `in_page` bytes into a page, after a gap of less than a page, unless it is the first of its segment.
  Extent place(size_t lane, uint32_t size, uint64_t checksum, std::optional<uint32_t> in_page);
  /// The lane's next chunk will start on a page.
  void align(size_t lane);
  [[nodiscard]] bool has_open_segment(size_t lane) const;
  void hold(const Extent& extent);
  void release(const Extent& extent);

  /// Of the blocks that have been released, and are not yet taken as garbage.
  [[nodiscard]] uint64_t loose_bytes() const { return loose_bytes_; }

  enum class Sweep {
    kSegments,
    /// The unused parts of other segments too, unless they are new since the last such sweep: those are about to
    /// empty whole, and discarding their blocks would hold up syncs.
    kOldHoles,
    /// Every unused part, and no segment is worth using again.
    kEverything,
  };
  /// Forgets what it returns.
  Garbage take_garbage(Sweep sweep);

 private:
  struct Segment {
    uint64_t held_chunks = 0;
    uint32_t end = 0;
    /// Of the chunks that were held since it last had none. A journal may tell of an earlier file of this number.
    uint32_t held_end = 0;
    uint64_t loose_bytes = 0;
    /// For each block, how many held chunks touch it, or kLoose or kDiscarded.
    std::vector<uint32_t> holders;
    /// Where its file ends, if that is too early.
    uint32_t lost_from = kMaxSegmentBytes;
    bool has_file = true;
    bool may_have_holes = true;
    bool has_seen_a_punching = false;
  };

  static void find_holes(uint64_t number, Segment& segment, bool is_open, Garbage& garbage);

  void hold_locked(const Extent& extent);

  uint32_t segment_bytes_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Segment> segments_;
  /// The segment that each lane is filling.
  std::map<size_t, uint64_t> open_;
  uint64_t next_segment_ = 1;
  std::atomic<uint64_t> loose_bytes_ = 0;
  std::optional<Error> loss_;
};

/// The stored bytes of one batch, which stay on the disk for as long as this lives.
class Payload {
 public:
  explicit Payload(std::shared_ptr<Segments> segments) : segments_(std::move(segments)) {}
  Payload(const Payload&) = delete;
  Payload& operator=(const Payload&) = delete;
  ~Payload() {
    for (const Extent& extent : extents_) segments_->release(extent);
  }

  void add(const Extent& extent) {
    segments_->hold(extent);
    extents_.push_back(extent);
  }
  /// Adds room for a chunk, as `Segments::place` gives it.
  Extent place(size_t lane, uint32_t size, uint64_t checksum, std::optional<uint32_t> in_page = std::nullopt) {
    return extents_.emplace_back(segments_->place(lane, size, checksum, in_page));
  }
  [[nodiscard]] const std::vector<Extent>& extents() const { return extents_; }

 private:
  std::shared_ptr<Segments> segments_;
  std::vector<Extent> extents_;
};

using PayloadPtr = std::shared_ptr<const Payload>;

}  // namespace relaymesh::store
