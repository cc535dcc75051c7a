#pragma once

#include <cstdint>

#include "base/result.h"

namespace relaymesh::lab {

/// Writes to this much memory, or a third of what is free, and frees it again. A virtual machine may get each page
/// from its host only at first use, for as much as 8 CPU-s a GB. One that had been carrying traffic would have paid
/// that already.
Status touch_memory(uint64_t bytes);

}  // namespace relaymesh::lab
