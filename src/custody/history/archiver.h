#pragma once

#include "custody/context.h"

namespace relaymesh::custody {

/// Moves entries from memory to the disk, one slice at a time.
class Archiver {
 public:
  /// `on_idle` follows each slice.
  Archiver(StoreContext& context, Task on_idle) : context_(context), on_idle_(std::move(on_idle)) {}

  /// Archives some of the fullest book, if the store has more names in memory than it should.
  void tend_books();
  /// For a history that is being built, and that outlives this or gives way to another. It archives some of the
  /// entries through `through`, if there are many.
  void tend(History& history, uint64_t through);
  /// Whether whoever builds that history should wait for `on_idle`.
  [[nodiscard]] bool is_behind(const History& history, uint64_t through) const;
  /// Whether whoever adds many names to a book should wait for `tend_books`.
  [[nodiscard]] bool is_behind(const Book& book) const;
  [[nodiscard]] size_t slice_entries() const { return kMostSlicePages * page_entries(); }

 private:
  [[nodiscard]] bool may_start() const;
  [[nodiscard]] size_t page_entries() const;
  void start(const History& history, uint64_t collected, uint64_t through, std::function<void(Draft)> archive);
  void finish();

  StoreContext& context_;
  Task on_idle_;
  std::optional<Draft> draft_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
