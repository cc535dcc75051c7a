#pragma once

#include <cstdint>
#include <memory>
#include <thread>

#include "base/result.h"

namespace relaymesh::lab {

/// A virtual machine may get each page from its host only at first use, for 2 to 8 CPU-s a GB, and gives a free one
/// back within seconds. One that had been carrying traffic would be using its pages again. So this writes to memory
/// before a run, and frees it only as fast as the run takes other memory.
class TouchedMemory {
 public:
  /// So much, or a third of what is free.
  static Result<std::unique_ptr<TouchedMemory>> hold(uint64_t bytes);

  explicit TouchedMemory(size_t pieces);
  TouchedMemory(const TouchedMemory&) = delete;
  TouchedMemory& operator=(const TouchedMemory&) = delete;
  ~TouchedMemory();

 private:
  Status touch();
  void free_as_needed(const std::stop_token& stop);

  char* memory_ = nullptr;
  size_t pieces_ = 0;
  std::jthread freeing_;
};

}  // namespace relaymesh::lab
