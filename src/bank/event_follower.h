#pragma once

#include <functional>
#include <thread>

#include "base/descriptor.h"

namespace relaymesh::bank {

/// A thread that keeps an inotify instance's queue from overflowing, whatever its owner is busy with.
class EventFollower {
 public:
  /// Calls `read_events` whenever there are some. The descriptor outlives the result.
  static Result<std::unique_ptr<EventFollower>> start(const Descriptor& events, std::function<void()> read_events);
  ~EventFollower();

 private:
  EventFollower();

  Descriptor stop_;
  std::jthread thread_;  ///< Last, so that it ends first.
};

}  // namespace relaymesh::bank
