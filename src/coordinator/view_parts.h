#pragma once

#include <boost/json.hpp>

#include "coordinator/views.h"

// What several of the coordinator's JSON pages have.

namespace relaymesh::coordinator {

/// With less payload than this, handshakes and probes swamp a price for each GB.
inline constexpr double kLeastPricedGb = 0.005;

boost::json::array names(const network::Network& network, const auto& ids) {
  boost::json::array list;
  for (const NodeId id : ids) list.emplace_back(network.node(id).name);
  return list;
}

boost::json::object session_row(const Overview& overview, const SessionView& view);

boost::json::object accused_row(const network::Network& network, NodeId relay, const Accused& accused);
boost::json::object history_row(const network::Network& network, NodeId relay, const IncidentLog::History& history);
/// The map's terms for a link, beside whatever is known to be wrong with it. `measured` may be null.
boost::json::object link_row(const Overview& overview, Ends ends, const node::LinkStatus* measured);
boost::json::array relay_rows(const Overview& overview);

}  // namespace relaymesh::coordinator
