#pragma once

#include <filesystem>

#include "base/buffer.h"
#include "base/descriptor.h"
#include "gateway/api/turnstile.h"

namespace relaymesh::gateway {

/// The bytes of an upload that do not yet fill one of the store's chunks. While the client is slow they wait in the
/// turnstile's parking, or if that is full, in a file with no name. Destroying it drops any callback.
class Remainder {
 public:
  /// So few stay in memory uncounted, as a connection's own buffers do.
  static constexpr size_t kUncountedBytes = 4096;

  Remainder(Runtime& runtime, Turnstile& turnstile, const std::filesystem::path& folder)
      : runtime_(runtime), folder_(folder), parking_(turnstile) {}

  [[nodiscard]] size_t size() const { return filed_bytes_ + size_of(pieces_); }
  void add(Buffer bytes);
  /// Brings its memory within the budget.
  void park(std::function<void(Status)> done);
  /// Gives up the first `bytes`, which is no fewer than it had when it was last parked.
  void take(size_t bytes, std::function<void(Result<std::vector<Buffer>>)> done);

 private:
  std::vector<Buffer> split_off(size_t bytes);

  Runtime& runtime_;
  const std::filesystem::path& folder_;
  Turnstile::Parking parking_;
  /// Holds the bytes that come before `pieces_`.
  std::shared_ptr<Descriptor> file_;
  size_t filed_bytes_ = 0;
  std::vector<Buffer> pieces_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
