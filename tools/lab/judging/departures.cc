#include "lab/judging/departures.h"

#include <algorithm>

#include "lab/judging/bill.h"

namespace relaymesh::lab {

double Departure::bytes_during(double start_ms, double end_ms) const {
  return bytes * ratio(std::max(0.0, std::min(until_ms, end_ms) - std::max(from_ms, start_ms)), until_ms - from_ms);
}

std::vector<Departure> departures_in(const Workload& workload, const Record& record) {
  struct Totals {
    double launched = 0;
    double accepted = 0;
    double acknowledged = 0;
  };
  std::vector<Totals> totals(workload.by_session.size());
  for (const Submission& sent : record.submissions) {
    const Batch& batch = workload.batches[sent.batch];
    if (!sent.accepted) continue;
    totals[batch.session].accepted += static_cast<double>(batch.bytes);
    if (sent.receipt_ms != kNever) totals[batch.session].acknowledged += static_cast<double>(batch.bytes);
  }
  std::vector<Departure> departures;
  for (const Activity& activity : record.seen.activity) {
    for (size_t i = 0; i < activity.sending.size(); ++i) {
      // A record of an earlier release says only when a session sent.
      const double bytes = i < activity.launched_bytes.size() ? static_cast<double>(activity.launched_bytes[i]) : 1;
      departures.push_back({activity.sending[i], activity.from_ms, activity.until_ms, bytes});
      totals[activity.sending[i]].launched += bytes;
    }
  }
  for (Departure& departure : departures) {
    // A batch with no receipt may never have left.
    const auto& [launched, accepted, acknowledged] = totals[departure.session];
    departure.bytes *= ratio(std::clamp(launched, acknowledged, accepted), launched);
  }
  return departures;
}

}  // namespace relaymesh::lab
