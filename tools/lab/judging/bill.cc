#include "lab/judging/bill.h"

#include "lab/judging/instant_premium.h"
#include "planner/baselines.h"
#include "planner/routes.h"

namespace relaymesh::lab {
namespace {

void add_session(Bill& bill, const network::Network& network, const Record& record, SessionIndex index,
                 double payload_bytes) {
  const network::Session& session = network.sessions()[index];
  const planner::Baselines baselines = planner::baselines(network, session);
  const Optimum optimum = optimum_of(network, record, index);
  const double gb = payload_bytes / 1e9;
  bill.optimum_bytes += payload_bytes * optimum.link_bytes;
  bill.optimum_dollars += gb * optimum.per_gb;
  bill.one_path_dollars += gb * baselines.one_path_per_gb;
  bill.z_plus_1_copies_dollars += gb * baselines.z_plus_1_copies_per_gb;
  bill.three_copies_dollars += gb * baselines.three_copies_per_gb;
}

}  // namespace

Optimum optimum_of(const network::Network& network, const Record& record, SessionIndex index) {
  if (record.setup.surplus[index] == network::Surplus::kFull) return record.optima[index];
  const network::Session& session = network.sessions()[index];
  const std::vector<planner::Route> cheapest = planner::disjoint_routes(network, {session.from, session.to});
  return {record.optima[index].feasible, planner::baselines(network, session).one_path_per_gb,
          cheapest.empty() ? 0 : static_cast<double>(cheapest.front().size() - 1)};
}

Bill draw_up_bill(const Workload& workload, const Record& record) {
  Bill bill;
  std::vector<uint64_t> payload_bytes(workload.by_session.size());
  for (const Submission& submission : record.submissions) {
    const Batch& batch = workload.batches[submission.batch];
    if (submission.receipt_ms != kNever) payload_bytes[batch.session] += batch.bytes;
  }
  for (SessionIndex session = 0; session < payload_bytes.size(); ++session) {
    if (payload_bytes[session] == 0) continue;
    bill.payload_bytes += payload_bytes[session];
    add_session(bill, workload.network, record, session, static_cast<double>(payload_bytes[session]));
  }
  const planner::LinkCost premium = InstantPremium(workload, record).during(0, kNever);
  bill.optimum_bytes += premium.link_bytes;
  bill.optimum_dollars += premium.dollars;
  for (const HostTotals& host : record.hosts) {
    bill.metered.add(host.links);
    bill.kernel_bytes += host.kernel_bytes;
  }
  std::set<uint64_t> active;
  for (const GatewayTotals& totals : record.seen.totals) {
    if (!totals.before_trace) active.insert(totals.process);
  }
  for (const GatewayTotals& totals : record.seen.totals) {
    if (active.contains(totals.process)) bill.claimed.add(totals, totals.before_trace ? -1 : 1);
  }
  return bill;
}

}  // namespace relaymesh::lab
