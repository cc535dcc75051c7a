#pragma once

#include <cstdint>
#include <utility>

namespace relaymesh::custody {

/// What all the books of one side hold.
struct Totals {
  uint64_t bytes = 0;
  uint64_t retained_bytes = 0;
  uint64_t names = 0;
  uint64_t padding = 0;
  uint64_t retained_padding = 0;
  uint64_t sessions = 0;
};

/// One session's use of something that all sessions in one direction share.
class Share {
 public:
  explicit Share(uint64_t& total) : total_(total) {}
  Share(const Share&) = delete;
  Share& operator=(const Share&) = delete;
  ~Share() { total_ -= used_; }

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

  void change(uint64_t before, uint64_t after) {
    remove(before);
    add(after);
  }

  /// A session may grow to four times what is then left, so one whose peer is down never starves the others.
  static bool leaves_a_fifth(uint64_t used, uint64_t total, uint64_t amount, uint64_t limit) {
    return total + amount <= limit && (used + amount) / 4 <= limit - total - amount;
  }
  /// For names, of which a session that has none may take the last.
  [[nodiscard]] bool fits(uint64_t amount, uint64_t limit) const {
    return used_ == 0 ? total_ + amount <= limit : leaves_a_fifth(used_, total_, amount, limit);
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
  void set(uint64_t amount) { share_.change(std::exchange(amount_, amount), amount); }

 private:
  Share& share_;
  uint64_t amount_ = 0;
};

}  // namespace relaymesh::custody
