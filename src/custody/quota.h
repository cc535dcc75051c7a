#pragma once

#include <cstdint>

namespace relaymesh::custody {

/// One session's use of something that all sessions in one direction share.
class Share {
 public:
  explicit Share(uint64_t& total) : total_(total) {}
  Share(const Share&) = delete;
  Share& operator=(const Share&) = delete;

  [[nodiscard]] uint64_t used() const { return used_; }
  [[nodiscard]] uint64_t total() const { return total_; }
  void add(uint64_t amount) {
    used_ += amount;
    total_ += amount;
  }
  void remove(uint64_t amount) {
    used_ -= amount;
    total_ -= amount;
  }

  /// A session may grow to four times what is then left, so one whose peer is down never starves the others.
  [[nodiscard]] bool fits(uint64_t amount, uint64_t limit) const {
    if (total_ + amount > limit) return false;
    return used_ == 0 || (used_ + amount) / 4 <= limit - total_ - amount;
  }

 private:
  uint64_t& total_;
  uint64_t used_ = 0;
};

/// Room held for a batch that is still arriving.
class Reservation {
 public:
  explicit Reservation(Share& share) : share_(share) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { set(0); }

  [[nodiscard]] uint64_t amount() const { return amount_; }
  void set(uint64_t amount) {
    share_.remove(amount_);
    share_.add(amount_ = amount);
  }

 private:
  Share& share_;
  uint64_t amount_ = 0;
};

}  // namespace relaymesh::custody
