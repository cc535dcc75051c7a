#pragma once

#include <set>

#include "custody/context.h"

namespace relaymesh::custody {

/// What they take of the memory, counted in names with no properties.
constexpr uint64_t weight_of_names(uint64_t names, uint64_t detail_bytes) {
  constexpr uint64_t kPlainNameBytes = 300;
  return names + detail_bytes / kPlainNameBytes;
}

/// Moves entries from memory to the disk, one *round* of slices at a time. A round takes a commit, and any number of
/// names may come meanwhile. So rounds grow as it falls behind, and in the end new names must wait.
class Archiver {
 public:
  /// `on_idle` follows each round.
  Archiver(StoreContext& context, Task on_idle) : context_(context), on_idle_(std::move(on_idle)) {}

  /// Archives some of the fullest books, if the store has more names in memory than it should.
  void tend_books();
  /// Whether a new name for this book must wait. That is so only while a round is under way, and only for a book that
  /// has more than its share of the memory, and can be archived.
  [[nodiscard]] bool holds_back(const Book& book);
  /// For whoever it holds back, to ask again. Tasks run in order.
  void after_round(Task task) { waiting_.push_back(std::move(task)); }

  /// For a history that is being built, and that outlives this or gives way to another. It archives some of the
  /// entries through `through`, if there are many.
  void tend(History& history, uint64_t through);
  /// Whether whoever builds that history should wait for `on_idle`.
  [[nodiscard]] bool is_behind(const History& history, uint64_t through) const;
  /// Whether whoever adds many names to a book should wait for `tend_books`.
  [[nodiscard]] bool is_behind(const Book& book) const;
  [[nodiscard]] size_t slice_entries() const { return kMostSlicePages * page_entries(); }

 private:
  /// One history's part of a round.
  struct Slices {
    std::vector<Draft> drafts;
    std::function<void(Draft)> archive;
    /// Does nothing once the drafts are out of date.
    Task commit;
  };

  [[nodiscard]] bool may_write() const;
  [[nodiscard]] size_t page_entries() const;
  /// The weight by which the books may pass their allowance before names must wait.
  [[nodiscard]] uint64_t slack() const;
  /// The last entry of the book's next slice, if its entries through `after` were archived. Zero if it must wait.
  [[nodiscard]] uint64_t next_slice_end(const Book& book, uint64_t after) const;
  /// Holds books back if it is far behind. Starts a round if they weigh more than `tolerated` over their allowance.
  void review(uint64_t tolerated);
  void start_round(const std::vector<Book*>& books, uint64_t weight);
  Slices& add_to_round(const History& history, std::function<void(Draft)> archive);
  void add_draft(Slices& slices, const History& history, uint64_t collected, uint64_t through);
  void commit_round();
  void finish();

  StoreContext& context_;
  Task on_idle_;
  std::deque<Slices> round_;
  std::set<const Book*> held_;
  std::vector<Task> waiting_;
  Instant next_review_;
  uint64_t unreviewed_asks_ = 0;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
