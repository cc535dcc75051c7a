#include "admin/measured_rates.h"

#include "planner/billing.h"

namespace relaymesh::admin {

double MeasuredRate::gb_per_month() const { return mean_mbps * planner::kGbPerHourPerMbps * planner::kHoursInMonth; }

std::optional<double> MeasuredRate::hours_at_declared() const {
  if (declared_mbps.value_or(0) == 0) return std::nullopt;
  return busiest_day_gb / (declared_mbps.value_or(0) * planner::kGbPerHourPerMbps);
}

void PayloadByDay::add(const network::Map& newest, const CheckedPage& checked) {
  const node::Day day = checked.page.day;
  const auto note = [&](const Names& names) {
    node::Day& first = first_days_.try_emplace(names, day).first->second;
    first = std::min(first, day);
  };
  for (const auto& [peer, bytes] : checked.page.payload_bytes) {
    const Names names(newest.network.node(checked.bank).name, newest.network.node(peer).name);
    bytes_[names][day] += static_cast<double>(checked.page.compressed_bytes(peer));
    note(names);
  }
  const network::Map& map = checked.map != nullptr ? *checked.map : newest;
  if (!noted_maps_.emplace(map.version, day).second) return;
  for (const network::Session& session : map.network.sessions())
    note({map.network.node(session.from).name, map.network.node(session.to).name});
}

double PayloadByDay::seconds_measured(const Names& names, WallTime now) const {
  const auto first = first_days_.find(names);
  if (first == first_days_.end()) return 1;
  return std::max(std::chrono::duration<double>(now - WallTime(first->second)).count(), 1.0);
}

std::map<std::pair<NodeId, NodeId>, double> PayloadByDay::gb_per_month(const network::Network& network,
                                                                       const network::Map& newest, WallTime now) const {
  std::map<std::pair<NodeId, NodeId>, double> volumes;
  for (const network::Session& session : network.sessions()) {
    const std::pair names(network.node(session.from).name, network.node(session.to).name);
    double gb = 0;
    if (const auto days = bytes_.find(names); days != bytes_.end()) {
      for (const auto& [day, bytes] : days->second) gb += bytes / 1e9;
    }
    const auto from = newest.network.find_node(names.first);
    const auto to = newest.network.find_node(names.second);
    const bool could_send = !bytes_.empty() && from && to && newest.network.find_session(*from, *to) != nullptr;
    if (gb > 0 || (could_send && !session.gb_per_month))
      volumes[{session.from, session.to}] = gb * planner::kHoursInMonth * 3600 / seconds_measured(names, now);
  }
  return volumes;
}

std::vector<MeasuredRate> PayloadByDay::beside(const network::Network& network, const planner::Question& question,
                                               const planner::Study& study, WallTime now) const {
  std::map<Names, MeasuredRate> by_session;
  for (const auto& [names, days] : bytes_) {
    const auto& [from, to] = names;
    if ((!question.from.empty() && from != question.from) || (!question.to.empty() && to != question.to)) continue;
    MeasuredRate& rate = by_session[names] = {from, to};
    for (const auto& [day, bytes] : days) {
      rate.mean_mbps += bytes * 8e-6 / seconds_measured(names, now);
      rate.busiest_day_gb = std::max(rate.busiest_day_gb, bytes / 1e9);
    }
  }
  for (const planner::Finding& finding : study.findings) {
    const std::pair names(network.node(finding.session.from).name, network.node(finding.session.to).name);
    MeasuredRate& rate = by_session.try_emplace(names, MeasuredRate{names.first, names.second}).first->second;
    if (network.find_session(finding.session.from, finding.session.to) != nullptr)
      rate.declared_mbps = finding.session.mbps;
    if (!finding.verdict.advice) continue;
    rate.dollars_per_month = rate.gb_per_month() * running_per_gb(network, finding.session, *finding.verdict.advice);
  }
  std::vector<MeasuredRate> rates;
  rates.reserve(by_session.size());
  for (auto& [names, rate] : by_session) rates.push_back(std::move(rate));
  // Traffic with no rate at all is the furthest from what was declared.
  std::ranges::stable_sort(rates, std::greater(), [](const MeasuredRate& rate) {
    return rate.hours_at_declared().value_or(rate.busiest_day_gb > 0 ? std::numeric_limits<double>::infinity() : 0);
  });
  return rates;
}

}  // namespace relaymesh::admin
