#include "lab/judging/time_spent.h"

#include <algorithm>
#include <cmath>

#include "lab/judging/notes.h"

namespace relaymesh::lab {
namespace {

/// From that bank to each node, through relays only.
std::vector<double> quickest_ms_from(const network::Network& network, NodeId bank) {
  std::vector<double> quickest_ms(network.nodes().size(), kNever);
  quickest_ms[index(bank)] = 0;
  for (std::set<std::pair<double, NodeId>> next{{0, bank}}; !next.empty();) {
    const auto [ms, node] = next.extract(next.begin()).value();
    if (ms > quickest_ms[index(node)] || (node != bank && !network.is_relay(node))) continue;
    for (const LinkId id : network.links_from(node)) {
      const network::Link& link = network.link(id);
      if (ms + link.latency_ms >= quickest_ms[index(link.to)]) continue;
      next.emplace(quickest_ms[index(link.to)] = ms + link.latency_ms, link.to);
    }
  }
  return quickest_ms;
}

/// For each batch of the trace.
std::vector<double> least_waits_ms(const Workload& workload) {
  const network::Network& network = workload.network;
  std::vector<double> out_mbps(network.nodes().size());
  std::vector<double> in_mbps(network.nodes().size());
  for (const network::Link& link : network.links()) {
    out_mbps[index(link.from)] += link.capacity_mbps;
    in_mbps[index(link.to)] += link.capacity_mbps;
  }
  std::map<NodeId, std::vector<double>> quickest_ms;
  std::vector<double> waits_ms(workload.batches.size());
  for (const auto& [channel, batches] : workload.by_channel) {
    const network::Session& session = network.sessions()[channel.session];
    if (!quickest_ms.contains(session.from)) quickest_ms[session.from] = quickest_ms_from(network, session.from);
    const double round_trip_ms = 2 * quickest_ms[session.from][index(session.to)];
    const double mbps = std::min(out_mbps[index(session.from)], in_mbps[index(session.to)]);
    double left_ms = 0;
    for (const BatchIndex index : batches) {
      const Batch& batch = workload.batches[index];
      left_ms = std::max(left_ms, batch.due_ms) + static_cast<double>(batch.bytes) * 8 / 1e3 / mbps;
      waits_ms[index] = left_ms + round_trip_ms - batch.due_ms;
    }
  }
  return waits_ms;
}

Finishes finishes_of(const network::Network& network, const std::map<NodeId, double>& done_ms) {
  std::vector<std::pair<double, NodeId>> order;
  order.reserve(done_ms.size());
  for (const auto& [bank, ms] : done_ms) order.emplace_back(ms, bank);
  if (order.empty()) return {};
  std::ranges::sort(order);
  const auto at = [&](double share) { return order[std::ceil(share * static_cast<double>(order.size())) - 1].first; };
  return {at(0.5), at(0.9), at(1), network.node(order.back().second).name};
}

struct Wait {
  const Batch* batch;
  double ms;
  double least_ms;
};

class Accountant {
 public:
  Accountant(const Workload& workload, const Record& record)
      : network_(workload.network),
        truth_(network_, record),
        holds_(network_, record.seen.holds),
        views_(network_, record.seen.views) {}

  [[nodiscard]] Breakdown break_down(std::span<const Wait> waits) const {
    const double each = 1 / static_cast<double>(waits.size());
    Breakdown sum;
    std::map<NodeId, double> senders;
    for (const Wait& wait : waits) {
      const SessionIndex session = wait.batch->session;
      const double from_ms = wait.batch->due_ms;
      sum.mean_ms += each * wait.ms;
      sum.least_mean_ms += each * wait.least_ms;
      senders[network_.sessions()[session].from] += each;
      for (const auto& [by, ms] :
           divide_time(holds_.in_force(session, from_ms, from_ms + wait.ms), from_ms, from_ms + wait.ms))
        sum.held_by[by] += each * ms;
      sum.by_faults[faults_met(session, from_ms, from_ms + wait.ms)] += each;
    }
    for (auto& [by, share] : sum.held_by) share /= std::max(sum.mean_ms, 1e-9);
    const auto busiest = std::ranges::max_element(senders, {}, [](const auto& sender) { return sender.second; });
    sum.busiest_sender = network_.node(busiest->first).name;
    sum.from_that_sender = busiest->second;
    return sum;
  }

 private:
  /// A place in `Breakdown::by_faults`.
  [[nodiscard]] size_t faults_met(SessionIndex session, double from_ms, double until_ms) const {
    std::vector<const planner::Plan*> plans;
    for (const SessionView* view : views_.in_force(session, from_ms, until_ms)) plans.push_back(&view->plan);
    if (!truth_.more_faults_than(0, session, plans, from_ms, until_ms)) return 0;
    return truth_.more_faults_than(network_.sessions()[session].z, session, plans, from_ms, until_ms) ? 2 : 1;
  }

  const network::Network& network_;
  Truth truth_;
  Notes<Hold> holds_;
  Notes<SessionView> views_;
};

void add_load(const network::Network& network, const NodeLoad& node, RoleLoad& role) {
  for (const auto part : {&NodeLoad::computing, &NodeLoad::sending, &NodeLoad::storing, &NodeLoad::queued})
    role.sum.*part += node.*part;
  if (node.busiest_running <= role.sum.busiest_running) return;
  role.sum.busiest_running = node.busiest_running;
  role.sum.busiest_queued = node.busiest_queued;
  role.busiest = network.node(node.node).name;
}

}  // namespace

TimeSpent account_for_time(const Workload& workload, const Record& record) {
  const network::Network& network = workload.network;
  const auto note = [&](std::map<NodeId, double>& done_ms, SessionIndex session, double at_ms) {
    double& latest_ms = done_ms[network.sessions()[session].from];
    latest_ms = std::max(latest_ms, at_ms);
  };
  TimeSpent spent;
  for (const HostTotals& host : record.hosts) {
    for (const NodeLoad& node : host.load.nodes)
      add_load(network, node, network.is_relay(node.node) ? spent.relays : spent.gateways);
  }
  std::map<NodeId, double> sent_ms;
  for (const Activity& activity : record.seen.activity) {
    for (const SessionIndex session : activity.sending) note(sent_ms, session, activity.until_ms);
  }
  spent.sent = finishes_of(network, sent_ms);

  const std::vector<double> least_ms = least_waits_ms(workload);
  std::map<NodeId, double> receipted_ms;
  std::vector<Wait> waits;
  std::vector<double> receipted_least_ms;
  for (const Submission& submission : record.submissions) {
    if (submission.receipt_ms == kNever) continue;
    const Batch& batch = workload.batches[submission.batch];
    note(receipted_ms, batch.session, submission.receipt_ms);
    waits.push_back({&batch, submission.receipt_ms - batch.due_ms, least_ms[submission.batch]});
    receipted_least_ms.push_back(waits.back().least_ms);
    spent.least_last_receipt_ms = std::max(spent.least_last_receipt_ms, batch.due_ms + waits.back().least_ms);
  }
  if (waits.empty()) return spent;
  spent.receipted = finishes_of(network, receipted_ms);
  spent.least = Spread::of(std::move(receipted_least_ms));
  const Accountant accountant(workload, record);
  spent.all = accountant.break_down(waits);
  std::ranges::sort(waits, std::greater(), &Wait::ms);
  spent.slowest = accountant.break_down(std::span(waits).first((waits.size() + 99) / 100));
  return spent;
}

}  // namespace relaymesh::lab
