#include "base/buffer.h"

#include "base/block_heap.h"

namespace relaymesh {

Buffer Buffer::allocate(size_t size) {
  BlockHeap* heap =
      size >= BlockHeap::kLeastBytes && size <= BlockHeap::kMostBytes ? BlockHeap::for_buffers() : nullptr;
  std::shared_ptr<uint8_t[]> owner = heap != nullptr ? heap->take(size) : nullptr;
  if (!owner) owner = std::make_shared_for_overwrite<uint8_t[]>(size);
  uint8_t* data = owner.get();
  return {std::move(owner), data, size};
}

}  // namespace relaymesh
