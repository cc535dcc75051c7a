#pragma once

#include <deque>

#include "node/status.h"

namespace relaymesh::node {

/// Since when a channel's oldest pending batch has waited, from looks at its backlog.
class BacklogAge {
 public:
  Instant look(const PendingBatches& pending, Instant now) {
    if (pending.count == 0) {
      marks_.clear();
      return now;
    }
    const uint64_t first_seq = pending.receipted_seq + 1;
    const uint64_t last_seq = pending.receipted_seq + pending.count;
    while (!marks_.empty() && marks_.front().last_seq < first_seq) marks_.pop_front();
    end_at(last_seq, now);
    if (const Instant told = now - pending.oldest; told < marks_.front().seen) {
      if (marks_.front().last_seq > first_seq) marks_.push_front({told, first_seq});
      marks_.front().seen = told;
    }
    return marks_.front().seen;
  }

 private:
  /// A backlog that grows for days is marked ever more coarsely.
  static constexpr size_t kFineMarks = 256;
  static constexpr Duration kCoarseStep = 30s;

  struct Mark {
    Instant seen;
    uint64_t last_seq = 0;
  };

  /// A fork or a restore may have taken numbers back.
  void end_at(uint64_t last_seq, Instant now) {
    while (marks_.size() > 1 && marks_[marks_.size() - 2].last_seq >= last_seq) marks_.pop_back();
    if (!marks_.empty() &&
        (marks_.back().last_seq >= last_seq || now - marks_.back().seen < kCoarseStep * (marks_.size() / kFineMarks))) {
      marks_.back().last_seq = last_seq;
    } else {
      marks_.push_back({now, last_seq});
    }
  }

  std::deque<Mark> marks_;
};

}  // namespace relaymesh::node
