#pragma once

#include "protocol/plans/live_plan.h"
#include "protocol/shared_budget.h"

namespace relaymesh::protocol {

/// The memory that a gateway has for bytes that are decoded and not yet stored. Half is split evenly between the
/// senders, so that a burst needs no leave to start, and half is lent to those that have a backlog.
class CreditPool {
 public:
  static constexpr uint64_t kBytes = 480 << 20;
  /// A sender may always send one generation, whatever the sink keeps.
  static constexpr uint64_t kLeastBaseBytes = 2 * kMaxGenerationBytes;

  void set_senders(size_t senders) {
    base_bytes_ = std::max(kLeastBaseBytes, kBytes / 2 / std::max<size_t>(senders, 1));
  }

  /// For generations that wait to be filled in.
  SharedBudget partials{32 << 20, 0};

 private:
  friend class Credit;
  uint64_t base_bytes_ = kLeastBaseBytes;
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
    const uint64_t base = pool_.base_bytes_;
    const uint64_t loan = std::min(wanted_ - std::min(wanted_, consumed), loan_.most_bytes());
    limit_ = std::max(limit_, consumed + std::min(base + loan, wire::kMaxWindowBytes));
    const uint64_t bytes = limit_ - consumed;
    loan_.hold(bytes - std::min(bytes, base));
    return bytes;
  }

 private:
  const CreditPool& pool_;
  SharedBudget::Share loan_;
  uint64_t wanted_ = 0;
  uint64_t limit_ = 0;
};

}  // namespace relaymesh::protocol
