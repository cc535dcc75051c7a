#pragma once

#include "custody/receipts/receipt_run.h"

namespace relaymesh::custody {

/// Reads the part of a book's chain that only its vault still has.
class ForgottenNames {
 public:
  ForgottenNames(StoreContext& context, const Book& book) : context_(context), book_(book) {}

  /// Gives the first stretch of the chain that ends at or after `seq`, or null if there is none. It may start later
  /// than `seq`, and lasts until the next call. It leaves out volumes that were wholly collected before
  /// `collected_since`, or cannot be read. One call at a time. Returns the bytes that it has to read.
  uint64_t find(uint64_t seq, Duration collected_since, const std::function<void(const Chain*)>& found);
  /// Those that date the stretch that was last found.
  [[nodiscard]] const std::vector<Collection>& collections() const { return names_.collections; }
  /// Whether that search passed a volume that cannot be read.
  [[nodiscard]] bool met_damage() const { return met_damage_; }
  /// The first at or after `seq` among those of that stretch's volume.
  [[nodiscard]] std::optional<SignedHead> head_over(uint64_t seq) const {
    const auto head = std::ranges::lower_bound(names_.heads, seq, {}, &SignedHead::seq);
    return head != names_.heads.end() ? std::optional(*head) : std::nullopt;
  }
  /// Gives back the memory.
  void clear() { names_ = {}; }

 private:
  uint64_t search(uint64_t seq, Duration collected_since, const std::function<void(const Chain*)>& found);

  StoreContext& context_;
  const Book& book_;
  /// Of the volume that was read last, since the next call is likely to need it too.
  RunNames names_;
  uint64_t era_ = 0;
  bool met_damage_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
