#include "planner/usage.h"

#include <algorithm>

#include "planner/billing.h"

namespace relaymesh::planner {

double gb_per_month(const network::Session& session) {
  return session.gb_per_month.value_or(session.mbps * kGbPerHourPerMbps * kAssumedHoursADay * (kHoursInMonth / 24));
}

void Usage::add(const Plan& running, double mbps, double gb_per_month) {
  for (const PlanLink& link : running.links) {
    const size_t at = index(link_id(*network_, link));
    mbps_[at] += mbps * link.symbols / running.source_symbols;
    gb_[at] += gb_per_month * link.symbols / running.source_symbols;
  }
}

double Usage::dollars_per_month(LinkId link) const { return gb_[index(link)] * network_->link(link).price_per_gb; }

std::vector<LinkId> Usage::links_by(double (Usage::*measure)(LinkId) const) const {
  std::vector<LinkId> links;
  for (size_t link = 0; link < mbps_.size(); ++link) {
    if (mbps_[link] > 0 || gb_[link] > 0) links.push_back(static_cast<LinkId>(link));
  }
  std::ranges::stable_sort(links, std::greater(), [&](LinkId link) { return (this->*measure)(link); });
  return links;
}

std::map<std::string, CarrierUsage> Usage::carriers() const {
  std::map<std::string, CarrierUsage> carriers;
  for (const network::Contract& contract : network_->contracts())
    carriers[contract.carrier].commit = contract.commit_dollars_per_month;
  for (size_t at = 0; at < mbps_.size(); ++at) {
    const auto link = static_cast<LinkId>(at);
    if (mbps_[at] > 0 || gb_[at] > 0)
      carriers[carrier_of(*network_, network_->link(link))].dollars_per_month += dollars_per_month(link);
  }
  return carriers;
}

double Usage::paid_per_month() const {
  double dollars = 0;
  for (const auto& [name, carrier] : carriers()) dollars += carrier.paid();
  return dollars;
}

Usage usage_of(const network::Network& network, const Allocation& allocation) {
  Usage usage(network);
  for (size_t at = 0; at < allocation.verdicts.size(); ++at) {
    const network::Session& session = network.sessions()[at];
    if (const auto& advice = allocation.verdicts[at].advice)
      usage.add(running_plan(network, session, *advice), advice->reserved_mbps, gb_per_month(session));
  }
  return usage;
}

CostParts cost_parts(const network::Network& network, const Plan& plan) {
  CostParts parts;
  for (const PlanLink& link : plan.links) {
    double& part = !network.is_relay(link.from) ? parts.uplinks
                   : network.is_relay(link.to)  ? parts.between_relays
                                                : parts.downlinks;
    part += network.link(link_id(network, link)).price_per_gb * link.symbols / plan.source_symbols;
  }
  return parts;
}

}  // namespace relaymesh::planner
