#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace relaymesh::custody {

constexpr uint64_t less(uint64_t amount, uint64_t part) { return amount > part ? amount - part : 0; }

/// What all the books of one side hold, on any thread. Two of them that are read in turn may be of different moments.
struct Totals {
  std::atomic<uint64_t> bytes = 0;
  std::atomic<uint64_t> retained_bytes = 0;
  std::atomic<uint64_t> extra_bytes = 0;
  std::atomic<uint64_t> names = 0;
  std::atomic<uint64_t> padding = 0;
  std::atomic<uint64_t> retained_padding = 0;
  std::atomic<uint64_t> sessions = 0;

  [[nodiscard]] uint64_t uncollected_bytes() const { return less(bytes, retained_bytes); }
};

/// One session's use of something that all sessions in one direction share.
class Share {
 public:
  explicit Share(std::atomic<uint64_t>& total) : total_(total) {}
  Share(const Share&) = delete;
  Share& operator=(const Share&) = delete;
  ~Share() { total_ -= used_; }

  [[nodiscard]] uint64_t used() const { return used_; }
  [[nodiscard]] uint64_t total() const { return total_; }
  void add(uint64_t amount) { change(0, amount); }
  void remove(uint64_t amount) { change(amount, 0); }
  void change(uint64_t before, uint64_t after) {
    used_ += after - before;
    if (after != before) total_ += after - before;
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
  std::atomic<uint64_t>& total_;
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
