#pragma once

#include <deque>

#include "node/audit/audit_log.h"
#include "node/membership.h"

namespace relaymesh::node {

AuditAuthor audit_author(const Membership& membership);

/// Gives the log a line for each map that a role takes, and again if a write loses it.
class MapAudit {
 public:
  MapAudit(AuditLog& log, const MapSettings& settings);

  /// Adds none if the log has it. First come those of any kept maps that a crash left without.
  void take(const network::Map& map);

 private:
  struct Line {
    uint64_t version = 0;
    /// None for a version that an earlier run may have taken, and did not keep.
    std::string members;
    uint64_t fingerprint = 0;
  };

  void note(const network::Map& map);
  void add_missing();

  AuditLog& log_;
  const MapSettings& settings_;
  /// The latest, oldest first. A full disk may not have the maps either.
  std::deque<Line> lines_;
  bool has_started_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
