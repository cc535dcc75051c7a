#include "bank/event_follower.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/threads.h"
#include "base/time.h"

namespace relaymesh::bank {

EventFollower::EventFollower() : stop_(::eventfd(0, EFD_CLOEXEC)) {}

EventFollower::~EventFollower() { ::eventfd_write(stop_.get(), 1); }

Result<std::unique_ptr<EventFollower>> EventFollower::start(const Descriptor& events,
                                                            std::function<void()> read_events) {
  std::unique_ptr<EventFollower> follower(new EventFollower());
  if (!events.valid() || !follower->stop_.valid())
    return cannot("watch", "the folders (see fs.inotify.max_user_instances)");
  const auto follow = [queue = events.get(), stop = follower->stop_.get(), read_events = std::move(read_events)] {
    std::array<pollfd, 2> sources{{{queue, POLLIN, 0}, {stop, POLLIN, 0}}};
    while (sources[1].revents == 0) {
      ::poll(sources.data(), sources.size(), -1);
      // A file that is written in small pieces would otherwise wake this thread for each.
      std::this_thread::sleep_for(2ms);
      read_events();
    }
  };
  RM_ASSIGN(follower->thread_, start_thread("watching the folders", follow));
  return follower;
}

}  // namespace relaymesh::bank
