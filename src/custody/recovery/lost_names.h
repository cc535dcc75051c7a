#pragma once

#include "custody/books.h"

namespace relaymesh::custody {

/// Blocks. As `Books::load`, but a book goes back to before the first archived name that cannot be read, as on an old
/// disk, so that the peer makes good the rest. Nothing on the disk changes.
///
/// An inbox remembers how far it was collected. An outbox keeps the uncollected batches after the last such name, as
/// pending ones, if one of those or the one before has a receipt. They go on only if the peer has that batch.
Result<std::unique_ptr<Books>> load_without_lost_names(store::Disk& disk,
                                                       const std::shared_ptr<store::Segments>& segments);

}  // namespace relaymesh::custody
