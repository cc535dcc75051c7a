#include "planner/certifier.h"

#include <fmt/format.h>

#include <map>

#include "planner/thinnest_cut.h"

namespace relaymesh::planner {
namespace {

using network::Network;
using network::Session;
using SymbolsByLink = std::map<std::pair<NodeId, NodeId>, uint64_t>;

Result<SymbolsByLink> check_links(const Network& network, const Session& session, const Plan& plan) {
  if (plan.links.empty() || plan.links.size() > kMaxPlanLinks) {
    return fail("the plan has {} links, and may have 1 to {}", plan.links.size(), kMaxPlanLinks);
  }
  SymbolsByLink links;
  for (const auto& [from, to, symbols] : plan.links) {
    if (!network.find_link(from, to))
      return fail("the map has no link from node {} to node {}", index(from), index(to));
    const auto fault = [&, from = from, to = to](std::string_view cause) {
      return fail("the plan's link {}>{} {}", network.node(from).name, network.node(to).name, cause);
    };
    if ((from != session.from && !network.is_relay(from)) || (to != session.to && !network.is_relay(to))) {
      return fault("crosses a site");
    }
    if (from == session.from && to == session.to) return fault("joins the banks with no relay");
    if (!session.policy.allows(network.node(to))) return fault("leads to a relay that the session's policy bars");
    if (symbols == 0 || symbols > kMaxSymbols) return fault("has no symbols, or too many");
    if (!links.emplace(std::pair(from, to), symbols).second) return fault("is there twice");
  }
  return links;
}

/// Every relay lies on a route from the sender to the receiver, and none on a cycle.
Status check_shape(const Network& network, const Session& session, const SymbolsByLink& links) {
  std::map<NodeId, size_t> inputs_left;
  for (const auto& [link, symbols] : links) ++inputs_left[link.second];
  if (inputs_left.size() > kMaxPlanRelays + 1) return fail("the plan has over {} relays", kMaxPlanRelays);
  size_t links_passed = 0;
  for (std::vector<NodeId> ready{session.from}; !ready.empty();) {
    const NodeId node = ready.back();
    ready.pop_back();
    const size_t before = links_passed;
    for (auto out = links.lower_bound({node, NodeId{}}); out != links.end() && out->first.first == node; ++out) {
      ++links_passed;
      if (--inputs_left[out->first.second] == 0) ready.push_back(out->first.second);
    }
    if (links_passed == before && node != session.to) return fail("the plan ends at {}", network.node(node).name);
  }
  if (links_passed != links.size()) return fail("the plan has a cycle, or a relay that nothing reaches");
  return {};
}

Status check_stripes(const Session& session, const Plan& plan, const SymbolsByLink& links) {
  SymbolsByLink sum;
  uint64_t symbols = 0;
  size_t relays = 0;
  for (const Stripe& stripe : plan.stripes) {
    const Route& route = stripe.route;
    if (stripe.symbols == 0 || route.size() < 3 || route.front() != session.from || route.back() != session.to) {
      return fail("a stripe is empty, or does not run from the sender through relays to the receiver");
    }
    symbols += stripe.symbols;
    relays += route.size() - 2;
    if (symbols > kMaxSymbols || relays > kMaxPlanRelays) {
      return fail("the stripes have over {} symbols or cross over {} relays", kMaxSymbols, kMaxPlanRelays);
    }
    for (size_t hop = 1; hop < route.size(); ++hop) sum[{route[hop - 1], route[hop]}] += stripe.symbols;
  }
  if (sum != links) return fail("the plan's links are not the sum of its stripes");
  return {};
}

Status check_surplus(const Network& network, const Session& session, const Plan& plan) {
  const uint32_t needed = plan.source_symbols;
  const ThinnestCut cut = thinnest_cut(network, session, plan, needed);
  if (cut.symbols_left < needed) {
    return fail("the plan is thin: without [{}], {} of the {} symbols needed arrive",
                fmt::join(network.names(cut.relays), ", "), cut.symbols_left, needed);
  }
  if (!cut.proven) return fail("the plan has too many failure sets to prove; use stripes");
  return {};
}

}  // namespace

Status certify(const Network& network, const Session& session, const Plan& plan) {
  const size_t most_symbols = plan.kind == PlanKind::kRecoded ? kMaxRecodedSymbols : kMaxSourceSymbols;
  if (plan.source_symbols == 0 || plan.source_symbols > most_symbols) {
    return fail("the plan has {} source symbols, and may have 1 to {}", plan.source_symbols, most_symbols);
  }
  RM_ASSIGN(const SymbolsByLink links, check_links(network, session, plan));
  RM_TRY(check_shape(network, session, links));
  if (plan.kind == PlanKind::kStripes) {
    RM_TRY(check_stripes(session, plan, links));
  } else if (plan.kind != PlanKind::kRecoded || !plan.stripes.empty()) {
    return fail("the plan is neither stripes nor recoded");
  }
  return check_surplus(network, session, plan);
}

}  // namespace relaymesh::planner
