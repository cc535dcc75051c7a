#pragma once

#include <deque>

#include "node/status.h"

namespace relaymesh::node {

/// For how long each channel's oldest pending batch has waited, from looks at its backlog.
class BacklogAges {
 public:
  void look(const Backlog& backlog, Instant now) {
    std::deque<Mark>& marks = marks_[{backlog.to, backlog.channel}];
    const uint64_t last_seq = backlog.receipted_seq + backlog.pending_batches;
    while (!marks.empty() && (marks.front().last_seq <= backlog.receipted_seq || backlog.pending_batches == 0)) {
      marks.pop_front();
    }
    if (backlog.pending_batches == 0 || (!marks.empty() && marks.back().last_seq >= last_seq)) return;
    if (marks.size() >= kFineMarks && now - marks.back().seen < kCoarseStep * (marks.size() / kFineMarks)) {
      marks.back().last_seq = last_seq;
    } else {
      marks.push_back({now, last_seq});
    }
  }

  [[nodiscard]] Duration oldest(const ChannelId& to, Instant now) const {
    const auto found = marks_.find(to);
    return found == marks_.end() || found->second.empty() ? Duration{} : now - found->second.front().seen;
  }

 private:
  /// A backlog that grows for days is marked ever more coarsely.
  static constexpr size_t kFineMarks = 256;
  static constexpr Duration kCoarseStep = 30s;

  struct Mark {
    Instant seen;
    uint64_t last_seq = 0;
  };
  std::map<ChannelId, std::deque<Mark>> marks_;
};

}  // namespace relaymesh::node
