#include "lab/judging/instant_premium.h"

#include "lab/judging/bill.h"

namespace relaymesh::lab {

InstantPremium::InstantPremium(const Workload& workload, const Record& record)
    : closed_ms_(record.hosts.empty() ? 0 : record.hosts.front().closed_ms) {
  const std::vector<network::Session>& sessions = workload.network.sessions();
  if (std::ranges::all_of(sessions, [](const network::Session& session) { return session.instant.empty(); })) return;
  const planner::PricedGraph graph(workload.network);
  std::vector<std::optional<planner::InstantPrice>> prices;
  for (const network::Session& session : sessions) {
    if (const auto& price = prices.emplace_back(planner::instant_price(graph, session)))
      each_second_.add(price->each_second);
  }
  for (const Submission& submission : record.submissions) {
    const Batch& batch = workload.batches[submission.batch];
    const auto& price = prices[batch.session];
    if (!price || submission.receipt_ms == kNever || batch.bytes > planner::kMostInstantBytes ||
        !sessions[batch.session].is_instant(batch.channel))
      continue;
    const Optimum usual = optimum_of(workload.network, record, batch.session);
    planner::LinkCost& more = batches_.emplace(batch.due_ms, price->each_batch)->second;
    more.add(price->each_byte, static_cast<double>(batch.bytes));
    more.add({usual.per_gb / 1e9, usual.link_bytes}, -static_cast<double>(batch.bytes));
  }
}

planner::LinkCost InstantPremium::during(double from_ms, double until_ms) const {
  planner::LinkCost cost;
  cost.add(each_second_, std::max(0.0, std::min(until_ms, closed_ms_) - std::max(from_ms, 0.0)) / 1e3);
  for (auto batch = batches_.lower_bound(from_ms); batch != batches_.end() && batch->first < until_ms; ++batch)
    cost.add(batch->second);
  return cost;
}

}  // namespace relaymesh::lab
