#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

namespace relaymesh::protocol {

/// Bytes of memory that a gateway's sessions share. Each may take half of what the others leave, and always a little,
/// so one that is stuck never stops the rest. Its shares may be on different threads, which can pass it by what they
/// take in the same instant.
class SharedBudget {
 public:
  /// What one session holds.
  class Share {
   public:
    explicit Share(SharedBudget& budget) : budget_(budget) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { hold(0); }

    void hold(uint64_t bytes) {
      if (bytes != held_bytes_) budget_.held_bytes_ += bytes - std::exchange(held_bytes_, bytes);
    }
    [[nodiscard]] uint64_t most_bytes() const {
      const uint64_t others = std::min(budget_.held_bytes_ - held_bytes_, budget_.bytes_);
      return std::max(budget_.least_share_bytes_, (budget_.bytes_ - others) / 2);
    }

   private:
    SharedBudget& budget_;
    uint64_t held_bytes_ = 0;
  };

  SharedBudget(uint64_t bytes, uint64_t least_share_bytes) : bytes_(bytes), least_share_bytes_(least_share_bytes) {}

  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }

 private:
  uint64_t bytes_;
  uint64_t least_share_bytes_;
  std::atomic<uint64_t> held_bytes_ = 0;
};

}  // namespace relaymesh::protocol
