#pragma once

#include "store/segments.h"

// What a group does with a closed store that is damaged, and has more than any sound copy. These calls block.

namespace relaymesh::custody {

struct DamagedChunks {
  /// Those of batches that would go with lost names are left out.
  std::vector<store::Extent> extents;
  /// Its journal can be read.
  bool has_sound_records = false;
};

DamagedChunks find_damaged_chunks(store::Disk& disk);

/// Makes a store with sound records a sound store. It keeps every number and collection, and gives up the bytes that it
/// cannot read, so that the peer is asked for those. An inbox goes back to before its first such batch that is not
/// collected, as on an old disk. So does any book before names that it has lost.
Status drop_damaged_bytes(store::Disk& disk);

}  // namespace relaymesh::custody
