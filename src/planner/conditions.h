#pragma once

#include <map>
#include <set>

#include "base/ids.h"

namespace relaymesh::planner {

/// What a plan must avoid, and what it should. Surcharges are in dollars for each GB that crosses.
struct Conditions {
  std::set<NodeId> closed_relays;
  std::set<LinkId> closed_links;
  std::map<NodeId, double> relay_surcharges;
  std::map<LinkId, double> link_surcharges;

  bool operator==(const Conditions&) const = default;
};

}  // namespace relaymesh::planner
