#pragma once

#include "custody/books.h"

namespace relaymesh::custody {

/// A book is one unbroken chain, so a refill that skips ahead must replace an inbox's. The collected batches that it
/// still holds move to books of their own first, where they age and give way as they would have. Nothing proves that
/// they are of the present chain, so none is served under its number: only `salvage` reads them. Copies are cheap.
class Remnants {
 public:
  Remnants(Books& books, Book& inbox) : books_(&books), inbox_(&inbox) {}

  /// By rising numbers of their batches, which come before all that the inbox has the bytes of.
  [[nodiscard]] std::vector<const Book*> all() const;
  /// Moves the oldest few. The inbox has retained batches, and no others.
  Read<void> take_oldest() const;

 private:
  /// The one that ends here, or else a new one.
  [[nodiscard]] Book& continuing(const Checkpoint& start) const;

  Books* books_;
  Book* inbox_;
};

}  // namespace relaymesh::custody
