#include "simulator/load/service.h"

#include <numeric>
#include <utility>

namespace relaymesh::simulator {
namespace {

constexpr Duration kLongestStall = 2s;
/// Headers and control take some of a link that is wholly reserved.
constexpr double kShareOfReserve = 0.9;
/// One stall, and the time that the first bytes take to cross.
constexpr Duration kMostBehind = 3s;
constexpr double kLeastShareCarried = 0.6;
/// A shorter overload is mostly its start.
constexpr Duration kLeastOverload = 5s;

}  // namespace

Service::Service(const Crowd& crowd, const Nodes& nodes, const Hardships& hardships, Log& log)
    : crowd_(crowd), nodes_(nodes), hardships_(hardships), log_(log), sessions_(crowd.advice.size()) {}

void Service::check(Duration tick, const std::set<NodeId>& bad) {
  std::vector<planner::Plan> backlogged(sessions_.size());
  uint64_t carried = 0;
  for (size_t session = 0; session < sessions_.size(); ++session) {
    const planner::Advice& advice = crowd_.advice[session];
    const Stream& stream = nodes_.streams[session];
    const uint64_t bytes = stream.delivered() - std::exchange(sessions_[session].delivered, stream.delivered());
    const protocol::SessionReport report = nodes_.endpoint(advice.from).session(advice.to);
    log_.demand(report.state == protocol::SessionState::kProtected || report.state == protocol::SessionState::kDegraded,
                Property::kBlame, "{} refuses batches in state {}, though the cut condition holds", name(session),
                static_cast<int>(report.state));
    if (hardships_.are_within_z()) {
      log_.demand(!report.checking_routes || (log_.counts_delays() && !is_within_z(bad)), Property::kBlame,
                  "{} refuses batches while it checks its routes", name(session));
      check_stall(session, bytes, tick);
    }
    // With less, it may all be on its way.
    const bool has_backlog = static_cast<double>(stream.backlog()) > bytes_per_second(advice.reserved_mbps);
    if (hardships_.leave_the_reserves()) check_reserve(session, bytes, has_backlog ? tick : 0s);
    if (has_backlog) backlogged[session] = report.plan;
    carried += bytes;
  }
  for (const NodeId bank : crowd_.banks) {
    for (const protocol::Suspect& suspect : nodes_.endpoint(bank).health().suspects) {
      log_.demand(bad.contains(suspect.relay) || hardships_.has_stopped(suspect.relay), Property::kBlame,
                  "{} named the honest relay {}", index(bank), index(suspect.relay));
    }
  }
  // Liars may cost a session all that is above its reserve.
  if (!bad.empty()) return;
  const std::vector<double> rates = fair_mbps(crowd_, backlogged, hardships_.capacities());
  const double mbps = std::accumulate(rates.begin(), rates.end(), 0.0);
  if (mbps == 0) return;
  overloaded_ += tick;
  possible_bytes_ += bytes_per_second(mbps) * to_seconds(tick);
  carried_bytes_ += static_cast<double>(carried);
}

bool Service::is_within_z(std::set<NodeId> faulty) const {
  if (const auto stopped = hardships_.stopped_lately()) faulty.insert(*stopped);
  return faulty.size() <= crowd_.z && nodes_.delays.are_explained_by(faulty, crowd_.z - faulty.size());
}

void Service::check_stall(size_t session, uint64_t bytes, Duration tick) {
  Duration& still = sessions_[session].still;
  still = bytes > 0 || nodes_.streams[session].backlog() == 0 ? 0s : still + tick;
  longest_stall = std::max(longest_stall, still);
  log_.demand(still <= kLongestStall, Property::kStall, "{} has delivered nothing for {} s", name(session),
              kLongestStall / 1s);
}

void Service::check_reserve(size_t session, uint64_t bytes, Duration tick) {
  const double mbps = crowd_.advice[session].reserved_mbps;
  Duration& behind = sessions_[session].behind;
  behind = std::max<Duration>(
      0s, behind + tick - from_seconds(static_cast<double>(bytes) / bytes_per_second(kShareOfReserve * mbps)));
  most_behind = std::max(most_behind, behind);
  log_.demand(behind <= kMostBehind, Property::kReserve, "{} is {} s behind its reserved {:.2f} Mbit/s", name(session),
              kMostBehind / 1s, mbps);
}

std::optional<double> Service::share_carried() const {
  return overloaded_ < kLeastOverload ? std::nullopt : std::optional(std::min(1.0, carried_bytes_ / possible_bytes_));
}

void Service::check_throughput() {
  const double share = share_carried().value_or(1);
  log_.demand(share >= kLeastShareCarried, Property::kThroughput,
              "the mesh carried {:.2f} of what it could, through {:.1f} s of overload", share, to_seconds(overloaded_));
}

std::string Service::name(size_t session) const {
  return fmt::format("{}>{}", index(crowd_.advice[session].from), index(crowd_.advice[session].to));
}

}  // namespace relaymesh::simulator
