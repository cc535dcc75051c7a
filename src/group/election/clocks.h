#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/runtime.h"
#include "group/types.h"

namespace relaymesh::group {

/// The members' times of day, as each was last heard. A takeover goes by the middle one, so that one wrong clock
/// neither outranks later takeovers nor yields to earlier ones.
class Clocks {
 public:
  explicit Clocks(Runtime& runtime) : runtime_(runtime) {}

  void hear(MemberId member, WallTime said) { at_zero_[member] = said - runtime_.now().time_since_epoch(); }

  /// Of this member's, and of those that it has heard since it started, whether or not they still run.
  [[nodiscard]] WallTime median() const {
    std::vector<WallTime> times{runtime_.wall_time()};
    for (const auto& [member, time] : at_zero_) times.push_back(time + runtime_.now().time_since_epoch());
    // Of two, either may be the wrong one.
    if (times.size() < 3) return times.front();
    std::ranges::sort(times);
    return times[times.size() / 2];
  }

 private:
  Runtime& runtime_;
  std::map<MemberId, WallTime> at_zero_;  ///< What each would have read at the steady clock's zero.
};

}  // namespace relaymesh::group
