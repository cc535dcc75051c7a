#pragma once

#include <map>
#include <mutex>

#include "custody/room/quota.h"

namespace relaymesh::custody {

/// The bytes that several outboxes of one pool have as batches. Each book counts them in full, since it alone would
/// keep them on the disk. This takes all but once out of the totals. Thread-safe.
class SharedBytes {
 public:
  /// One batch's part in them.
  class Hold {
   public:
    /// The same key is given for the same bytes on the disk.
    Hold(SharedBytes& all, uint64_t key, uint64_t bytes);
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold();

    [[nodiscard]] uint64_t key() const { return key_; }
    [[nodiscard]] uint64_t bytes() const { return bytes_; }
    void collect();

   private:
    void count(int64_t holders, int64_t collected);

    SharedBytes& all_;
    uint64_t key_;
    uint64_t bytes_;
    bool is_collected_ = false;
  };

  explicit SharedBytes(Totals& totals) : totals_(totals) {}

  /// By how much the books' own counts add up to too much.
  struct Excess {
    uint64_t bytes = 0;
    uint64_t retained_bytes = 0;
  };
  [[nodiscard]] Excess excess() const {
    const std::lock_guard lock(mutex_);
    return excess_;
  }

 private:
  struct Holders {
    uint64_t all = 0;
    uint64_t collected = 0;

    /// The bytes are retained, and could give way, only once every holder has them as collected.
    [[nodiscard]] Excess excess(uint64_t bytes) const {
      return all == 0 ? Excess{} : Excess{(all - 1) * bytes, std::min(collected, all - 1) * bytes};
    }
  };

  Totals& totals_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Holders> by_key_;
  Excess excess_;
};

}  // namespace relaymesh::custody
