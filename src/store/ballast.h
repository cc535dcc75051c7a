#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/descriptor.h"

namespace relaymesh::store {

/// Space that is held in a file with no name, for the writes that are under way when another program fills the disk.
/// Every commit waits behind those, so without it the bank could not collect to make room. Thread-safe. Calls block.
class Ballast {
 public:
  /// More than a store ever has on its way to the disk, and less than it takes for a full disk.
  static constexpr uint64_t kBytes = 60 * 1024 * 1024;

  /// All of a process's directories on one file system share one. It holds nothing until `top_up`.
  static std::shared_ptr<Ballast> for_directory(const Descriptor& directory);

  /// Takes what it lacks, if that leaves plenty of the free bytes. Returns those together with what it held before.
  uint64_t top_up(uint64_t free_bytes);
  /// For a call that has just failed. If that was for lack of space, it gives some back and returns true. Otherwise it
  /// leaves `errno` as it is.
  bool give_way();
  /// Does not block.
  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }

 private:
  std::mutex mutex_;
  Descriptor file_;
  std::atomic<uint64_t> held_bytes_ = 0;
};

}  // namespace relaymesh::store
