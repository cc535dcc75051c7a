#pragma once

#include <deque>

#include "custody/receipts/signed_head.h"

namespace relaymesh::custody {

struct EpochStart {
  Epoch epoch{};
  SigningTime at;
  /// Neither this disk nor the receiver's had a later batch then.
  uint64_t last = 0;
};

/// Where a sender's latest epochs began. They outlast its names, and need no vault.
class EpochStarts {
 public:
  static constexpr size_t kMost = 256;

  [[nodiscard]] const std::deque<EpochStart>& all() const { return starts_; }

  void add(const EpochStart& start) {
    // That epoch numbered nothing.
    if (!starts_.empty() && starts_.back().last == start.last) starts_.pop_back();
    starts_.push_back(start);
    if (starts_.size() > kMost) starts_.pop_front();
  }

  /// Whether this bank signed that head before an epoch that began short of it, and so gave its number again. Times
  /// decide only for an epoch that this disk never ran.
  [[nodiscard]] bool was_left_behind(uint64_t seq, const Signed& sent) const {
    const auto own = std::ranges::find(starts_, sent.epoch, &EpochStart::epoch);
    const bool is_own = own != starts_.end();
    return std::any_of(is_own ? std::next(own) : starts_.begin(), starts_.end(),
                       [&](const EpochStart& start) { return start.last < seq && (is_own || sent.time < start.at); });
  }

 private:
  std::deque<EpochStart> starts_;
};

}  // namespace relaymesh::custody
