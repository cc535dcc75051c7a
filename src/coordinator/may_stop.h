#pragma once

#include "coordinator/overview.h"

// The answer to `POST /v1/may-stop`. docs/operators/coordinator.md describes it.

namespace relaymesh::coordinator {

struct StopQuestion {
  std::vector<NodeId> relays;
  /// Choose up to so many of them. Otherwise they would all stop together.
  std::optional<size_t> most;
};

/// Those that are not known to be out.
std::vector<NodeId> running_relays(const Overview& overview);

/// With `max` and no relays, it has every relay that runs.
Result<StopQuestion> read_stop_question(std::string_view body, const Overview& overview);

/// Why the overview is too old or too thin to judge a stop by. Empty if it is not.
std::string why_not_known(const Overview& overview);

/// What a yes must hold for: what has failed lately, what fails now, and only the relays that are down. None implies
/// another, since a failure lowers the rate that a session must keep.
std::vector<planner::Trouble> troubles_to_outlast(const Overview& overview);

/// The banks whose gateways are down. No route from or to one can be probed.
std::set<NodeId> absent_banks(const Overview& overview);

struct StopAnswer {
  std::string json;
  /// A yes holds only if these carry data, except where they meet a failure that it has allowed for.
  std::set<planner::Route> rests_on;
};

/// It may take seconds, on any thread. The `unheard` relays may have just failed, so no yes counts on them. If the
/// sessions cannot do without them, the error says why the answer is not known. So it does if a yes would take a relay
/// from one of the `absent` banks.
Result<StopAnswer> judge_stop(const network::Map& map, const Tier& tier, std::span<const planner::Trouble> troubles,
                              std::span<const NodeId> unheard, const std::set<NodeId>& absent,
                              const StopQuestion& question, size_t threads, const std::stop_token& stop = {});

}  // namespace relaymesh::coordinator
