#pragma once

#include <algorithm>
#include <map>

#include "lab/record.h"

namespace relaymesh::lab {

/// One kind of a record's notes, by session and time. Each is in force until its session's next.
template <typename Note>
class Notes {
 public:
  Notes(const network::Network& network, const std::vector<Note>& notes) : by_session_(network.sessions().size()) {
    for (const Note& note : notes) {
      if (note.session < by_session_.size()) by_session_[note.session].push_back(&note);
    }
    for (std::vector<const Note*>& own : by_session_) std::ranges::stable_sort(own, {}, &Note::at_ms);
  }

  [[nodiscard]] std::span<const Note* const> in_force(SessionIndex session, double from_ms, double until_ms) const {
    const std::vector<const Note*>& own = by_session_[session];
    const auto later = std::ranges::upper_bound(own, from_ms, {}, &Note::at_ms);
    const auto first = later == own.begin() ? later : later - 1;
    return {first, std::max(first, std::ranges::lower_bound(own, until_ms, {}, &Note::at_ms))};
  }

 private:
  std::vector<std::vector<const Note*>> by_session_;
};

/// For how long each thing held a session, given its holds that were in force in that time.
inline std::map<std::string, double> divide_time(std::span<const Hold* const> holds, double from_ms, double until_ms) {
  std::map<std::string, double> held_ms;
  for (size_t i = 0; i < holds.size(); ++i) {
    held_ms[holds[i]->by] +=
        (i + 1 < holds.size() ? holds[i + 1]->at_ms : until_ms) - std::max(from_ms, holds[i]->at_ms);
  }
  return held_ms;
}

}  // namespace relaymesh::lab
