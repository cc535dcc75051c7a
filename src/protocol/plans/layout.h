#pragma once

#include "base/time.h"
#include "planner/plan.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// A plan as vertices and edges with staggered deadlines, and how long a generation takes on it.
struct Layout {
  /// All but the nonce, epoch tag, expiry and reserved rate.
  wire::Plan plan;
  /// Until the last input reaches the receiver, with no failure and no queue.
  Duration delay{};
  /// The same when z relays make every mixer that they can wait out its deadline.
  Duration worst_delay{};
};

/// The plan is certified for the session, or is a single stripe on the network's links.
Layout lay_out(const network::Network& network, const network::Session& session, const planner::Plan& plan,
               size_t generation_bytes);

}  // namespace relaymesh::protocol
