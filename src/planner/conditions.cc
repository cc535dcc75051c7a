#include "planner/conditions.h"

#include "network/map.h"

namespace relaymesh::planner {

Conditions conditions_of(const network::Map& map) {
  Conditions conditions;
  for (size_t place = 0; place < map.enrolments.size(); ++place) {
    const auto node = static_cast<NodeId>(place);
    if (!map.network.is_relay(node)) continue;
    if (map.enrolment(node).keys.empty()) {
      conditions.closed_relays.insert(node);
    } else if (map.enrolment(node).draining) {
      conditions.draining_relays.insert(node);
    }
  }
  return conditions;
}

}  // namespace relaymesh::planner
