#include "lab/judging/rush.h"

#include "lab/judging/timings.h"

namespace relaymesh::lab {

std::set<size_t> rush_seconds(const Workload& workload) {
  constexpr size_t kLeastInARow = 3;
  if (workload.batches.empty()) return {};
  std::vector<double> offered(second_of(workload.batches.back()) + 1);
  for (const Batch& batch : workload.batches) offered[second_of(batch)] += static_cast<double>(batch.bytes);
  const double usual = Spread::of(offered).p50;
  std::set<size_t> seconds;
  size_t in_a_row = 0;
  for (size_t second = 0; second < offered.size(); ++second) {
    in_a_row = offered[second] > 2 * usual ? in_a_row + 1 : 0;
    for (size_t back = 0; in_a_row >= kLeastInARow && back < kLeastInARow; ++back) seconds.insert(second - back);
  }
  return seconds;
}

}  // namespace relaymesh::lab
