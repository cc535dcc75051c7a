#include "base/region.h"

#include <sys/mman.h>

#include <algorithm>

namespace relaymesh {

Region::Region(size_t bytes) {
  void* mapping =
      ::mmap(nullptr, bytes + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return;
  mapping_ = mapping;
  data_ = static_cast<uint8_t*>(mapping) + -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  size_ = bytes;
  ::madvise(data_, size_, MADV_HUGEPAGE);
}

Region::~Region() {
  if (mapping_ != nullptr) ::munmap(mapping_, size_ + kHugePageBytes);
}

bool Region::open(size_t bytes) {
  if (bytes <= open_bytes_) return true;
  const size_t end = std::min((bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes, size_);
  if (bytes > end || ::mprotect(data_ + open_bytes_, end - open_bytes_, PROT_READ | PROT_WRITE) != 0) return false;
  open_bytes_ = end;
  return true;
}

}  // namespace relaymesh
