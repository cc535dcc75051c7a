#pragma once

#include "planner/priced_graph.h"

namespace relaymesh::planner {

/// How failures break a session's cut condition.
struct Shortfall {
  /// Those that the break needs, and no others.
  Conditions failures;
  /// Whether it takes more than z relays, or carriers, to explain them.
  bool exceeds_surplus = false;
  /// How many disjoint routes are left, if the cut condition is broken.
  size_t routes_left = 0;
};

/// For a session whose map meets the cut condition. A relay that drains, and has a link among `failures` or `known`,
/// has stopped. That is no failure, unless the session cannot do without it.
Shortfall find_shortfall(const PricedGraph& whole, const network::Session& session, const Conditions& failures,
                         const Conditions& known = {});

/// Whether its gateway would refuse batches, once it had found these failures on every link.
bool is_refused(const PricedGraph& whole, const network::Session& session, Conditions failures);

}  // namespace relaymesh::planner
