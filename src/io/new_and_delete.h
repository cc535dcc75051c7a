#pragma once

#include "io/small_heap.h"

namespace relaymesh::io {

/// From now on, this thread's `new` uses a `SmallHeap` where it can. The heap lasts as long as the process. It does
/// nothing under a sanitizer, which must see every allocation.
void give_this_thread_a_small_heap();
/// Null on any other thread.
SmallHeap* own_small_heap();

}  // namespace relaymesh::io
