#pragma once

#include <functional>

#include "base/time.h"
#include "planner/plan.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// A plan as vertices and edges with staggered deadlines, and how long a generation takes on it.
struct Layout {
  /// All but the nonce, the epoch tag, the dates and the session's entry.
  wire::Plan plan;
  /// Until the last input reaches the receiver, with no failure and no queue.
  Duration delay{};
  /// The same if lost packets are repaired on any one link.
  Duration repaired_delay{};
  /// The same when z relays make every mixer that they can wait out its deadline.
  Duration worst_delay{};
};

/// How long a link takes one way, as measured. It is never less than by the map.
using Latency = std::function<Duration(NodeId from, NodeId to)>;

/// The plan is certified for the session, or is a single stripe on the network's links.
Layout lay_out(const network::Network& network, const network::Session& session, const planner::Plan& plan,
               size_t generation_bytes, const Latency& latency = {});

/// Whether a whole generation can cross the plan, if each edge carries at most its `room` in symbols.
bool carries_a_generation(const wire::Plan& plan, std::vector<int> room);

/// From sending a small generation until the receiver can decode it, by the map's latencies.
struct TimeToDecode {
  Duration usual{};
  /// Whichever z relays or carriers fail. For a recoded plan it is a bound, with each mixer that they can hold up
  /// waiting out its deadline.
  Duration worst{};
};

TimeToDecode time_to_decode(const network::Network& network, const network::Session& session,
                            const planner::Plan& plan);

}  // namespace relaymesh::protocol
