#pragma once

#include <set>

#include "base/runtime.h"
#include "network/network.h"

namespace relaymesh::coordinator {

/// Finds out which relays run now. A node of any release asks again when its poll for the map ends, so a poll that
/// follows one that was ended after a question shows that the relay outlived the question.
class RollCall {
 public:
  /// However often it is asked, a relay is called at most once in this time.
  static constexpr Duration kLeastGap = 1s;
  /// Enough for a distant relay to connect again.
  static constexpr Duration kPatience = 2s;

  using Then = std::function<void(const std::set<NodeId>& present)>;

  /// `wake_polls` must put each waiting poll to `should_end_poll`.
  RollCall(Runtime& runtime, Task wake_polls) : runtime_(runtime), wake_polls_(std::move(wake_polls)) {}

  /// Joins the next call, since one that is under way may have older answers.
  void ask(std::span<const NodeId> relays, Then then);
  void on_new_poll(NodeId node);
  /// After a yes, the caller must end the poll.
  bool should_end_poll(NodeId node);

 private:
  struct Round {
    std::set<NodeId> awaited;
    std::set<NodeId> called;
    std::set<NodeId> present;
    std::vector<Then> askers;
  };

  void begin();
  void finish();

  Runtime& runtime_;
  Task wake_polls_;
  Round current_;  ///< It has no askers between calls.
  Round next_;
  Instant rests_until_ = Instant::min();
  Timer begin_timer_{runtime_, [this] { begin(); }};
  Timer finish_timer_{runtime_, [this] { finish(); }};
};

}  // namespace relaymesh::coordinator
