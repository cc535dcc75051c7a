#pragma once

#include "network/map.h"

// What the operator sees before signing. `after` follows `before`, so their ids agree.

namespace relaymesh::admin {

/// One sentence for each change: the operator's keys, nodes and keys, then sessions, then links.
std::vector<std::string> list_changes(const network::Map& before, const network::Map& after);

/// One for each change that can be signed, but may strand batches or give them away.
std::vector<std::string> list_warnings(const network::Map& before, const network::Map& after);

struct Forecast {
  size_t sessions = 0;
  size_t infeasible = 0;
  size_t slowed = 0;
  double reserved_mbps = 0;
  double dollars_per_hour = 0;  ///< At the reserved rates while nothing fails, before overhead.
};

struct Effect {
  Forecast before;
  Forecast after;
  /// One sentence for each session that was not so before.
  std::vector<std::string> newly_infeasible;
  std::vector<std::string> newly_slowed;
  /// One for each session that goes on using a draining relay.
  std::vector<std::string> still_draining;
};

/// Allocates both maps. Without `recoding`, that takes seconds at most.
Effect forecast_effect(const network::Map& before, const network::Map& after, bool recoding);

}  // namespace relaymesh::admin
