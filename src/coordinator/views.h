#pragma once

#include "coordinator/overview.h"

// The JSON that the coordinator serves. docs/coordinator.md describes it.

namespace relaymesh::coordinator {

std::string overview_json(const Overview& overview);
/// With a drawing of the plan in use, or else of the advised one.
std::string session_json(const Overview& overview, const SessionView& view);
std::string allocation_json(const Overview& overview);

}  // namespace relaymesh::coordinator
