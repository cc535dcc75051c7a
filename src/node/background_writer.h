#pragma once

#include <filesystem>

#include "base/buffer.h"
#include "base/runtime.h"
#include "node/spare_files.h"

namespace relaymesh::node {

/// Replaces files without blocking the loop. The last bytes given for a path win. A write that fails is logged,
/// and tried again until it succeeds, so that a disk that was full does not keep an old map.
class BackgroundWriter {
 public:
  explicit BackgroundWriter(Runtime& runtime, std::optional<SpareFiles> spares = std::nullopt);
  BackgroundWriter(const BackgroundWriter&) = delete;
  BackgroundWriter& operator=(const BackgroundWriter&) = delete;
  /// Waits until everything has been tried.
  ~BackgroundWriter();

  void write(const std::filesystem::path& path, Buffer bytes);

 private:
  struct Queue;

  void drain();

  Runtime& runtime_;
  std::shared_ptr<Queue> queue_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
