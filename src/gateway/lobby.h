#pragma once

#include <deque>
#include <map>

#include "base/ids.h"
#include "base/runtime.h"

namespace relaymesh::gateway {

/// Where whole uploads wait while it is in doubt whether their session can send. Each peer's leave in the order that
/// they came.
class Lobby {
 public:
  Lobby(Runtime& runtime, std::function<bool(NodeId, Instant offered)> is_in_doubt)
      : is_in_doubt_(std::move(is_in_doubt)), timer_(runtime, [this] { look_again(); }) {}

  /// `go_on` runs once, and inside this call if there is no doubt.
  void enter(NodeId peer, Instant offered, Task go_on) {
    lines_[peer].push_back({offered, std::move(go_on)});
    let_through(peer);
  }

 private:
  static constexpr Duration kLookAgain = 5ms;

  struct Waiting {
    Instant offered;
    Task go_on;
  };

  void look_again() {
    for (const auto& [peer, line] : lines_) let_through(peer);
  }
  void let_through(NodeId peer) {
    std::deque<Waiting>& line = lines_[peer];
    while (!line.empty()) {
      if (is_in_doubt_(peer, line.front().offered)) return timer_.set_within(kLookAgain);
      const Task go_on = std::move(line.front().go_on);
      line.pop_front();
      go_on();
    }
  }

  std::function<bool(NodeId, Instant)> is_in_doubt_;
  std::map<NodeId, std::deque<Waiting>> lines_;
  Timer timer_;
};

}  // namespace relaymesh::gateway
