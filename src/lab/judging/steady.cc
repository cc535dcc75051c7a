#include "lab/judging/steady.h"

#include <algorithm>
#include <cmath>

#include "lab/judging/bill.h"
#include "lab/judging/departures.h"

namespace relaymesh::lab {
namespace {

/// A shorter time is mostly edges: symbols that leave within it and cross their links after it.
constexpr double kShortestCalmMs = 2000;

struct Calm {
  double from_ms = 0;
  double until_ms = 0;
};

/// In order of time.
std::vector<Calm> calms_in(const network::Network& network, std::vector<Spell> spells, double closed_ms) {
  std::ranges::sort(spells, {}, &Spell::from_ms);
  std::vector<Calm> calms;
  double from_ms = -kNever;
  for (const Spell& spell : spells) {
    if (!spell.on_link && spell.place == index(coordinator_slot(network))) continue;
    if (spell.from_ms - std::max(from_ms, 0.0) >= kShortestCalmMs) calms.push_back({from_ms, spell.from_ms});
    from_ms = std::max(from_ms, spell.until_ms + kRecoveryMs);
  }
  if (from_ms < 0 || closed_ms - from_ms >= kShortestCalmMs) calms.push_back({from_ms, kNever});
  return calms;
}

/// Moves its ends in to the nearest readings, or batches would count whose bytes do not.
void trim(Calm& calm, const std::vector<MeterReading>& readings) {
  const auto first = std::ranges::lower_bound(readings, calm.from_ms, {}, &MeterReading::at_ms);
  const auto end = std::ranges::upper_bound(readings, calm.until_ms, {}, &MeterReading::at_ms);
  if (first >= end) return;
  if (first != readings.begin()) calm.from_ms = first->at_ms;
  if (end != readings.end()) calm.until_ms = (end - 1)->at_ms;
}

void add_meters(SteadyState& steady, const Calm& calm, const std::vector<MeterReading>& readings) {
  const auto first = std::ranges::lower_bound(readings, calm.from_ms, {}, &MeterReading::at_ms);
  const auto end = std::ranges::upper_bound(readings, calm.until_ms, {}, &MeterReading::at_ms);
  if (first >= end) return;
  steady.wire_bytes += static_cast<double>((end - 1)->wire_bytes) - static_cast<double>(first->wire_bytes);
  steady.wire_dollars += (end - 1)->wire_dollars - first->wire_dollars;
}

}  // namespace

SteadyState measure_steady_state(const Workload& workload, const Record& record) {
  const double closed_ms = record.hosts.front().closed_ms;
  std::vector<Calm> calms = calms_in(workload.network, record.spells, closed_ms);
  SteadyState steady;
  for (Calm& calm : calms) {
    if (record.hosts.size() == 1) trim(calm, record.hosts.front().meter_readings);
    steady.ms += std::max(0.0, std::min(calm.until_ms, closed_ms) - std::max(calm.from_ms, 0.0));
    for (const HostTotals& host : record.hosts) add_meters(steady, calm, host.meter_readings);
  }
  std::vector<Optimum> optima(record.optima.size());
  for (SessionIndex session = 0; session < optima.size(); ++session)
    optima[session] = optimum_of(workload.network, record, session);
  double payload_bytes = 0;
  for (const Departure& departure : departures_in(workload, record)) {
    const Optimum optimum = optima[departure.session];
    auto calm = std::ranges::lower_bound(calms, departure.from_ms, {}, &Calm::until_ms);
    for (; calm != calms.end() && calm->from_ms < departure.until_ms; ++calm) {
      const double bytes = departure.bytes_during(calm->from_ms, calm->until_ms);
      payload_bytes += bytes;
      steady.optimum_bytes += bytes * optimum.link_bytes;
      steady.optimum_dollars += bytes / 1e9 * optimum.per_gb;
    }
  }
  steady.payload_bytes = std::llround(payload_bytes);
  return steady;
}

}  // namespace relaymesh::lab
