#pragma once

#include <algorithm>
#include <vector>

#include "protocol/hop/room.h"
#include "wire/messages.h"

namespace relaymesh::protocol {

/// The newest generation that has landed on each recent plan. The sender's window is never under
/// `kLeastAllowanceBytes`, so less than that needs no acknowledgement of its own.
class Landings {
 public:
  void add(wire::Landed landed, uint64_t weight) {
    const auto known = std::ranges::find(newest_, landed.plan, &wire::Landed::plan);
    if (known != newest_.end()) {
      landed.generation = std::max(landed.generation, known->generation);
      untold_plans_ -= static_cast<size_t>(known - newest_.begin()) < untold_plans_ ? 1 : 0;
      newest_.erase(known);
    }
    newest_.insert(newest_.begin(), landed);
    newest_.resize(std::min(newest_.size(), wire::kMaxLanded));
    untold_plans_ = std::min(untold_plans_ + 1, newest_.size());
    untold_bytes_ += std::exchange(is_asked_, false) ? kLeastAllowanceBytes : weight;
  }
  /// An empty generation has been decoded. Its landing is awaited, whether that has come or is the next.
  void on_marker() {
    is_asked_ = true;
    untold_bytes_ += kLeastAllowanceBytes;
  }

  [[nodiscard]] bool are_awaited() const { return untold_bytes_ >= kLeastAllowanceBytes; }
  [[nodiscard]] const std::vector<wire::Landed>& all() const { return newest_; }
  /// Those that have moved since the last call that gave any, if that is worth the bytes.
  std::optional<std::vector<wire::Landed>> take_news() {
    if (untold_bytes_ < kMostUntoldBytes) return std::nullopt;
    untold_bytes_ = 0;
    return std::vector(newest_.begin(), newest_.begin() + static_cast<ptrdiff_t>(std::exchange(untold_plans_, 0)));
  }

 private:
  std::vector<wire::Landed> newest_;  ///< The last to move first.
  size_t untold_plans_ = 0;
  uint64_t untold_bytes_ = 0;
  bool is_asked_ = false;
};

}  // namespace relaymesh::protocol
