#include "custody/room/oldest_copies.h"

#include "custody/context.h"

namespace relaymesh::custody {

std::optional<OldestCopies::Found> OldestCopies::find(std::span<StoreContext* const> stores, Instant now) {
  // A refill, or the end of a fork, brings copies that are older than the list.
  constexpr Duration kListLife = 1s;
  while (!heap_.empty()) {
    const Found first = heap_.front();
    if (first.book->retained_bytes().used() > 0 && first.since == first.store->epoch + first.book->retained_since())
      break;
    std::ranges::pop_heap(heap_, std::greater(), &Found::since);
    heap_.pop_back();
    add(*first.store, *first.book);
  }
  if (heap_.empty() || heap_.front().since > listed_ || now > listed_ + kListLife) list(stores, now);
  return heap_.empty() ? std::nullopt : std::optional(heap_.front());
}

void OldestCopies::list(std::span<StoreContext* const> stores, Instant now) {
  heap_.clear();
  listed_ = now;
  for (StoreContext* store : stores) {
    for (Book& book : store->books->all()) add(*store, book);
  }
}

void OldestCopies::add(const StoreContext& store, Book& book) {
  if (book.side() != side_.value_or(book.side()) || book.retained_bytes().used() == 0) return;
  heap_.push_back({store.epoch + book.retained_since(), &store, &book});
  std::ranges::push_heap(heap_, std::greater(), &Found::since);
}

}  // namespace relaymesh::custody
