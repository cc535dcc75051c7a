#pragma once

#include <map>
#include <set>

#include "base/ids.h"

namespace relaymesh::network {
struct Map;
}

namespace relaymesh::planner {

/// What a plan must avoid, and what it should. Surcharges are in dollars for each GB that crosses.
struct Conditions {
  std::set<NodeId> closed_relays;
  std::set<LinkId> closed_links;
  std::map<NodeId, double> relay_surcharges;
  std::map<LinkId, double> link_surcharges;
  /// In no plan, unless the session would be refused or slowed without them.
  std::set<NodeId> draining_relays;

  bool operator==(const Conditions&) const = default;
};

/// What the map asks of every plan: relays with no key are closed, and draining relays drain.
Conditions conditions_of(const network::Map& map);

}  // namespace relaymesh::planner
