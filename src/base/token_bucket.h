#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"
#include "base/time.h"

namespace relaymesh {

/// Starts full.
class TokenBucket {
 public:
  TokenBucket(double per_second, double burst) : per_second_(per_second), burst_(burst), tokens_(burst) {}

  bool take(Instant now, double tokens = 1) {
    tokens_ = std::min(burst_, tokens_ + to_seconds(now - filled_) * per_second_);
    filled_ = now;
    if (tokens_ < tokens) return false;
    tokens_ -= tokens;
    return true;
  }
  void raise_to(double per_second) { per_second_ = std::max(per_second_, per_second); }
  /// It is then as good as a new one.
  [[nodiscard]] bool is_full(Instant now) const { return tokens_ + to_seconds(now - filled_) * per_second_ >= burst_; }

 private:
  double per_second_;
  double burst_;
  double tokens_;
  Instant filled_;
};

/// Buckets by key, of which those that have filled up again are forgotten now and then.
template <typename Key, typename Bucket>
class Buckets {
 public:
  /// `fresh` makes the bucket if there is none.
  template <typename... Args>
  Bucket& at(Instant now, const Key& key, const Args&... fresh) {
    if (now >= next_sweep_) {
      next_sweep_ = now + 1min;
      erase_if(buckets_, [now](const auto& entry) { return entry.second.is_full(now); });
    }
    return buckets_.try_emplace(key, fresh...).first->second;
  }
  [[nodiscard]] bool are_full(Instant now) const {
    return std::ranges::all_of(buckets_, [now](const auto& entry) { return entry.second.is_full(now); });
  }

 private:
  boost::unordered_flat_map<Key, Bucket> buckets_;
  Instant next_sweep_;
};

/// A rate that several nodes draw on, none for more than a quarter. So one that floods leaves the others enough.
class SplitBudget {
 public:
  SplitBudget(double per_second, double burst) : whole_(per_second, burst), fresh_part_(per_second / 4, burst / 4) {}

  /// The user is in the map, which bounds the table.
  bool take(Instant now, NodeId user, double tokens = 1) {
    return parts_.at(now, user, fresh_part_).take(now, tokens) && whole_.take(now, tokens);
  }
  [[nodiscard]] bool is_full(Instant now) const { return whole_.is_full(now) && parts_.are_full(now); }

 private:
  TokenBucket whole_;
  TokenBucket fresh_part_;
  Buckets<NodeId, TokenBucket> parts_;
};

}  // namespace relaymesh
