#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "base/ids.h"
#include "custody/types.h"

namespace relaymesh::gateway {

/// Bounds the memory of the requests that wait and of the answers that their clients have yet to read. An object
/// serves one loop, and all of a process's share a count.
///
/// Each direction of each peer may hold as much as is still free, so one that is stuck leaves room for the rest.
class RequestBudget {
 public:
  static constexpr uint64_t kBytes = 384 * 1024 * 1024;
  // What each thing is counted as.
  static constexpr uint64_t kRequestBytes = 8 * 1024;
  /// With its receipt, and its part of the answer.
  static constexpr uint64_t kBatchBytes = 4 * 1024;
  /// A larger one is streamed.
  static constexpr uint64_t kMostDownloadBytes = 2 * 1024 * 1024;

  using Count = std::shared_ptr<std::atomic<uint64_t>>;
  static Count new_count() { return std::make_shared<std::atomic<uint64_t>>(); }

  explicit RequestBudget(Count all) : all_(std::move(all)) {}

  /// Null if there is no room. The bytes return with its last copy, on any thread.
  std::shared_ptr<const void> take(NodeId peer, custody::Side side, uint64_t bytes) {
    Count& own = shares_[{peer, side}];
    if (!own) own = new_count();
    for (uint64_t held = *all_;;) {
      if (held + *own + bytes > kBytes) return nullptr;
      if (all_->compare_exchange_weak(held, held + bytes)) return std::make_shared<Hold>(all_, own, bytes);
    }
  }
  [[nodiscard]] uint64_t held_bytes() const { return *all_; }

 private:
  struct Hold {
    Hold(Count all, Count own, uint64_t bytes) : all(std::move(all)), own(std::move(own)), bytes(bytes) {
      *this->own += bytes;
    }
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold() {
      *own -= bytes;
      *all -= bytes;
    }

    Count all;
    Count own;
    uint64_t bytes;
  };

  Count all_;
  std::map<std::pair<NodeId, custody::Side>, Count> shares_;
};

}  // namespace relaymesh::gateway
