#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "protocol/blame/auditor.h"
#include "protocol/hop/context.h"
#include "protocol/probed_routes.h"

namespace relaymesh::protocol {

/// Sends probes along routes that someone else has chosen, and says how far they got. The routes are not trusted: it
/// probes only those that a session of this gateway could take, and only so many in a second.
class RouteProber {
 public:
  using Done = std::function<void(ProbedRoutes)>;

  RouteProber(NodeContext& context, Auditor& auditor);

  /// `done` is never called inside this.
  void probe(std::vector<wire::Route> routes, const std::function<bool(NodeId peer)>& is_served, Done done);

 private:
  struct Order {
    std::vector<wire::Route> routes;
    Done done;
    ProbedRoutes found;
    Instant expires;
    size_t open = 0;
  };
  /// One probe, with its repeats if it shows nothing for sure.
  struct Trial {
    std::shared_ptr<Order> order;
    size_t route = 0;
    int tries = 0;
  };

  [[nodiscard]] bool is_allowed(const wire::Route& route) const;
  void send_some();
  void on_result(Trial trial, std::span<const Verdict> verdicts);
  static void close(const Trial& trial, std::optional<size_t> links_crossed);

  NodeContext& context_;
  Auditor& auditor_;
  std::deque<Trial> waiting_;
  size_t outstanding_ = 0;
  TokenBucket budget_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
