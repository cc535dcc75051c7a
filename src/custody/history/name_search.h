#pragma once

#include "custody/context.h"
#include "custody/namesakes.h"

namespace relaymesh::custody {

/// Looks for batches in all of one book, from its latest batch back: the names in memory, the archived
/// ones, and then the vault. Names age in that same direction, so none is missed on its way. Whatever is on the disk is
/// read and sifted off the loop. There is no reply once the store is destroyed.
void search_book(StoreContext& context, const Book& book, Sought sought, SearchDeadline deadline,
                 std::function<void(Namesakes)> reply);

}  // namespace relaymesh::custody
