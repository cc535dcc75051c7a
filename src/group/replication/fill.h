#pragma once

#include "group/replication/comparison.h"
#include "group/replication/recorder.h"
#include "group/replication/settled.h"

namespace relaymesh::group {

/// What is left to do for a copy that cannot go on from the log. If the member mends an old one, every file is
/// compared first, so that the stale parts have given their room back before the new ones come.
class Fill {
 public:
  struct Read {
    Recorder::IdentityPtr file;
    uint64_t offset = 0;
    bool is_to_compare = false;

    [[nodiscard]] size_t most_bytes() const { return is_to_compare ? kPartsPerComparison * kPartBytes : kPartBytes; }
  };

  void add(const Recorder::IdentityPtr& file) { uncompared_.push_back(all_.emplace_back(Stretch{file})); }
  /// Before the first read. Whole parts within these are not compared.
  void skip(const Recorder::Contents& contents, const store::SegmentLengths& settled);
  /// How much of each segment will not be sent. One drops out if the member turns out to need all of it.
  [[nodiscard]] const store::SegmentLengths& skipped() const { return skipped_; }
  /// From each of the member's answers. Until the first, it is taken to be mending.
  void hear(bool is_mending, std::span<const Difference> differences);

  /// Nothing while it waits for answers, or once it is done.
  [[nodiscard]] std::optional<Read> next() const;
  /// That read has been made. A comparison goes in the shipment with this serial, unless the file has been removed.
  void on_read(const Read& read, const Recorder::Part& part, uint64_t serial);
  [[nodiscard]] bool has_only_parts_left() const { return uncompared_.empty() && asked_.empty() && !unsent_.empty(); }
  [[nodiscard]] bool is_done() const { return uncompared_.empty() && asked_.empty() && unsent_.empty(); }

 private:
  struct Stretch {
    Recorder::IdentityPtr file;
    uint64_t offset = 0;
    uint64_t end = UINT64_MAX;
  };

  void want(const Stretch& compared, const Difference& difference);

  std::deque<Stretch> all_;  ///< Until the first answer.
  std::deque<Stretch> uncompared_;
  std::map<uint64_t, Stretch> asked_;  ///< By serial.
  std::deque<Stretch> unsent_;
  store::SegmentLengths skipped_;
  std::map<Recorder::IdentityPtr, uint64_t> skipped_numbers_;  ///< Of those segments, by their files.
};

}  // namespace relaymesh::group
