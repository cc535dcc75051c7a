#pragma once

#include "link/links.h"
#include "node/membership.h"
#include "node/probe_order.h"
#include "node/status.h"

namespace relaymesh::node {

/// Tells every coordinator how this node is, again and again, and sooner when its map or a link's state changes.
class Reporter {
 public:
  static constexpr Duration kGatewayEvery = 2s;
  static constexpr Duration kRelayEvery = 10s;

  struct Subject {
    Duration every{};
    /// Fills in all but the node's versions and uptime.
    std::function<void(NodeStatus&)> describe;
    /// Runs after each answer, with the coordinator's place in the membership and a name for its run. May be empty.
    std::function<void(size_t coordinator, const crypto::Digest& run)> answered;
    /// Comes before each report, which waits until it has run its task.
    std::function<void(Task)> prepare = [](const Task& then) { then(); };
    /// Runs in place of `answered` if the answer is an order. Only a status with `probed` gets one.
    std::function<void(const ProbeOrder&)> probe = [](const ProbeOrder&) {};
  };

  Reporter(Runtime& runtime, Membership& membership, Subject subject);

  /// Reports now, or as soon as the report that is under way is answered.
  void hurry();

 private:
  struct Line {
    bool reporting = false;
    bool hurried = false;
    std::unique_ptr<Timer> timer;
  };

  void report(size_t coordinator);
  void post_status(size_t coordinator);
  void on_answer(size_t coordinator, Result<io::HttpResponse> response);
  void look_at_links();

  Runtime& runtime_;
  const Membership& membership_;
  Subject subject_;
  Instant started_;
  std::vector<Line> lines_;
  std::vector<bool> reported_up_;
  Timer link_timer_;
  Lifetime lifetime_;
};

/// What the node has measured of each of its links.
std::vector<LinkStatus> link_statuses(const io::LinkStatistics& links);

}  // namespace relaymesh::node
