#pragma once

#include <set>

#include "base/codec.h"
#include "custody/types.h"

namespace relaymesh::custody {

/// Fingerprints of the batches that the resolutions of a channel's forks have dropped, or were about to. The sender
/// writes it, and the receiver keeps a copy for a sender that has lost its disk. The higher version counts.
class DropList {
 public:
  /// So many fit in one question. A list that would be longer matches every batch.
  static constexpr size_t kMostBatches = 2048;

  /// The first version, for resolutions that made none: those of 0.6.0 or earlier, and those that dropped nothing.
  static DropList first(const std::vector<BatchInfo>& dropped, uint64_t until);

  /// While it is zero, it says nothing of any resolution.
  [[nodiscard]] uint64_t version() const { return version_; }
  /// Whether a name later than the last drop has been forgotten. No gateway then has to know the dropped ids.
  [[nodiscard]] bool has_lapsed(uint64_t forgotten) const { return forgotten > until_; }
  /// In hexadecimal, how the SHA-256 of each dropped batch of this id begins. An empty one matches all.
  [[nodiscard]] std::vector<std::string> prefixes_of(std::string_view id, uint64_t forgotten) const;

  /// The next version: with the batches of the fork that `resend` leaves out, and without what has lapsed.
  [[nodiscard]] DropList with(const Fork& fork, const std::set<std::string>& resend, uint64_t forgotten) const;

  /// The same version, which is empty if it has lapsed.
  [[nodiscard]] DropList unless_lapsed(uint64_t forgotten) const;

  void write(Writer& out) const;
  static DropList read(Reader& in);

 private:
  void add(const BatchInfo& batch);

  uint64_t version_ = 0;
  uint64_t until_ = 0;
  bool has_overflowed_ = false;
  /// The first four bytes of the SHA-256 of the id, and then those of the batch's.
  std::set<uint64_t> fingerprints_;
};

}  // namespace relaymesh::custody
