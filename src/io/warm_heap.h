#pragma once

#include "base/runtime.h"

namespace relaymesh::io {

/// Makes the process keep the memory that it frees, and give it back when it is idle or else once a minute. Left
/// alone, glibc returns each large buffer to the kernel, and the next one faults in page by page. Each thread that
/// makes one of these also gets a `SmallHeap`, for as long as the process lasts.
class WarmHeap {
 public:
  /// Where many threads take large buffers, they share a BlockHeap, or each would keep its own peak.
  /// `kOneOfMany` is for a further loop of such a process, and keeps only that thread's `SmallHeap`.
  enum class Threads : uint8_t { kFew, kMany, kOneOfMany };

  explicit WarmHeap(Runtime& runtime, Threads threads = Threads::kFew);

 private:
  void trim_if_due();

  bool keeps_process_;
  Timer timer_;
  Duration cpu_time_{};
  int checks_since_trim_ = 0;
};

/// Allocated and not yet freed. Beside the resident size, it tells a leak from fragmentation.
size_t heap_bytes_in_use();

}  // namespace relaymesh::io
