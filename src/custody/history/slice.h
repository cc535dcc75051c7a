#pragma once

#include "base/runtime.h"
#include "custody/history/chain.h"
#include "custody/history/id_index.h"
#include "custody/history/records.h"

// Older entries lie on the disk in slices, which are written once and stored as a batch's bytes are. A slice is some
// pages, parity and then their summary. A start reads only the summaries. docs/contributors/storage.md gives the
// layout.

namespace relaymesh::custody {

/// A page could not be read. Its store has failed by the time that anyone sees this, and has said why.
struct Unreadable : Error {
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator Refusal() const { return {Refusal::Code::kDiskFailed, "this gateway's disk has failed: " + message}; }
};
/// Whatever may have to come from a page.
template <typename T>
using Read = tl::expected<T, Unreadable>;

/// Consecutive entries, with all that is needed to prove them.
struct Page {
  Chain chain;
  std::vector<SignedHead> heads;
  /// Where its entries' bytes lie, with neighbours joined.
  Extents ranges;
};

struct Slice {
  /// It may have later entries, if its history was cut back.
  uint64_t last = 0;
  uint32_t bytes = 0;
  uint32_t summary_bytes = 0;
  uint64_t summary_checksum = 0;
  store::PayloadPtr payload;
  /// For each chunk, and open, so that a read cannot meet a shortage.
  std::vector<store::FilePtr> files;
  /// Its uncollected entries once more, in another file, so that their bytes can be found without it. Null once they
  /// are collected, and in a group, whose members each have the slice.
  store::PayloadPtr duplicate;
  /// No duplicate could be made of it. This is not stored.
  bool is_damaged = false;
};

/// A part of a slice as it lies on the disk. It may cross threads.
struct Stretch {
  store::FilePtr file;
  uint64_t offset = 0;
  size_t size = 0;
};
/// Nothing if the bytes are not all within the slice.
std::vector<Stretch> stretches_of(const Slice& slice, uint32_t offset, uint32_t size);
/// Brings them into the page cache off the loop. With none, the task runs at once.
void read_ahead(Runtime& runtime, std::vector<Stretch> stretches, Task then);

struct Sums {
  uint64_t bytes = 0;
  /// Of the entries that have their bytes here.
  uint64_t held_bytes = 0;
  /// What those take of the disk.
  uint64_t disk_bytes = 0;
  /// As `extra_bytes_of`. A page that release 0.7.0 or earlier wrote counts none.
  uint64_t extra_bytes = 0;
};

/// What a batch's properties take beyond a name's own room, which the limit on names bounds. They count with its bytes
/// until it is collected.
inline uint64_t extra_bytes_of(size_t detail_bytes) {
  constexpr size_t kIncludedBytes = 256;
  return detail_bytes - std::min(detail_bytes, kIncludedBytes);
}

/// What stays in memory of a page.
struct PageInfo {
  uint64_t after = 0;
  /// Of its last head, or zero.
  uint64_t last_head = 0;
  Sums sums;
  uint64_t checksum = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint8_t entries = 0;
  /// Fewer, if its history was cut back.
  uint8_t kept = 0;
  /// Whether the segments count its ranges as in use.
  bool holds = false;
  const Slice* slice = nullptr;
  mutable std::weak_ptr<Page> cached;

  [[nodiscard]] uint64_t last() const { return after + kept; }
};

struct PageSummary {
  PageInfo info;
  std::vector<uint64_t> keys;
  Extents ranges;
};

inline constexpr size_t kMostPageEntries = 128;
inline constexpr size_t kMostSlicePages = 32;

/// A slice that is not yet on the disk.
struct Draft {
  Slice slice;
  Buffer bytes;
  /// How many of the oldest heads it has.
  size_t heads = 0;
  /// Keeps its entries' bytes, which may expire meanwhile.
  std::vector<store::PayloadPtr> payloads;
};

/// Of the chain's oldest entries that the `earlier` drafts leave, up to `through` and as many as a slice takes. It
/// leaves the last head over them.
Draft draft_slice(const Chain& chain, const std::deque<SignedHead>& heads, uint64_t through, size_t page_entries,
                  std::span<const Draft> earlier);
std::optional<std::vector<PageSummary>> parse_summary(ByteView summary);
/// Of the entries in (after, through].
Bytes draft_duplicate(const Chain& chain, uint64_t after, uint64_t through);
std::optional<Chain> parse_duplicate(ByteView bytes, const std::shared_ptr<store::Segments>& segments);

/// Reads slices for all the histories of one store. A read blocks, as a rule on the page cache.
class Shelf {
 public:
  explicit Shelf(std::shared_ptr<store::Segments> segments) : segments_(std::move(segments)) {}

  [[nodiscard]] const std::shared_ptr<store::Segments>& segments() const { return segments_; }
  /// It is told whenever a page cannot be read.
  void on_failure(std::function<void(const Error&)> listener) { on_failure_ = std::move(listener); }

  /// Gives the slice its files, with `open` for those that no other slice has.
  store::DiskStatus open_files(Slice& slice, const std::function<store::DiskResult<store::FilePtr>(uint64_t)>& open);
  /// For a copy of a slice that its history has not loaded. They point to it.
  store::DiskResult<std::vector<PageSummary>> open_pages(store::Disk& disk, Slice& slice);
  [[nodiscard]] static Result<Bytes> read(const Slice& slice, uint32_t offset, uint32_t size, uint64_t checksum);
  /// Entries through `expired` get no bytes.
  Read<std::shared_ptr<Page>> page(const PageInfo& info, uint64_t expired);
  /// The same as the page's own, with no need to hash its entries.
  Read<Extents> ranges(const PageInfo& info);

 private:
  [[nodiscard]] tl::unexpected<Unreadable> report(const Result<Bytes>& page) const;

  std::shared_ptr<store::Segments> segments_;
  std::map<uint64_t, std::weak_ptr<store::File>> files_;
  /// The latest last. A page may be there several times.
  std::deque<std::shared_ptr<Page>> cache_;
  std::function<void(const Error&)> on_failure_ = [](const Error&) {};
};

}  // namespace relaymesh::custody
