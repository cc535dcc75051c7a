#pragma once

#include "protocol/plans/live_plan.h"
#include "protocol/shared_budget.h"

namespace relaymesh::protocol {

/// The memory that a gateway has for bytes that are decoded and not yet stored. Half is split evenly between the
/// senders, so that a burst needs no leave to start, and half is lent to those that have a backlog.
class CreditPool {
 public:
  static constexpr uint64_t kBytes = 480 << 20;
  /// A sender of 0.3.3 sends a whole generation, whatever its credit and whatever the sink keeps.
  static constexpr uint64_t kAssumedBytes = 2 * kMaxGenerationBytes;

  /// One endpoint's count of its senders has changed. Thread-safe.
  void change_senders(size_t before, size_t after) { senders_ += after - before; }

  /// For generations that wait to be filled in.
  SharedBudget partials{32 << 20, 0};

 private:
  friend class Credit;
  /// Kept back from a hub's even shares, for such senders.
  static constexpr uint64_t kOverdraftBytes = 32 << 20;

  [[nodiscard]] uint64_t base_bytes() const {
    const size_t senders = senders_;
    if (senders == 0) return kAssumedBytes;
    return (kBytes / 2 - (kBytes / 2 / senders < kAssumedBytes ? kOverdraftBytes : 0)) / senders;
  }

  std::atomic<size_t> senders_ = 0;
  SharedBudget loans_{kBytes / 2, 0};
};

/// How far one stream may go. What is granted is reserved and never taken back, so the pool is a true bound.
class Credit {
 public:
  explicit Credit(CreditPool& pool) : pool_(pool), loan_(pool.loans_) { grant(0); }

  /// The sender says that it has bytes up to this offset.
  void on_backlog(uint64_t end) { wanted_ = std::max(wanted_, end); }
  [[nodiscard]] bool covers(uint64_t end) const { return end <= limit_; }
  [[nodiscard]] bool covers_backlog() const { return covers(wanted_); }

  /// Returns the bytes that may follow `consumed`. A loan runs out with the backlog, so an idle sender holds none.
  uint64_t grant(uint64_t consumed) {
    const uint64_t base = pool_.base_bytes();
    const uint64_t loan = std::min(wanted_ - std::min(wanted_, consumed), loan_.most_bytes());
    limit_ = std::max(limit_, consumed + std::min(base + loan, wire::kMaxWindowBytes));
    const uint64_t bytes = limit_ - consumed;
    loan_.hold(bytes - std::min(bytes, base));
    return bytes;
  }

  /// Whether bytes up to `end` may be kept. If they go a little past the credit, it grows while the pool lasts.
  bool admit(uint64_t end, uint64_t consumed) {
    if (covers(end)) return true;
    const uint64_t lent = pool_.loans_.held_bytes() + (end - limit_);
    if (end > consumed + CreditPool::kAssumedBytes || lent > CreditPool::kBytes / 2 + CreditPool::kOverdraftBytes)
      return false;
    limit_ = end;
    grant(consumed);
    return true;
  }

 private:
  const CreditPool& pool_;
  SharedBudget::Share loan_;
  uint64_t wanted_ = 0;
  uint64_t limit_ = 0;
};

}  // namespace relaymesh::protocol
