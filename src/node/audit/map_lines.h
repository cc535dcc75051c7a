#pragma once

#include "node/audit/audit_log.h"
#include "node/membership.h"

namespace relaymesh::node {

AuditAuthor audit_author(const Membership& membership);

/// Adds a line for this map, unless the log has one, and first for any kept map that a crash left without.
void audit_map(AuditLog& log, const MapSettings& settings, const network::Map& map);

}  // namespace relaymesh::node
