#pragma once

#include <set>

#include "node/status.h"
#include "protocol/reports.h"

namespace relaymesh::node {

/// What one worker knows of its sessions at one moment, or several workers together.
struct Reading {
  enum class Purpose : uint8_t { kLedger, kStatus };

  /// Sessions that have left the map too.
  std::vector<Backlog> backlogs;
  std::vector<protocol::SessionReport> sessions;
  protocol::HealthReport health;

  // For the ledger.
  std::vector<protocol::LinkUsage> usage;  ///< Since its last reading.
  std::vector<protocol::InboundReport> inbound;

  // For a status.
  NodeStatus stores;  ///< As `describe_store` fills it.
  std::set<NodeId> full_spools;
  /// Why the terms of these sessions are in doubt.
  std::map<NodeId, std::string> lapses;

  void add(Reading other);
};

/// Adds the links and the suspects that it lacks.
void add(protocol::HealthReport& health, protocol::HealthReport other);

}  // namespace relaymesh::node
