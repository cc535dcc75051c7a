#pragma once

#include <map>
#include <mutex>
#include <set>

#include "custody/types.h"

namespace relaymesh::custody {

/// What each peer that has been heard last said that its disk could take. Thread-safe.
class PeersDisks {
 public:
  void note(const std::string& peer, const LargestBatch& largest) {
    const std::lock_guard lock(mutex_);
    const auto [known, is_new] = by_peer_.try_emplace(peer, largest);
    if (!is_new) {
      if (known->second.now == largest.now && known->second.ever == largest.ever) return;
      now_.erase(now_.find(known->second.now));
      ever_.erase(ever_.find(known->second.ever));
      known->second = largest;
    }
    now_.insert(largest.now);
    ever_.insert(largest.ever);
  }

  [[nodiscard]] LargestBatch least() const {
    const std::lock_guard lock(mutex_);
    return {*now_.begin(), *ever_.begin()};
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, LargestBatch> by_peer_;
  std::multiset<uint64_t> now_{kMaxBatchBytes};
  std::multiset<uint64_t> ever_{kMaxBatchBytes};
};

}  // namespace relaymesh::custody
