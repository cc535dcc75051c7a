#include "custody/history/duplicator.h"

namespace relaymesh::custody {

void Duplicator::tend() {
  if (is_busy_ || context_.options.is_member || !context_.check_disk()) return;
  for (Book& book : context_.books->all()) {
    const Slice* slice = book.chain().next_to_duplicate(book.collected());
    if (slice == nullptr || context_.store->room_bytes() < slice->bytes) continue;
    is_busy_ = true;
    return read_ahead(context_.runtime, stretches_of(*slice, 0, slice->bytes),
                      lifetime_.guard([this, &book] { duplicate(book); }));
  }
  // A kind of record of their own would keep 0.4.0 from opening the store.
  if (std::exchange(has_unstored_, false)) context_.store->take_snapshot_soon();
}

void Duplicator::duplicate(Book& book) {
  book.duplicate_next_slice(*context_.store);
  has_unstored_ = true;
  context_.store->when_durable(lifetime_.guard([this] {
    is_busy_ = false;
    tend();
  }));
}

}  // namespace relaymesh::custody
