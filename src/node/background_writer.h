#pragma once

#include <filesystem>

#include "base/buffer.h"
#include "base/runtime.h"

namespace relaymesh::node {

/// Replaces files without blocking the loop. The last bytes given for a path win. A failure is logged.
class BackgroundWriter {
 public:
  explicit BackgroundWriter(Runtime& runtime);
  BackgroundWriter(const BackgroundWriter&) = delete;
  BackgroundWriter& operator=(const BackgroundWriter&) = delete;
  /// Waits until everything is written.
  ~BackgroundWriter();

  void write(const std::filesystem::path& path, Buffer bytes);

 private:
  struct Queue;
  Runtime& runtime_;
  std::shared_ptr<Queue> queue_;
};

}  // namespace relaymesh::node
