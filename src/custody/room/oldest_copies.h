#pragma once

#include <span>

#include "custody/book.h"

namespace relaymesh::custody {

struct StoreContext;

/// Finds the book whose retained copy is oldest, on one side or on either. It looks at every book at
/// most once a second, or when all the copies that it then saw have gone.
class OldestCopies {
 public:
  struct Found {
    Instant since;
    const StoreContext* store = nullptr;
    Book* book = nullptr;
  };

  explicit OldestCopies(std::optional<Side> side = std::nullopt) : side_(side) {}

  std::optional<Found> find(std::span<StoreContext* const> stores, Instant now);
  /// A store has closed.
  void forget() { heap_.clear(); }

 private:
  void list(std::span<StoreContext* const> stores, Instant now);
  void add(const StoreContext& store, Book& book);

  std::optional<Side> side_;
  std::vector<Found> heap_;  ///< A book's own time may have moved on since.
  Instant listed_;
};

}  // namespace relaymesh::custody
