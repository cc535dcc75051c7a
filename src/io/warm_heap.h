#pragma once

#include "base/runtime.h"

namespace relaymesh::io {

/// Makes the process keep the memory that it frees for as long as it is at work, and give it back when it is
/// idle. Left alone, glibc returns each large buffer to the kernel, and the next one faults in page by page.
class WarmHeap {
 public:
  explicit WarmHeap(Runtime& runtime);

 private:
  void trim_if_idle();

  Timer timer_;
  Duration cpu_time_{};
};

}  // namespace relaymesh::io
