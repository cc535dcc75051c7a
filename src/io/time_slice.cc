#include "io/time_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace relaymesh::io {
namespace {

/// A socket of the stock size holds about 2 ms of a fast link, and the usual slice is 3 ms.
constexpr uint64_t kShortSliceNs = 300'000;

/// From sched_setattr(2). glibc declares it only from 2.41.
struct Attributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

}  // namespace

void ask_for(TimeSlice slice) {
  Attributes own{};
  if (syscall(SYS_sched_getattr, 0, &own, sizeof own, 0) != 0 || own.policy != SCHED_OTHER) return;
  own.runtime_ns = slice == TimeSlice::kShort ? kShortSliceNs : 0;
  syscall(SYS_sched_setattr, 0, &own, 0);
}

}  // namespace relaymesh::io
