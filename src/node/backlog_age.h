#pragma once

#include <deque>

#include "node/status.h"

namespace relaymesh::node {

/// Since when a channel's oldest pending batch has waited, from looks at its backlog.
class BacklogAge {
 public:
  /// All batches up to that number had been accepted by then.
  struct Mark {
    Instant seen;
    uint64_t last_seq = 0;

    bool operator==(const Mark&) const = default;
  };

  BacklogAge() = default;
  explicit BacklogAge(const std::vector<Mark>& marks) : marks_(marks.begin(), marks.end()) {}

  Instant look(const PendingBatches& pending, Instant now) {
    if (pending.count == 0) {
      marks_.clear();
      return now;
    }
    const uint64_t first_seq = pending.receipted_seq + 1;
    const uint64_t last_seq = pending.receipted_seq + pending.count;
    while (!marks_.empty() && marks_.front().last_seq < first_seq) marks_.pop_front();
    end_at(last_seq, now);
    for (const PendingBatches::Wait& wait : pending.waits)
      date_back({now - wait.length, std::clamp(wait.last_seq, first_seq, std::max(first_seq, last_seq))});
    return marks_.front().seen;
  }

  /// What to tell another that looks less often.
  [[nodiscard]] std::vector<PendingBatches::Wait> waits(Instant now) const {
    std::vector<PendingBatches::Wait> told;
    for (size_t place = 0; place < marks_.size(); ++place) {
      if (place == 0 || place + kMostReportedWaits > marks_.size())
        told.push_back({marks_[place].last_seq, now - marks_[place].seen});
    }
    return told;
  }

  /// The two that tell whether a batch is from before that deadline, or before any that is still to come.
  [[nodiscard]] std::vector<Mark> marks_for(Instant deadline) const {
    std::vector<Mark> found;
    const auto later = std::ranges::lower_bound(marks_, deadline, {}, &Mark::seen);
    if (later != marks_.begin()) found.push_back(*std::prev(later));
    if (later != marks_.end()) found.push_back(marks_.back());
    return found;
  }

 private:
  /// A backlog that grows for days is marked ever more coarsely.
  static constexpr size_t kFineMarks = 256;
  static constexpr Duration kCoarseStep = 30s;
  static constexpr size_t kMostToldMarks = 16 * kFineMarks;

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

  void date_back(Mark told) {
    const auto covering = std::ranges::lower_bound(marks_, told.last_seq, {}, &Mark::last_seq);
    if (covering == marks_.end() || covering->seen <= told.seen || marks_.size() >= kMostToldMarks) return;
    std::erase_if(marks_, [&](const Mark& mark) { return mark.last_seq <= told.last_seq && mark.seen >= told.seen; });
    marks_.insert(std::ranges::lower_bound(marks_, told.last_seq, {}, &Mark::last_seq), told);
  }

  std::deque<Mark> marks_;
};

}  // namespace relaymesh::node
