#pragma once

#include <gtest/gtest.h>

#include "custody/recovery/export.h"
#include "support/simulated_disk.h"

namespace relaymesh::testing {

/// Exports one peer's books to a disk of its own.
class Exporting {
 public:
  explicit Exporting(std::string peer) : peer_(std::move(peer)) {}

  void pass(const SimulatedDisk::Image& image) {
    SimulatedDisk from;
    from.restore(image);
    const Status passed = export_.pass(*from.mount(), [this](const std::string& name) {
      return name == peer_ ? std::optional<size_t>(0) : std::nullopt;
    });
    EXPECT_TRUE(passed) << passed.error().message;
  }

  /// What a power loss leaves of the new store.
  SimulatedDisk::Image finish() {
    EXPECT_TRUE(export_.finish());
    to_.lose_power();
    return to_.snapshot();
  }

  size_t bytes = 0;

 private:
  Status count(size_t chunk_bytes) {
    bytes += chunk_bytes;
    return {};
  }

  std::string peer_;
  SimulatedDisk to_;
  custody::Export export_ = custody::Export::begin({to_.mount()}, std::bind_front(&Exporting::count, this)).value();
};

inline SimulatedDisk::Image exported(const SimulatedDisk& from, const std::string& peer) {
  Exporting exporting(peer);
  exporting.pass(from.snapshot());
  return exporting.finish();
}

}  // namespace relaymesh::testing
