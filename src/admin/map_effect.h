#pragma once

#include "network/map.h"

// What a new map would do to the sessions and the bill. `after` follows `before`, so their ids agree.

namespace relaymesh::admin {

struct Forecast {
  size_t sessions = 0;
  size_t infeasible = 0;
  size_t slowed = 0;
  double reserved_mbps = 0;
  double dollars_per_hour = 0;   ///< At the reserved rates while nothing fails, before overhead.
  double dollars_per_month = 0;  ///< At the sessions' volumes, with every commit paid.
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
