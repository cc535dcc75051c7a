#pragma once

#include "coordinator/incident_log.h"
#include "coordinator/overview.h"

// The JSON that the coordinator serves. docs/operators/coordinator.md describes it.

namespace relaymesh::coordinator {

using Histories = std::map<NodeId, IncidentLog::History>;

std::string overview_json(const Overview& overview, const Histories& histories);
/// Every link that fails or differs from the map, of which the overview has only the first.
std::string links_json(const Overview& overview);
std::string allocation_json(const Overview& overview);
/// With a drawing of the plan in use, or else of the advised one.
std::string session_json(const Overview& overview, const SessionView& view);
/// Every node that has not left, with its versions and state.
std::string nodes_json(const Overview& overview);
/// With its links and the evidence against it.
std::string node_json(const Overview& overview, const Histories& histories, NodeId node);

}  // namespace relaymesh::coordinator
