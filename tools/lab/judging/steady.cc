#include "lab/judging/steady.h"

#include <algorithm>
#include <cmath>

#include "lab/judging/departures.h"
#include "lab/judging/instant_premium.h"
#include "lab/judging/optima.h"
#include "lab/judging/phases.h"

namespace relaymesh::lab {
namespace {

/// A shorter time is mostly edges: symbols that leave within it and cross their links after it.
constexpr double kShortestSteadyMs = 2000;
/// A few CPU-minutes.
constexpr size_t kMostSessionsPlannedUnasked = 2500;

std::span<const MeterReading> readings_in(const Phase& phase, const HostTotals& host) {
  const auto first = std::ranges::lower_bound(host.meter_readings, phase.from_ms, {}, &MeterReading::at_ms);
  const auto end = std::ranges::upper_bound(host.meter_readings, phase.until_ms, {}, &MeterReading::at_ms);
  return {first, std::max(first, end)};
}

/// The part of each phase that comes after the recovery.
std::vector<Phase> steady_parts(const std::vector<Phase>& phases, const Record& record, bool with_faults) {
  const HostTotals& host = record.hosts.front();
  std::vector<Phase> parts;
  for (Phase part : phases) {
    part.from_ms += kRecoveryMs;
    const double ms = std::min(part.until_ms, host.closed_ms) - std::max(part.from_ms, 0.0);
    const bool is_whole_run = part.from_ms < 0 && part.until_ms == kNever;
    if (part.has_fault != with_faults || part.has_bad_bank || (ms < kShortestSteadyMs && !is_whole_run)) continue;
    // Its ends move in to the nearest readings, or payload would count whose bytes do not.
    if (const auto readings = readings_in(part, host); record.hosts.size() == 1 && !readings.empty()) {
      part.from_ms = readings.front().at_ms;
      part.until_ms = readings.back().at_ms;
    }
    parts.push_back(std::move(part));
  }
  return parts;
}

/// Between two readings, bytes are taken to have gone evenly.
std::pair<double, double> bytes_and_dollars_by(double at_ms, const std::vector<MeterReading>& readings) {
  if (readings.empty()) return {};
  const auto next = std::ranges::upper_bound(readings, at_ms, {}, &MeterReading::at_ms);
  const MeterReading& before = next == readings.begin() ? *next : *(next - 1);
  const MeterReading& after = next == readings.end() ? before : *next;
  const double share = ratio(at_ms - before.at_ms, after.at_ms - before.at_ms);
  return {std::lerp(static_cast<double>(before.wire_bytes), static_cast<double>(after.wire_bytes), share),
          std::lerp(before.wire_dollars, after.wire_dollars, share)};
}

template <typename Take>
void share_out(const std::vector<Departure>& departures, const std::vector<Phase>& phases, Take take) {
  for (const Departure& departure : departures) {
    auto phase = std::ranges::upper_bound(phases, departure.from_ms, {}, &Phase::until_ms);
    for (; phase != phases.end() && phase->from_ms < departure.until_ms; ++phase)
      take(*phase, departure.session, departure.bytes_during(phase->from_ms, phase->until_ms));
  }
}

/// The spending in some phases. It takes two steps, since the first says which optima the second needs.
class Account {
 public:
  Account(const Record& record, const std::vector<Departure>& departures, std::vector<Phase> phases)
      : departures_(departures), phases_(std::move(phases)) {
    const double closed_ms = record.hosts.front().closed_ms;
    for (const Phase& phase : phases_) {
      spending_.ms += std::max(0.0, std::min(phase.until_ms, closed_ms) - std::max(phase.from_ms, 0.0));
      for (const HostTotals& host : record.hosts) {
        const auto [bytes_before, dollars_before] = bytes_and_dollars_by(phase.from_ms, host.meter_readings);
        const auto [bytes, dollars] = bytes_and_dollars_by(phase.until_ms, host.meter_readings);
        spending_.wire_bytes += bytes - bytes_before;
        spending_.wire_dollars += dollars - dollars_before;
      }
    }
    share_out(departures_, phases_, [&](const Phase& phase, SessionIndex, double bytes) {
      spending_.payload_bytes += bytes;
      failures_.insert(phase.failed);
    });
    spending_.payload_bytes = std::round(spending_.payload_bytes);
    spending_.is_judged =
        record.setup.copies == 0 && !record.setup.compressible && spending_.payload_bytes >= kLeastSteadyBytes;
  }

  [[nodiscard]] bool is_judged() const { return spending_.is_judged; }
  /// Those under which some payload left.
  [[nodiscard]] const std::set<Failures>& failures() const { return failures_; }

  [[nodiscard]] Spending against(const std::map<Failures, Optima>& optima, const InstantPremium& premium) const {
    Spending spending = spending_;
    for (const Phase& phase : phases_) {
      const planner::LinkCost more = premium.during(phase.from_ms, phase.until_ms);
      spending.optimum_bytes += more.link_bytes;
      spending.optimum_dollars += more.dollars;
    }
    share_out(departures_, phases_, [&](const Phase& phase, SessionIndex session, double bytes) {
      const Optimum& optimum = optima.at(phase.failed)[session];
      spending.optimum_bytes += bytes * optimum.link_bytes;
      spending.optimum_dollars += bytes / 1e9 * optimum.per_gb;
    });
    return spending;
  }

 private:
  const std::vector<Departure>& departures_;
  std::vector<Phase> phases_;
  std::set<Failures> failures_;
  Spending spending_;
};

}  // namespace

SteadyState measure_steady_state(const Workload& workload, const Record& record) {
  const std::vector<Phase> phases = phases_of(workload.network, record.spells);
  const std::vector<Departure> departures = departures_in(workload, record);
  const Account calm(record, departures, steady_parts(phases, record, false));
  const Account lasting(record, departures, steady_parts(phases, record, true));
  const Account whole(record, departures, phases);
  const size_t allocations = whole.failures().size() - whole.failures().count({});
  const bool prices_all =
      record.setup.exact_optimum || allocations * record.optima.size() <= kMostSessionsPlannedUnasked;
  std::set<Failures> sets = lasting.failures();
  if (prices_all) sets.insert(whole.failures().begin(), whole.failures().end());
  const std::map<Failures, Optima> optima = optima_without(workload.network, record, sets);
  const InstantPremium premium(workload, record);
  return {calm.against(optima, premium), lasting.against(optima, premium),
          prices_all ? std::optional(whole.against(optima, premium)) : std::nullopt};
}

}  // namespace relaymesh::lab
