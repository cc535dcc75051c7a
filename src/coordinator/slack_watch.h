#pragma once

#include "base/runtime.h"
#include "coordinator/mesh_health.h"
#include "planner/slack.h"

namespace relaymesh::coordinator {

/// What no session can count on now. A bank that is down will return, so its links count as sound.
planner::Trouble trouble_in(const network::Map& map, const MeshHealth& health);

/// Keeps each session's slack up to date, on another thread and with at most a fifth of a core.
class SlackWatch {
 public:
  explicit SlackWatch(Runtime& runtime) : runtime_(runtime) {}
  SlackWatch(const SlackWatch&) = delete;
  SlackWatch& operator=(const SlackWatch&) = delete;
  /// Ends the count that is under way, since the process waits for that before it exits.
  ~SlackWatch() { stop_.request_stop(); }

  /// Does nothing while it works or rests, so call it again and again.
  void follow(const network::MapPtr& map, const MeshHealth& health);
  /// Null until it has counted for this map.
  [[nodiscard]] const planner::Slack* of(const network::Map& map) const {
    return slack_ && count_->map.get() == &map ? &*slack_ : nullptr;
  }

 private:
  struct Count {
    network::MapPtr map;
    std::optional<planner::SlackFinder> finder;
    planner::Trouble trouble;
    planner::Slack found;
  };

  Runtime& runtime_;
  /// A job that runs has all of it but the map to itself.
  std::shared_ptr<Count> count_;
  std::optional<planner::Slack> slack_;
  Instant busy_until_;
  std::stop_source stop_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::coordinator
