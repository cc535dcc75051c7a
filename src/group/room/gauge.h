#pragma once

#include <atomic>

#include "store/folder.h"

namespace relaymesh::group {

/// A member's whole disk. Every job that writes a batch's bytes ends by measuring it, and this keeps the last result.
class Gauge final : public store::Folder {
 public:
  explicit Gauge(store::DiskPtr disk) : Folder(std::move(disk), "") {}

  store::DiskResult<uint64_t> free_bytes() override {
    return Folder::free_bytes().map([this](uint64_t bytes) { return last_free_bytes_ = bytes; });
  }
  /// Does not block.
  [[nodiscard]] uint64_t last_free_bytes() const { return last_free_bytes_; }

 private:
  std::atomic<uint64_t> last_free_bytes_ = 0;
};

}  // namespace relaymesh::group
