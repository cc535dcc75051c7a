#include "coordinator/probe_desk.h"

namespace relaymesh::coordinator {

void ProbeDesk::ask(const std::set<planner::Route>& routes, Then then) {
  const auto round = rounds_.insert(rounds_.end(), {.then = std::move(then)});
  const uint64_t id = runtime_.random().next();
  for (const planner::Route& route : routes) {
    Order& order = round->orders[route.front()];
    order.order.id = id;
    order.order.routes.push_back(route);
    order.found.links_crossed.emplace_back();
  }
  round->timer = std::make_unique<Timer>(runtime_, [this, round] { finish(round); });
  round->timer->set_after(routes.empty() ? Duration{} : kPatience);
}

std::optional<node::ProbeOrder> ProbeDesk::on_status(NodeId bank, const node::NodeStatus& status) {
  if (!status.probed) return std::nullopt;
  std::optional<node::ProbeOrder> next;
  for (Round& round : rounds_) {
    const auto own = round.orders.find(bank);
    if (own == round.orders.end()) continue;
    Order& order = own->second;
    if (const auto found = status.probed->find(order.order.id); found != status.probed->end()) {
      order.found.add(found->second);
      if (is_whole(round)) round.timer->set_after(0s);
    }
    if (!next && order.told.insert(status.group.member).second) next = order.order;
  }
  return next;
}

bool ProbeDesk::is_whole(const Round& round) {
  return std::ranges::all_of(round.orders, [](const auto& entry) {
    return std::ranges::all_of(entry.second.found.links_crossed, [](const auto& links) { return links.has_value(); });
  });
}

void ProbeDesk::finish(std::list<Round>::iterator round) {
  Findings findings;
  for (const auto& [bank, order] : round->orders) {
    for (size_t route = 0; route < order.order.routes.size(); ++route) {
      if (const std::optional<size_t> links = order.found.links_crossed[route])
        findings[order.order.routes[route]] = *links;
    }
  }
  const Then then = std::move(round->then);
  rounds_.erase(round);
  then(findings);
}

}  // namespace relaymesh::coordinator
